package dev.baton.sim;

import static dev.baton.core.testing.SampleTransactions.batch;
import static dev.baton.core.testing.SampleTransactions.marker;
import static dev.baton.core.testing.SampleTransactions.name;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Transaction;
import dev.baton.core.state.Chunks;
import dev.baton.core.testing.Samples;
import dev.baton.sim.world.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How retention, scheduled messages and compaction allow for open transactions. */
class OpenTransactionStoriesTest extends MarkerStories {
  @Test
  void retentionWaitsForAnOpenTransaction() {
    begin(3, 0);
    write(FIRST, 0, "a");
    configure("retention.ms", 1_000);
    scenario.runFor(5_000);
    assertThat(call(Requests.BARRIER).getStartOffset()).isZero();

    end(FIRST, true);

    scenario.runUntil("all expires", () -> leader().process().broker().startOffset(partition) == 2);
  }

  private void holdBackForSeconds(int seconds) {
    begin(3, 0);
    configure("retention.bytes", 20_000);
    write(FIRST, 0, "a");
    for (int i = 0; i < seconds; i++) {
      call(produce(Samples.records("[b]" + " ".repeat(17_000), 1)));
      scenario.runFor(1_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewLeaderKeepsWhatATransactionHeldBack(boolean hasEnded) {
    holdBackForSeconds(20);

    if (hasEnded) {
      end(FIRST, true);
    }
    depose(Machine::kill);
    if (!hasEnded) {
      end(FIRST, true);
    }
    scenario.runFor(15_000);

    assertThat(call(Requests.BARRIER).getStartOffset()).isZero();
    scenario.runFor(15_000);
    assertThat(call(Requests.BARRIER).getStartOffset()).isGreaterThan(17);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatExpiresOnlyJustAfterTheCommitIsKeptToo(boolean leaderChanges) {
    begin(3, 0);
    configure("retention.bytes", 60_000);
    configure("retention.ms", 3_600_000);
    call(produce(Samples.records("[0]" + " ".repeat(17_000), 1)));
    write(FIRST, 0, "a");
    call(produce(Samples.records("[b]" + " ".repeat(17_000), 1)));
    scenario.runFor(20_000);
    end(FIRST, true);
    if (leaderChanges) {
      depose(Machine::kill);
    }
    // The leader looks at its records while none has expired.
    configure("retention.ms", 7_200_000);

    for (int i = 0; i < 5; i++) {
      call(produce(Samples.records("[c]" + " ".repeat(17_000), 1)));
    }
    scenario.runFor(12_000);

    assertThat(call(Requests.BARRIER).getStartOffset()).isLessThanOrEqualTo(1);
    scenario.runFor(15_000);
    assertThat(call(Requests.BARRIER).getStartOffset()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumersGetAsLongAsTheyHaveWaitedUnderAShortRetention(boolean isSetAfterTheCommit) {
    begin(3, 0);
    configure("retention.ms", isSetAfterTheCommit ? -1 : 2_000);
    write(FIRST, 0, "a");
    scenario.runFor(20_000);
    end(FIRST, true);
    configure("retention.ms", 2_000);

    scenario.runFor(17_000);
    assertThat(call(Requests.BARRIER).getStartOffset()).isZero();
    scenario.runFor(5_000);
    assertThat(call(Requests.BARRIER).getStartOffset()).isPositive();
  }

  @Test
  void whatATransactionHeldBackCanBeReadBeforeItExpires() {
    holdBackForSeconds(10);

    end(FIRST, true);
    scenario.runFor(8_000);

    assertThat(consume(leader(), 0)).hasSize(11);
    scenario.runFor(4_000);
    assertThat(call(Requests.BARRIER).getStartOffset()).isGreaterThan(7);
  }

  @Test
  void retentionGoesOnAfterAMarkerThatItsLeaderInherited() {
    begin(3, 0);
    configure("retention.ms", 5_000);
    write(FIRST, 0, "a");
    scenario.runFor(500);
    members().forEach(it -> it.drive().slowDownEvenly(100));
    var proposed = sent(appending(Entry::hasMarker));
    post(Requests.marker(marker(withoutCoordinator(FIRST), true)));
    scenario.runUntil("the marker is on its way", proposed);
    scenario.runFor(20);

    depose(Machine::kill);

    scenario.runFor(10_000);
    assertThat(call(Requests.BARRIER).getStartOffset()).isEqualTo(2);
  }

  @Test
  void aScheduledMessageIsDeliveredOnceItsTransactionCommits() {
    begin(3, 0);
    for (Transaction name : List.of(FIRST, OTHER)) {
      var message =
          Scheduled.newBuilder()
              .setDueMs(realm.wallClockMs() + 100)
              .setPayload(ByteString.copyFromUtf8("[" + name.getId() + "]"));
      call(
          produce(
              batch(withoutCoordinator(name), 0)
                  .clearPayload()
                  .clearChecksum()
                  .addScheduled(message)));
    }
    scenario.runFor(1_000);
    assertThat(call(Requests.BARRIER).getOffset()).isZero();

    end(OTHER, false);
    end(FIRST, true);
    scenario.runFor(500);

    assertThat(consume(leader(), 0)).containsExactly(FIRST.getId());
  }

  @ParameterizedTest
  @EnumSource(Change.class)
  void aPastRecordDoesNotOvertakeItsOwnTransactionsMessages(Change change) {
    begin(3, 3);
    long dueMs = realm.wallClockMs() + 500;
    call(dueAt(dueMs, withoutCoordinator(FIRST), 0, "a"));
    scenario.runFor(1_000);
    changeLeader(change);
    scenario.runFor(1_000);

    call(dueAt(dueMs, withoutCoordinator(FIRST), 1, "b"));
    end(FIRST, true);
    scenario.runFor(500);

    assertThat(consume(leader(), 0)).containsExactly("a", "b");
  }

  @Test
  void norThoseThatWereHeldForTheLastTransactionsMarker() {
    begin(3, 0);
    write(FIRST, 0, "first");
    long dueMs = realm.wallClockMs() + 100;
    post(dueAt(dueMs, withoutCoordinator(SECOND), 0, "a"));
    scenario.runFor(400);
    post(dueAt(dueMs, withoutCoordinator(SECOND), 1, "b"));
    scenario.runFor(20);

    end(FIRST, true);
    scenario.runFor(200);
    end(SECOND, true);
    scenario.runFor(500);

    assertThat(consume(leader(), 0)).containsExactly("first", "a", "b");
  }

  @Test
  void anotherProducersOpenTransactionCostsAPastRecordNoPlace() {
    begin(3, 0);
    long dueMs = realm.wallClockMs() + 100;
    call(dueAt(dueMs, OTHER, 0, "other"));
    scenario.runFor(500);

    assertThat(call(dueAt(dueMs, FIRST, 0, "a")).getOffset()).isZero();
  }

  @Test
  void compactionLetsNoOpenOrAbortedRecordSupersedeACommittedOne() {
    begin(3, 0);
    call(produce(Samples.records("[b]", 1)));
    write(FIRST, 0, "a");
    write(FIRST, 1, "b");
    end(FIRST, true);
    write(SECOND, 0, "a");
    end(SECOND, false);
    write(OTHER, 0, "b");
    new KeyedTopics(scenario).compact(partition, Map.of());
    scenario.runFor(10_000);

    end(OTHER, false);
    scenario.runUntil("all is cleaned", () -> count(Event.COMPACTED) > 0);
    scenario.runFor(20_000);

    for (Machine member : members()) {
      assertThat(consume(member, 0)).containsExactly("a", "b");
      assertThat(read(member, 0).batches()).map(Chunks::end).containsExactly(2L, 3L, 8L);
    }
    assertThat(count(Event.COMPACTION_DISPUTED)).isZero();
  }

  @Test
  void aTombstoneJustBeforeAnOpenTransactionStaysSoThatConsumersReachTheEnd() {
    begin(3, 0);
    var keyed = new KeyedTopics(scenario);
    keyed.write(partition, "a", "b", "-b");
    keyed.compact(partition, Map.of(CleanupPolicy.DELETE_RETENTION_MS, "1000"));
    scenario.runFor(10_000);

    write(FIRST, 0, "c");
    scenario.runFor(10_000);

    assertThat(positionOfConsumer()).isEqualTo(call(Requests.BARRIER).getStableOffset());
  }

  @Test
  void soDoesAnAbortedBatch() {
    begin(3, 0);
    write(FIRST, 0, "a");
    new KeyedTopics(scenario).compact(partition, Map.of());
    scenario.runFor(5_000);
    write(OTHER, 0, "b");

    end(FIRST, false);
    scenario.runFor(10_000);

    assertThat(positionOfConsumer()).isOne();
    end(OTHER, true);
    scenario.runUntil("a pass", () -> count(Event.COMPACTED) > 0);
  }

  private long positionOfConsumer() {
    long position = 0;
    for (var got = read(leader(), 0); !got.batches().isEmpty(); got = read(leader(), position)) {
      position = Chunks.end(got.batches().getLast());
    }
    return position;
  }

  private void post(Request request) {
    MarkerStories.<Reply>send(leader(), (broker, done) -> broker.call(partition, request, done));
  }

  /** As a port sends a scheduled record, which it offers in place too if its time is past. */
  private Request dueAt(long dueMs, Transaction name, int sequence, String key) {
    Records.Builder batch = batch(name, sequence, "[" + key + "]");
    batch
        .addScheduledBuilder()
        .setDueMs(dueMs)
        .setPayload(ByteString.copyFromUtf8("[" + key + "]"));
    if (dueMs <= realm.wallClockMs()) {
      batch
          .getPastBuilder()
          .setDueMs(dueMs)
          .setPayload(batch.getPayload())
          .setChecksum(batch.getChecksum());
    }
    return produce(batch.clearPayload().clearChecksum());
  }
}
