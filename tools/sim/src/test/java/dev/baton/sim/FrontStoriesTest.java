package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.Upstream.Phase;
import dev.baton.core.proto.UpstreamChange;
import dev.baton.sim.adoption.KafkaLog.Origin;
import dev.baton.sim.adoption.ModelKafka;
import dev.baton.sim.adoption.Writer;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A realm that adopts a model of Kafka as a client. See journal/adopting-as-a-client.md. */
class FrontStoriesTest extends FrontStories {
  /** The moments of an adoption after which a leader is killed. */
  enum Step {
    FORWARDED,
    IMPORT_SENT,
    FENCE_WISHED,
    ADOPT_SENT,
    ADOPTED,
    WRITTEN_BACK,
    RETURN_SENT,
    RETURNED
  }

  /** Whose leader. */
  enum Victim {
    BATON,
    KAFKA,
    BOTH
  }

  /** Until a realm's level is raised, a forwarded batch can reach Kafka after the cut. */
  private static final int UNLOGGED_FORWARDS = FeatureLevel.LOGGED_FORWARDS - 1;

  @Test
  void writersNoticeNeitherCutsNorReturnsNorHandoffs() {
    front(Map.of());
    List<Writer> writers = steadyWriters();
    stage.follow(partition);

    for (Runnable step : List.<Runnable>of(this::cut, this::giveBack, this::cut, this::release)) {
      for (int i = 0; i < 3; i++) {
        handOver();
        scenario.runFor(300);
      }
      step.run();
    }

    stage.check();
    assertThat(writers)
        .allSatisfy(
            writer -> {
              assertThat(writer.failures()).isEmpty();
              assertThat(writer.offsets()).hasSizeGreaterThan(100);
              assertThat(writer.longestWaitMs()).isLessThan(500);
            });
    assertThat(upstream().getDiverged()).isFalse();
  }

