package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveLimits;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.RegionLink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The clusters are 80 ms apart, and share one link. */
class RegionStoriesTest extends OperatorStories {
  private static final int LINK = 2_000_000;
  private static final int LIMIT = 400_000;
  private static final int BATCH_BYTES = 10_000;
  private static final long HISTORY = 4_000_000;

  private final Random random = new Random(1);
  private RegionLink link;
  private boolean compressible;
  private int unanswered;
  private long triedBytes;

  @Test
  void theLimitHoldsForAllNodesTogetherWhileTheyAreKilled() {
    begin(6, 2 * HISTORY);
    keepWriting(100);
    start(move(LIMIT, true));
    scenario.runFor(5_000);
    assertThat(rateTo(NEW, 5_000)).isBetween(LIMIT * 85L / 100, LIMIT * 11L / 10);

    realm.cluster(NEW).getLast().kill();
    realm.cluster(OLD).getLast().kill();
    assertThat(rateTo(NEW, 10_000)).isBetween(LIMIT * 85L / 100, LIMIT * 11L / 10);
  }

  /**
   * A batch is seconds on its way, in which its reader asks for nothing. This link counts no
   * headers, so it gets no tenth more.
   */
  @ParameterizedTest
  @ValueSource(ints = {6_000, 8_000, 10_000})
  void theLimitHoldsWhileLargeBatchesCrossAndASourceIsKilled(int killAtMs) {
    int limit = 800_000;
    begin(4, 0); // So that different nodes copy the first two.
    for (int i = 0; i < 500; i++) {
      int index = i < 7 ? 1 : 0;
      write(new PartitionId(partition.topic(), index), index == 0 ? 30_000 : 900_000);
      scenario.runUntil("an answer", () -> unanswered == 0);
    }
    start(move(limit, false));
    realm
        .timeline()
        .afterMs(killAtMs, scenario.leader(new PartitionId(partition.topic(), 1))::kill);

    long[] rates = LongStream.range(0, 25).map(_ -> rateTo(NEW, 1_000)).toArray();
    for (int from = 0; from + 10 <= rates.length; from++) {
      assertThat(Arrays.stream(rates, from, from + 10).sum() / 10)
          .as("%s", Arrays.toString(rates))
          .isBetween(limit * 80L / 100, (long) limit);
    }
  }

  @Test
  void theLastCopyKeepsWithinTheLimitToo() {
    begin(1, HISTORY);
    List<Machine> sources = members();
    start(move(LIMIT, true));
    awaitOpenOn(NEW);
    sources.subList(0, 2).forEach(Machine::kill);
    scenario.runFor(4_000);

    assertThat(rateTo(NEW, 5_000)).isBetween(LIMIT * 85L / 100, LIMIT * 11L / 10);
  }

  @Test
  void entriesComeBeforeCopiesAndAreLimitedToo() {
    begin(1, HISTORY);
    start(move(LIMIT, false));
    keepWriting(15);
    scenario.runFor(6_000);
    long copied = copiedBytes();

    assertThat(rateTo(NEW, 4_000)).isBetween(LIMIT * 85L / 100, LIMIT * 11L / 10);
    assertThat(copiedBytes() - copied).isLessThan(4L * LIMIT / 5);
  }

  @Test
  void aLimitCanBeSetLaterAndPassesToTheWayBack() {
    begin(1, HISTORY);
    start(move(0, true));
    awaitOpenOn(NEW);
    assertThat(limit(50_000)).contains("at least 100kB");
    assertThat(limit(LIMIT)).isEmpty();
    scenario.runFor(2_000);
    assertThat(rateTo(NEW, 4_000)).isLessThan(LIMIT * 11L / 10);

    start(new MoveRequest(NEW, OLD, List.of(), 0, 0));
    keepWriting(10);
    assertThat(rateTo(OLD, 3_000)).isLessThan(LIMIT * 11L / 10);
  }

  @ParameterizedTest
  @CsvSource({"2, false, false", "80, false, true", "80, true, false"})
  void historyIsCopiedFirstByDefaultOnlyBetweenRegions(
      int roundTripMs, boolean after, boolean first) {
    begin(Layout.roomy(3, 3), 1, 0, roundTripMs);
    assertThat(start(move(0, after)).getReason()).isEmpty();

    assertThat(status().terms().copyFirst()).isEqualTo(first);
  }