  static Stream<Arguments> deaths() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(Victim.values()).map(victim -> Arguments.of(step, victim)));
  }

  @ParameterizedTest
  @MethodSource("deaths")
  void aLeaderMayDieAfterEachStep(Step step, Victim victim) {
    front(Map.of());
    steadyWriters();
    BooleanSupplier isReached = watchFor(step);
    var killed = new AtomicBoolean();
    Runnable killOnce =
        new Runnable() {
          @Override
          public void run() {
            if (!isReached.getAsBoolean()) {
              realm.timeline().afterMicros(100, this);
              return;
            }
            killed.set(true);
            if (victim != Victim.KAFKA) {
              Machine dead = leader();
              dead.kill();
              realm.timeline().afterMs(3_000, dead::start);
            }
            if (victim != Victim.BATON) {
              log.failOver(1_000);
            }
          }
        };
    killOnce.run();

    cut();
    scenario.runFor(200);
    giveBack();
    scenario.runFor(200);

    stage.check();
    assertThat(killed).isTrue();
    assertThat(upstream().getPhase()).isEqualTo(Phase.SHADOWING);
  }

  @Test
  void aForwardedBatchIsAcknowledgedOnlyOnceItsImportHasCommitted() {
    front(Map.of());
    Writer writer = stage.idempotentWriter(partition);
    kafka.serveFetches(false);
    writer.write();
    scenario.runFor(1_000);
    assertThat(log.committed()).hasSize(4);
    assertThat(writer.offsets()).isEmpty();

    kafka.serveFetches(true);
    stage.check();
    assertThat(writer.offsets()).containsEntry(0, log.committed().getLast().offset());
  }

  @Test
  void aForwardedBatchThatIsDelayedPastTheCutAppearsOnceAndEndsTheWayBack() {
    front(Map.of(), UNLOGGED_FORWARDS);
    kafka.setTimeout(60_000);
    delay(it -> delayed.isEmpty());
    Machine old = leader();
    Writer late = stage.plainWriter(partition).through(old);
    late.write();
    scenario.runUntil("the batch is forwarded", () -> !delayed.isEmpty());
    depose(Machine::pause);
    Wires.Mend cutOff = isolate(old);
    cut();
    kafka.intercept(it -> it.origin() == Origin.WRITTEN_BACK && delayed.add(it));
    Writer other = stage.idempotentWriter(partition).through(leader());
    other.write();
    scenario.runUntil("Baton gives the first offset", other::isDrained);

    delayed.getFirst().deliver().run();
    scenario.runFor(100);
    old.resume();
    scenario.runFor(200);
    cutOff.mend();

    stage.check();
    assertThat(log.committed().getLast().offset()).isEqualTo(other.offsets().get(0));
    assertThat(late.offsets().get(0)).isGreaterThan(other.offsets().get(0));
    assertThat(upstream().getDiverged()).isTrue();
    assertThat(upstream().getFault()).contains("cannot go back");
    assertThat(upstream().getLacksDirectWrites()).isFalse();
    assertThat(compare().getSameTo()).isEqualTo(other.offsets().get(0));

    stage.sendWish(partition, Upstream.Wish.newBuilder());
    log.setFenced(false);
    stage.writeDirectly(partition, _ -> {});
    scenario.runFor(5_000);
    assertThat(upstream().getPhase()).isEqualTo(Phase.ADOPTED);
    assertThat(upstream().getLacksDirectWrites()).isTrue();
  }

  @Test
  void aRetryGetsItsFirstOffsetAcrossACutAndAcrossAReturn() {
    front(Map.of());
    long forwarded = send(0).getOffset();
    cut();
    assertThat(send(0).getOffset()).isEqualTo(forwarded);
    long held = send(1).getOffset();
    giveBack();

    assertThat(send(1).getOffset()).isEqualTo(held).isEqualTo(forwarded + 1);
    assertThat(send(0).getOffset()).isEqualTo(forwarded);
    assertThat(send(2).getOffset()).isEqualTo(held + 1);
    assertThat(log.committed()).hasSize(6);
    stage.check();
  }

  @Test
  void aBatchThatOvertakesANewProducersFirstIsNotForwarded() {
    front(Map.of());

    assertThat(send(1).getStatus()).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(log.committed()).hasSize(3);
    long first = send(0).getOffset();
    assertThat(send(1).getOffset()).isEqualTo(first + 1);
    stage.check();
  }

  @Test
  void aBatchThatWasRefusedForAGapIsNotForwardedByALateCopy() {
    front(Map.of());
    Request refuse = Request.newBuilder().setFindRetry(batch(1)).setForGap(true).build();
    assertThat(stage.call(partition, refuse).getStatus()).isEqualTo(Status.OUT_OF_SEQUENCE);

    assertThat(send(0).getStatus()).isEqualTo(Status.OK);
    assertThat(send(1).getStatus()).isEqualTo(Status.NOT_YET);
    assertThat(log.committed()).hasSize(4);
  }

  @Test
  void plainBatchesKeepTheirOrderAndAreNotDoubledWhenKafkaFails() {
    front(Map.of());
    Writer writer = stage.plainWriter(partition).writeEvery(2);
    kafka.setWeather(new ModelKafka.Weather(0.02, 0.1, 300));
    for (int i = 0; i < 10; i++) {
      scenario.runFor(500);
      log.failOver(200);
    }
    kafka.setWeather(ModelKafka.Weather.CLEAR);

    stage.check();
    assertThat(writer.failures()).isEmpty();
    assertThat(realm.trace().counts()).containsKey("kafka: duplicates");
  }

  @Test
  void aPlainBatchDoesNotOvertakeOneThatItsLeaderPassedOnBeforeItLedAgain() {
    front(Map.of());
    scenario.runFor(8_000);
    Machine first = leader();
    Machine origin = realm.allBut(members()).getFirst();
    List<Integer> seats = Routes.nodes(route().getLeg());
    delay(it -> it.tag().number() == 0);
    Writer writer = stage.plainWriter(partition).through(origin);
    wires.stall(List.of(origin), List.of(first), 40);
    writer.write();
    scenario.runFor(5);
    stage.sendPlan(partition, seats.reversed());
    scenario.runUntil("another leader forwards it", () -> !delayed.isEmpty());
    assertThat(delayed.getFirst().node()).isNotEqualTo(first.id());
    stage.sendPlan(partition, seats);
    scenario.runUntil("the first leads again", () -> leader().equals(first));
    scenario.runFor(300);

    writer.write();
    scenario.runFor(300);
    kafka.intercept(_ -> false);

    stage.check();
    assertThat(writer.offsets()).containsOnlyKeys(0, 1);
  }

  @Test
  void forwardingKeepsUpWithManyPlainBatchesForEachRoundTrip() {
    front(Map.of());
    log.limitBatches(1_000);
    kafka.setWeather(new ModelKafka.Weather(0, 1, 30));
    Writer writer = stage.plainWriter(partition).writeEvery(3);
    scenario.runFor(5_000);

    stage.check();
    assertThat(writer.failures()).isEmpty();
    assertThat(writer.longestWaitMs()).isLessThan(1_000);
  }

  @Test
  void writersGoOnWithoutKafkaOnceItIsAbandoned() {
    front(Map.of());
    List<Writer> writers = steadyWriters();
    scenario.runFor(500);
    log.failOver(600_000);
    scenario.runFor(2_000);
    var abandon = UpstreamChange.Abandon.newBuilder().setResumeOffset(1_000_000);
    stage.call(
        partition,
        Requests.write(
            Entry.newBuilder().setUpstream(UpstreamChange.newBuilder().setAbandon(abandon))));
    scenario.runFor(1_000);

    stage.check();
    assertThat(writers).allMatch(it -> Collections.max(it.offsets().values()) > 1_000_000);
    assertThat(writers).allMatch(it -> it.offsets().size() > 20);
  }

  @Test
  void aBatchThatKafkaRejectsFailsAlone() {
    front(Map.of());
    log.reject(it -> it.number() == 2);
    Writer plain = stage.plainWriter(partition);
    Writer idempotent = stage.idempotentWriter(partition);
    for (int i = 0; i < 5; i++) {
      plain.write();
      idempotent.write();
    }

    stage.check();
    assertThat(plain.offsets()).containsOnlyKeys(0, 1, 3, 4);
    assertThat(plain.failures()).singleElement().matches(Reply::getTooLarge);
    assertThat(idempotent.offsets()).containsOnlyKeys(0, 1, 3, 4);
  }

  @Test
  void aBatchThatKafkaHasRejectedIsNotStoredByALateCopyAfterTheCut() {
    front(Map.of());
    log.reject(_ -> true);
    assertThat(send(0).getTooLarge()).isTrue();
    cut();

    assertThat(send(0).getStatus()).isEqualTo(Status.NOT_YET);
  }

  @Test
  void aCutThatCannotEndGivesUpAndWritesGoOn() {
    front(Map.of());
    Writer stuck = stage.idempotentWriter(partition);
    delay(it -> delayed.isEmpty() || it.tag().equals(delayed.getFirst().tag()));
    stuck.write();
    scenario.runFor(100);
    Writer other = stage.idempotentWriter(partition).writeEvery(20);
    for (int i = 0; i < 100; i++) {
      stage.stepTowardsCut(partition, false);
      scenario.runFor(100);
    }

    assertThat(upstream().getPhase()).isEqualTo(Phase.SHADOWING);
    assertThat(other.longestWaitMs()).isBetween(1_400L, 1_700L);
    kafka.intercept(_ -> false);
    cut();
    stage.check();
    assertThat(upstream().getDiverged()).isFalse();
  }

  @Test
  void aDirectWriterHoldsTheCutUpEvenOnceItIsWishedFor() {
    front(Map.of());
    scenario.runUntil("the copy is quiet", () -> upstream().getQuiet());
    for (int i = 0; i < 20; i++) {
      stage.writeDirectly(partition, _ -> {});
      scenario.runFor(400);
      stage.sendWish(partition, Upstream.Wish.newBuilder().setOnBaton(true).setFenced(true));
      assertThat(upstream().getQuiet()).isFalse();
    }

    assertThat(upstream().getPhase()).isEqualTo(Phase.SHADOWING);
    scenario.runUntil("the cut", () -> upstream().getPhase() == Phase.ADOPTED);
    stage.check();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProducerThatTakesItsIdFromBatonToKafkaIsCopiedAndIsDirect(boolean afterReturn) {
    front(Map.of());
    send(0);
    if (afterReturn) {
      cut();
      giveBack();
      log.setFenced(false);
    }
    scenario.runFor(35_000);
    assertThat(upstream().getQuiet()).isTrue();

    stage.writeDirectly(partition, batch(1).getPayload(), _ -> {});
    scenario.runFor(200);

    assertThat(upstream().getQuiet()).isFalse();
    assertThat(send(1).getOffset()).isEqualTo(log.committed().get(4).offset());
    stage.check();
  }

  @Test
  void aCutWaitsForTheFence() {
    front(Map.of());
    stage.sendWish(partition, Upstream.Wish.newBuilder().setOnBaton(true));
    scenario.runFor(10_000);

    assertThat(upstream().getQuiet()).isTrue();
    assertThat(upstream().getPhase()).isEqualTo(Phase.SHADOWING);
  }

  @Test
  void aCutImportsWhatKafkaHasAcknowledged() {
    front(Map.of());
    scenario.runFor(8_000);
    kafka.delayFetches(800);
    stage.writeDirectly(partition, _ -> {});
    scenario.runFor(100);
    kafka.delayFetches(0);

    cut();
    assertThat(upstream().getAdoptedOffset()).isGreaterThan(log.committed().getLast().offset());
    stage.check();
  }

  @Test
  void aDirectWriteAfterTheCutIsNoticed() {
    front(Map.of());
    steadyWriters();
    cut();
    log.setFenced(false);
    stage.writeDirectly(partition, _ -> {});
    scenario.runFor(1_000);

    assertThat(upstream().getLacksDirectWrites()).isTrue();
    assertThat(upstream().getFault()).contains("direct write");
    stage.check();
  }

  @Test
  void writingBackKeepsOffsetsThoughRequestsAreLostAndLateAndLeadersChange() {
    front(Map.of());
    cut();
    steadyWriters();
    kafka.setTimeout(500);
    kafka.setWeather(new ModelKafka.Weather(0.01, 0.05, 600));
    for (int i = 0; i < 10; i++) {
      scenario.runFor(400);
      handOver();
      log.failOver(50);
    }
    kafka.setWeather(ModelKafka.Weather.CLEAR);

    stage.check();
    assertThat(upstream().getDiverged()).isFalse();
    giveBack();
    assertThat(upstream().getPhase()).isEqualTo(Phase.SHADOWING);
  }

  @Test
  void aNewLeaderNumbersABatchAsTheLastOneDid() {
    front(Map.of());
    cut();
    delay(it -> delayed.isEmpty());
    stage.plainWriter(partition).write();
    scenario.runUntil("the batch is sent back", () -> !delayed.isEmpty());
    depose(Machine::kill);
    scenario.runUntil("the next leader writes it back", () -> log.committed().size() == 4);

    delayed.getFirst().deliver().run();
    scenario.runFor(1_000);
    assertThat(log.committed()).hasSize(4);
    stage.check();
  }

  @Test
  void aSecondBatchCannotTakeTheOffsetOfAFirstThatIsLate() {
    front(Map.of());
    cut();
    // By then the controller has placed the leader, and no successor writes both batches back.
    scenario.runFor(5_000);
    delay(it -> delayed.isEmpty());
    send(0);
    send(1);
    scenario.runFor(1_000);
    assertThat(log.committed()).hasSize(3);

    delayed.getFirst().deliver().run();
    stage.check();
    assertThat(upstream().getDiverged()).isFalse();
  }

  @Test
  void writingBackKeepsUpWithManyBatchesForEachRoundTrip() {
    front(Map.of());
    cut();
    log.limitBatches(2_000);
    kafka.setWeather(new ModelKafka.Weather(0, 1, 60));
    for (int i = 0; i < 10; i++) {
      stage.idempotentWriter(partition).writeEvery(25);
    }
    scenario.runFor(5_000);

    giveBack();
    assertThat(upstream().getPhase()).isEqualTo(Phase.SHADOWING);
    stage.check();
    assertThat(log.committed()).anyMatch(it -> it.count() > 20);
  }

  @Test
  void aForwardedBatchThatIsDelayedPastACutAndAReturnAppearsOnce() {
    front(Map.of(), UNLOGGED_FORWARDS);
    delay(it -> delayed.isEmpty());
    Writer writer = stage.idempotentWriter(partition).through(leader());
    writer.write();
    scenario.runUntil("the batch is forwarded", () -> !delayed.isEmpty());
    kafka.intercept(it -> it.origin() == Origin.FORWARDED);
    depose(Machine::kill);
    cut();
    writer.through(leader());
    stage.drain();
    kafka.intercept(_ -> false);
    giveBack();

    delayed.getFirst().deliver().run();
    scenario.runFor(100);
    writer.write();
    stage.check();
    assertThat(log.committed())
        .filteredOn(it -> it.tag().equals(delayed.getFirst().tag()))
        .hasSize(2);
    assertThat(writer.offsets()).containsEntry(1, log.committed().getLast().offset());
  }

  @Test
  void aLateCopyThatComesJustBeforeItsRetryAfterAReturnAppearsOnce() {
    front(Map.of(), UNLOGGED_FORWARDS);
    kafka.setTimeout(60_000);
    delay(it -> it.origin() == Origin.FORWARDED);
    Writer writer = stage.idempotentWriter(partition).through(leader());
    writer.write();
    scenario.runUntil("the batch is forwarded", () -> !delayed.isEmpty());
    depose(Machine::kill);
    cut();
    giveBack();
    writer.through(leader());
    scenario.runUntil("its retry is forwarded", () -> delayed.size() == 2);

    delayed.forEach(it -> it.deliver().run());
    kafka.intercept(_ -> false);

    stage.check();
    assertThat(log.committed()).hasSize(5);
    assertThat(writer.offsets()).containsEntry(0, log.committed().get(3).offset());
  }

  @Test
  void aReturnWaitsForKafkaWithWritesOpen() {
    front(Map.of());
    cut();
    log.failOver(12_000);
    Writer writer = stage.idempotentWriter(partition).writeEvery(50);
    stage.sendWish(partition, Upstream.Wish.newBuilder());
    scenario.runFor(11_000);
    assertThat(upstream().getPhase()).isEqualTo(Phase.ADOPTED);
    assertThat(upstream().getCaughtUp()).isFalse();
    assertThat(upstream().getFault()).contains("NOT_LEADER");

    giveBack();
    stage.check();
    assertThat(upstream().getPhase()).isEqualTo(Phase.SHADOWING);
    assertThat(writer.longestWaitMs()).isLessThan(1_700);
  }

  @Test
  void retentionWaitsForWritingBack() {
    front(Map.of("retention.ms", "2000"));
    cut();
    long cutAt = upstream().getAdoptedOffset();
    writeWhileKafkaIsDown();
    assertThat(stage.bounds(partition).getStartOffset()).isLessThanOrEqualTo(cutAt);

    stage.check();
    assertThat(upstream().getDiverged()).isFalse();
    scenario.runFor(10_000);
    assertThat(stage.bounds(partition).getStartOffset()).isGreaterThan(cutAt);
  }

  @Test
  void compactionWaitsForWritingBack() {
    front(
        Map.of(
            "cleanup.policy", "compact", "segment.ms", "500", "min.cleanable.dirty.ratio", "0.01"));
    cut();
    writeWhileKafkaIsDown();
    long passes = count(Event.COMPACTED);

    long end = stage.bounds(partition).getOffset();
    scenario.runUntil("Kafka has all", () -> log.committed().getLast().end() == end);
    scenario.runUntil("a pass", () -> count(Event.COMPACTED) > passes);
    assertThat(upstream().getDiverged()).isFalse();
  }

  @Test
  void recordsAreDeletedOnlyOnceKafkaCannotBringThemBack() {
    front(Map.of());
    assertThat(deleteBefore(1).getReason()).contains("on Kafka");
    assertThat(deleteBefore(0).getStatus()).as("as for a raised minimum").isEqualTo(Status.OK);
    cut();
    long end = send(0).getOffset() + 1;
    scenario.runFor(1_000);
    assertThat(deleteBefore(end).getReason()).contains("baton move release");
    assertThat(stage.bounds(partition).getStartOffset()).isZero();

    release();

    assertThat(deleteBefore(end).getStartOffset()).isEqualTo(end);
  }

  @Test
  void transactionsAndScheduledMessagesAreRefusedUntilTheRelease() {
    front(Map.of());
    Records inTransaction =
        batch(0).toBuilder()
            .setTransactional(Records.Transactional.newBuilder().setId("t").setOpens(true))
            .build();
    Records scheduled = batch(0).toBuilder().addScheduled(Scheduled.getDefaultInstance()).build();
    var abort =
        Marker.newBuilder().setTransaction(Transaction.newBuilder().setId("t").setProducerId(7));

    for (Runnable step : List.<Runnable>of(this::cut, this::release)) {
      long end = stage.bounds(partition).getOffset();
      assertThat(send(inTransaction).getReason()).contains("baton move release");
      assertThat(send(scheduled).getReason()).contains("baton move release");
      assertThat(stage.call(partition, Requests.marker(abort.build())).getStatus())
          .isEqualTo(Status.OK);
      assertThat(stage.bounds(partition).getOffset()).isEqualTo(end);
      step.run();
    }
    assertThat(send(inTransaction).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void anUncleanElectionStopsTheCopyAndKeepsIt() {
    front(Map.of());
    long end = send(0).getOffset() + 1;
    kafka.serveFetches(false);
    log.electUncleanly(1);
    for (int i = 0; i < 20; i++) {
      stage.writeDirectly(partition, _ -> {});
    }
    scenario.runFor(1_000);
    kafka.serveFetches(true);

    scenario.runUntil("the copy stops", () -> upstream().getPhase() == Phase.BROKEN);
    assertThat(Adoptions.isGivenUp(upstream())).isFalse();
    assertThat(stage.bounds(partition).getOffset()).isEqualTo(end);
    assertThat(send(1).getReason()).contains("Kafka has lost records");
    assertThat(compare().getSameTo()).isEqualTo(log.committed().getFirst().end());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logsAreNotCalledTheSameBeforeKafkaIsRead(boolean isTruncated) {
    front(Map.of());
    cut();
    long kept = send(0).getOffset() + 1;
    if (isTruncated) {
      send(1);
    }
    scenario.runFor(1_000);
    assertThat(compare()).isEqualTo(Replies.OK);

    kafka.serveFetches(false);
    scenario.runFor(1_000);
    if (isTruncated) {
      log.electUncleanly(4);
    } else {
      log.setFenced(false);
      stage.writeDirectly(partition, _ -> {});
    }
    scenario.runFor(100);
    assertThat(compare().getStatus()).isEqualTo(Status.NOT_YET);

    kafka.serveFetches(true);
    scenario.runUntil("it is noticed", () -> upstream().getDiverged());
    handOver();
    assertThat(compare().getSameTo()).isEqualTo(kept);

    long start = send(isTruncated ? 2 : 1).getOffset() + 1;
    deleteBefore(start);
    assertThat(compare().getSameTo()).isEqualTo(start);
  }

  @Test
  void aCopyWithFullDisksKeepsNoGroupFromLeaving() {
    front(Map.of());
    members().forEach(it -> it.drive().shrink(1 << 30, -1));
    scenario.runFor(3_000);
    stage.writeDirectly(partition, _ -> {});
    scenario.runFor(3_000);

    assertThat(stage.bounds(partition).getOffset()).isEqualTo(log.committed().getLast().offset());
    assertThat(compare()).matches(Replies::isOk).matches(it -> !it.hasSameTo());
  }

  @Test
  void theCopyFollowsKafkasStartEvenPastItsOwnEnd() {
    front(Map.of());
    log.expireBefore(log.committed().get(1).offset());
    scenario.runFor(1_000);
    assertThat(stage.bounds(partition).getStartOffset()).isEqualTo(log.committed().get(1).offset());

    kafka.serveFetches(false);
    for (int i = 0; i < 3; i++) {
      stage.writeDirectly(partition, _ -> {});
    }
    scenario.runFor(1_000);
    log.expireBefore(Long.MAX_VALUE);
    kafka.serveFetches(true);
    long offset = send(0).getOffset();

    assertThat(stage.bounds(partition).getStartOffset()).isEqualTo(offset);
    assertThat(log.committed().getLast().offset()).isEqualTo(offset);
    cut();
    stage.check();
  }

  @Test
  void noOffsetIsOutOfRangeWhileKafkaGivesThem() {
    front(Map.of());
    assertThat(readAt(1_000)).isEqualTo(Status.NO_LEADER);
    cut();
    assertThat(readAt(1_000)).isEqualTo(Status.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void seedsKeepEveryPromiseAndReachEveryStep() {
    List<Simulation.Outcome> outcomes =
        LongStream.rangeClosed(1, 30)
            .parallel()
            .mapToObj(seed -> Simulation.run(seed, Simulation.Kind.ADOPTION, null))
            .toList();

    assertThat(outcomes)
        .filteredOn(it -> it.violation() != null)
        .map(it -> "scripts/simulate --kind adoption --seed " + it.seed() + ": " + it.violation())
        .isEmpty();
    assertThat(outcomes)
        .flatMap(it -> it.counts().keySet())
        .contains("adoption: ADOPT in a storm", "adoption: RETURN in a storm", "kafka: duplicates");
  }

  private void writeWhileKafkaIsDown() {
    log.failOver(15_000);
    Writer writer = stage.idempotentWriter(partition).writeEvery(50);
    scenario.runFor(14_000);
    writer.stop();
    stage.drain();
  }

  private BooleanSupplier watchFor(Step step) {
    return switch (step) {
      case FORWARDED -> () -> log.committed().getLast().origin() == Origin.FORWARDED;
      case WRITTEN_BACK -> () -> log.committed().getLast().origin() == Origin.WRITTEN_BACK;
      case IMPORT_SENT -> sent(appending(it -> it.getUpstream().hasImport()));
      case ADOPT_SENT -> sent(appending(it -> it.getUpstream().getFront().hasAdopt()));
      case RETURN_SENT -> sent(appending(it -> it.getUpstream().getFront().hasReturn()));
      case FENCE_WISHED -> () -> upstream().getWish().getFenced();
      case ADOPTED -> () -> upstream().getPhase() == Phase.ADOPTED;
      case RETURNED ->
          () -> upstream().getPhase() == Phase.SHADOWING && upstream().getAdoptedEpoch() > 0;
    };
  }

  private Status readAt(long offset) {
    var answers = new ArrayList<Broker.Reading>();
    Incarnation server = leader().process();
    server.run(() -> server.broker().read(partition, offset, 1_000, answers::add));
    scenario.runUntil("an answer", () -> !answers.isEmpty());
    return answers.getFirst().status();
  }
}