  @Test
  void aPauseStopsACopyThatComesFirstAndKeepsWhatHasCrossed() {
    pauseInMidCopy();
    long copied = copiedBytes();
    scenario.runFor(20_000);
    assertThat(copiedBytes()).isEqualTo(copied);
    assertThat(status().unsettled()).isZero();
    assertThat(status().stuck()).isEmpty();

    scenario.order("resume", Operator::resumeMove);
    awaitOpenOn(NEW);
    awaitRelease();
    assertThat(copiedBytes()).isLessThan(HISTORY * 11 / 10);
    assertThat(bytesReadFromTheLeader()).isEqualTo(HISTORY);
  }

  @Test
  void aCopyThatWasCompleteAtThePauseDoesNotTakeOver() {
    begin(1, HISTORY);
    var reports = wires.drop((_, _, it) -> it.hasHistoryCopied());
    start(move(0, false));
    awaitCrossed(HISTORY);
    scenario.runFor(3_000);
    scenario.order("pause", Operator::pauseMove);
    scenario.runUntil("it is paused", () -> route().getCopyPaused());
    reports.mend();
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    scenario.runFor(3_000);
    wires.heal();
    scenario.runFor(10_000);
    assertThat(route().getLeg().getCluster()).isEqualTo(OLD);

    scenario.order("resume", Operator::resumeMove);
    awaitOpenOn(NEW);
  }

  @ParameterizedTest
  @CsvSource({"cancel", "compaction", "drain a source", "drain a target"})
  void aPausedCopyGivesWay(String to) {
    pauseInMidCopy();
    if (to.equals("cancel")) {
      scenario.order("cancel", Operator::cancelMove);
    } else if (to.equals("compaction")) {
      Broker broker = leader().process().broker();
      var topic = broker.catalog().topic(partition.topic());
      var config = Map.of("cleanup.policy", "compact");
      leader().process().run(() -> broker.topics().configure(topic, config, List.of(), _ -> {}));
    } else {
      int node = to.endsWith("source") ? route().getLeader() : route().getPlanned().getNodes(0);
      var maintenance = realm.machine(1).process().maintenance();
      this.<Reply>ask((_, done) -> maintenance.drain(List.of(node), done));
    }

    scenario.runUntil("the plan is gone", () -> !Routes.isPlannedOn(route(), NEW));
    assertThat(route().getCopyPaused()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPausedCopyGivesWayToARepairAndTheMoveGoesOn(boolean isLeader) {
    begin(Layout.roomy(6, 3), 1, HISTORY, 80);
    start(move(LIMIT, false));
    awaitCrossed(HISTORY / 2);
    scenario.order("pause", Operator::pauseMove);
    scenario.runUntil("it is paused", () -> route().getCopyPaused());
    int dead = (isLeader ? leader() : follower(0)).id();

    realm.machine(dead).kill();

    scenario.runUntil("the repair", () -> !Routes.nodes(route().getLeg()).contains(dead));
    assertThat(route().getLeg().getCluster()).isEqualTo(OLD);
    scenario.order("resume", Operator::resumeMove);
    awaitOpenOn(NEW);
  }

  private void pauseInMidCopy() {
    begin(1, HISTORY);
    start(move(LIMIT, false));
    awaitCrossed(HISTORY / 2);
    scenario.order("pause", Operator::pauseMove);
    scenario.runFor(2_000);
    assertThat(route().getCopyPaused()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"packs, false", "segments, true"})
  void historyCrossesCompressed(String store, boolean after) {
    compressible = true;
    Layout roomy = Layout.roomy(3, 3);
    begin(
        new Layout(
            3,
            "segments",
            3,
            store,
            3,
            200,
            1_000,
            300,
            roomy.checkpointBytes(),
            roomy.storage(),
            roomy.relayings()),
        1,
        HISTORY,
        80);
    // What a store still has in memory goes as it is.
    realm.cluster(OLD).forEach(Machine::kill);
    realm.cluster(OLD).forEach(Machine::start);
    scenario.runFor(4_000);
    finish(start(move(0, after)));

    assertThat(copiedBytes()).isBetween(HISTORY / 4, HISTORY * 2 / 3);
    assertThat(bytesReadFromTheLeader()).isEqualTo(HISTORY);
  }

  @Test
  void aNewLeaderTakesFromItsPredecessorWhatHasCrossed() {
    begin(1, HISTORY);
    start(move(LINK / 2, true));
    awaitCrossed(HISTORY / 2);
    Machine deposed = depose(Machine::pause);
    deposed.resume();
    awaitRelease();

    assertThat(copiedBytes()).isLessThan(HISTORY * 11 / 10);
  }

  @Test
  void followersAskASlowLeaderBeforeTheOtherRegion() {
    begin(1, HISTORY);
    start(move(LIMIT, true));
    awaitCrossed(HISTORY / 2);
    Machine slow = leader();
    slow.drive().slowDownEvenly(400);
    keepWriting(100);
    scenario.runUntil("it is found slow", () -> slow.process().broker().isSlow());
    awaitRelease();

    // The reads that were under way as the lead changed cross twice.
    assertThat(copiedBytes()).isLessThan(HISTORY * 5 / 4);
  }

  @Test
  void whatAConsumerHasReadDoesNotCrossAgain() {
    begin(1, HISTORY);
    start(
        new MoveRequest(
            OLD, NEW, List.of(), List.of(), 0, 1_000, 0, false, false, List.of(), 0, LINK / 2,
            true));
    awaitOpenOn(NEW);
    long beganMs = realm.timeline().nowMs();
    assertThat(bytesReadFromTheLeader()).isEqualTo(HISTORY);
    assertThat(realm.timeline().nowMs() - beganMs).isGreaterThan(800 * HISTORY / (LINK / 2));
    long crossed = link.bytesTo(NEW);

    assertThat(bytesReadFromTheLeader()).isEqualTo(HISTORY);
    assertThat(link.bytesTo(NEW) - crossed).isLessThan(HISTORY / 10);
  }

  @Test
  void aFormerMemberThatIsLeftBehindStillCountsAsACopy() {
    begin(1, HISTORY);
    List<Machine> sources = members();
    start(
        new MoveRequest(
            OLD, NEW, List.of(), List.of(), 0, 20_000, 0, false, false, List.of(), 0, 0, true));
    awaitOpenOn(NEW);
    wires.narrow(realm.cluster(NEW), realm.cluster(OLD), 100_000);
    keepWriting(20);
    scenario.runUntil("they are left behind", () -> count(Event.LEFT_BEHIND) > 0);
    sources.getLast().kill();
    scenario.runFor(10_000);

    assertThat(copiedBytes()).isLessThan(HISTORY / 4);
  }

  @Test
  void holdersThatSeemDownForAMomentMakeNoCopyUrgent() {
    begin(1, HISTORY);
    List<Machine> sources = members();
    start(
        new MoveRequest(
            OLD, NEW, List.of(), List.of(), 0, 20_000, 0, false, false, List.of(), 0, 0, true));
    awaitOpenOn(NEW);
    wires.stall(sources.subList(0, 2), realm.cluster(NEW), 3_500);
    scenario.runFor(5_000);

    assertThat(copiedBytes()).isLessThan(HISTORY / 4);
  }

  @Test
  void standbysKeepNoQueueOnAFullLink() {
    begin(1, 0);
    finish(start(new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, true, List.of())));
    link.setBytesPerSecond(500_000);
    keepWriting(10);
    scenario.runFor(3_000);
    long sent = link.bytesTo(OLD);

    IntStream queuesMs =
        IntStream.range(0, 100)
            .map(
                _ -> {
                  scenario.runFor(50);
                  return (int) link.queueMsTo(OLD, realm.timeline().nowMicros());
                });
    assertThat(queuesMs.sorted().toArray()[90]).isLessThan(30);
    assertThat(link.bytesTo(OLD) - sent).isGreaterThan(5 * 500_000 / 3);
  }

  @Test
  void aPauseOfTheLinkAsAfterLostPacketsTakesNobodyDown() {
    begin(1, 0);
    finish(start(new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, true, List.of())));
    keepWriting(100);
    scenario.runFor(1_000);
    wires.stall(realm.cluster(OLD), realm.cluster(NEW), 1_000);

    for (int i = 0; i < 30; i++) {
      scenario.runFor(50);
      assertThat(leader().process().status().clusters())
          .flatMap(it -> it.nodes())
          .noneMatch(node -> node.stage().equals("down"));
    }
  }

  /** A start first tries the link, on the connections for copies. */
  @Override
  Reply start(MoveRequest request) {
    // It tries the disks too, and a quick one would fill the test's heap.
    realm.machines().forEach(it -> it.drive().slowDownEvenly(150));
    Reply reply = super.start(request);
    realm.machines().forEach(it -> it.drive().heal());
    triedBytes = link.transferredBytesTo(NEW);
    return reply;
  }

  private long copiedBytes() {
    return link.transferredBytesTo(NEW) - triedBytes;
  }

  @Test
  void aMoveWhoseWritesExceedTheLinkIsRefused() {
    begin(1, LINK);
    keepWriting(1_000L * BATCH_BYTES / (LINK / 2));
    link.setBytesPerSecond(LINK / 3);

    assertThat(start(move(0, false)).getReason()).endsWith("add --accept link");
  }

  private void begin(int partitions, long historyBytes) {
    begin(Layout.roomy(3, 3), partitions, historyBytes, 80);
  }

  private void begin(Layout layout, int partitions, long historyBytes, int roundTripMs) {
    start(layout, partitions, it -> link = it.wires().separateRegions(roundTripMs, LINK));
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    for (int i = 0; i < historyBytes / BATCH_BYTES; i++) {
      write(new PartitionId(partition.topic(), i % partitions));
      scenario.runUntil("room", () -> unanswered < 20);
    }
    scenario.runFor(500);
    realm.cluster(OLD).stream()
        .map(Machine::process)
        .forEach(it -> it.run(() -> it.store().flush(() -> {})));
    scenario.runFor(500);
  }

  private static MoveRequest move(long linkRate, boolean copyAfter) {
    return new MoveRequest(
        OLD, NEW, List.of(), List.of(), 0, 0, 0, false, false, List.of(), 0, linkRate, copyAfter);
  }

  private String limit(long linkRate) {
    var limits = new MoveLimits(0, 0, 0, linkRate);
    return this.<Reply>ask((operator, done) -> operator.limitMove(limits, done)).getReason();
  }

  private long rateTo(String cluster, long overMs) {
    long before = link.bytesTo(cluster);
    scenario.runFor(overMs);
    return (link.bytesTo(cluster) - before) * 1000 / overMs;
  }

  private void awaitCrossed(long bytes) {
    scenario.runUntil("history crosses", () -> copiedBytes() > bytes);
  }

  private long bytesReadFromTheLeader() {
    Incarnation server = leader().process();
    var read = new ArrayList<Batch>();
    while (read.size() < HISTORY / BATCH_BYTES) {
      var answers = new ArrayList<Broker.Reading>();
      server.run(
          () ->
              server
                  .broker()
                  .fetch(
                      partition,
                      read.size(),
                      200_000,
                      false,
                      ReadMemory.unlimited(),
                      answers::add));
      scenario.runUntil("an answer", () -> !answers.isEmpty());
      read.addAll(answers.getFirst().batches());
    }
    return read.stream().mapToLong(it -> it.getPayload().size()).sum();
  }

  private void keepWriting(long everyMs) {
    realm.timeline().afterMs(everyMs, () -> keepWriting(everyMs));
    if (realm.machine(route().getLeader()).process() != null) {
      write(partition);
    }
  }

  private void write(PartitionId to) {
    write(to, BATCH_BYTES);
  }

  private void write(PartitionId to, int size) {
    var bytes = new byte[size];
    random.nextBytes(bytes);
    for (int i = 0; compressible && i < bytes.length; i++) {
      bytes[i] &= 7;
    }
    var payload = ByteString.copyFrom(bytes);
    var records =
        Records.newBuilder().setCount(1).setPayload(payload).setChecksum(Digests.checksum(payload));
    Request write = Requests.write(Entry.newBuilder().setRecords(records));
    Incarnation server = realm.machine(scenario.route(to).getLeader()).process();
    unanswered++;
    server.run(() -> server.broker().call(to, write, _ -> unanswered--));
  }
}
