package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import dev.baton.core.api.HoldLag;
import dev.baton.core.api.LoadNote;
import dev.baton.core.api.Operator.MoveLimits;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.Digests;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.kafka.routing.ShownReplicas;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One partition takes 1 MB a second or more, and some of its nodes can take less. */
class CreditStoriesTest extends OperatorStories {
  private static final int HALF = 500_000;

  private int batchBytes = 10_000;
  private int mostUnanswered = 20;
  private int unanswered;
  private long acknowledged;
  private long worstWaitMs;

  @Test
  void aMemberThatLagsDelaysNoWriteAndIsShownOutOfSyncUntilItHasCaughtUp() {
    begin(0);
    Machine weak = follower(0);
    Wires.Mend narrow = wires.narrow(weak, HALF / 5);
    write(10);

    scenario.runFor(18_000);
    assertThat(worstWaitMs).isLessThan(50);
    assertThat(isInSync(weak)).isFalse();
    assertThat(loadNotes()).contains("Members are out of sync: 1 replica on node " + weak.id());
    assertThat(leader().process().status().degraded()).isOne();

    narrow.mend();
    assertThat(realm.timeline().runUntil(() -> isInSync(weak), 2_000)).isTrue();
  }

  @Test
  void aMemberIsNotSafeToStopUntilTheOthersCanCommitAtOnce() {
    begin(0);
    Machine going = follower(1);
    List<Machine> weak = List.of(follower(0));
    Wires.Mend narrow = wires.narrow(List.of(leader()), weak, HALF);
    write(10);
    scenario.runFor(8_000);
    narrow.mend();
    wires.narrow(List.of(leader()), weak, 3 * HALF);

    drain(going);
    awaitSafeToStop(going);
    going.kill();
    scenario.runFor(6_000);

    assertThat(unanswered).isLessThan(mostUnanswered);
    assertThat(worstWaitMs).isLessThan(1_000);
  }

  @Test
  void aMemberThatIsTooLateForSpareCopiesCatchesUpWhenAnotherIsDrained() {
    begin(0);
    Machine weak = follower(0);
    weak.drive().slowDownEvenly(280);
    mostUnanswered = 100;
    write(5);
    scenario.runFor(4_000);
    assertThat(entriesLacking(weak)).isGreaterThan(300);

    drain(follower(1));
    scenario.runFor(4_000);

    assertThat(entriesLacking(weak)).isLessThan(100);
  }

  @Test
  void ofTwoMembersThatAreTooLateForSpareCopiesOneIsFedForTheQuorum() {
    begin(0);
    List.of(follower(0), follower(1)).forEach(it -> it.drive().slowDownEvenly(400));
    mostUnanswered = 200;
    write(5);

    scenario.runFor(8_000);

    assertThat(acknowledged).isGreaterThan(1_300);
  }

  @Test
  void anOverloadOfAllMembersSlowsTheWritesAndKeepsThreeCopies() {
    begin(0);
    members().forEach(it -> it.drive().slowDownEvenly(400));
    mostUnanswered = 400;
    write(2);

    scenario.runFor(8_000);

    assertThat(acknowledged).isBetween(500L, 3_500L);
    assertThat(members())
        .allMatch(it -> it.process().broker().endOffset(partition) > acknowledged * 2 / 3);
  }

  @Test
  void aMemberThatWasLeftBehindIsNotSentOneSnapshotAfterAnother() {
    start(Layout.roomy(3, 0), 4, it -> it.limitHeap(96 << 20));
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    wires.narrow(follower(0), HALF);
    long snapshots = count(Event.SNAPSHOT_INSTALLED);
    write(2);

    scenario.runFor(12_000);

    assertThat(count(Event.LEFT_BEHIND)).isPositive();
    assertThat(count(Event.SNAPSHOT_INSTALLED) - snapshots).isLessThanOrEqualTo(1);
  }

  @Test
  void formerMembersThatLagHoldUpNoRelease() {
    begin(3);
    write(10);
    scenario.runFor(4_000);
    start(new MoveRequest(OLD, NEW, List.of(), 0, 100_000));
    awaitOpenOn(NEW);
    realm.cluster(OLD).forEach(former -> wires.narrow(former, HALF));
    scenario.runFor(2_500);
    assertThat(route().getUnreleased()).isTrue();
    assertThat(count(Event.AWAITED_CREDIT)).isPositive();

    var faster = new MoveLimits(0, 100_000_000, 0);
    scenario.order("limit", (operator, done) -> operator.limitMove(faster, done));

    assertThat(realm.timeline().runUntil(() -> !route().getUnreleased(), 20_000)).isTrue();
    assertThat(worstWaitMs).isLessThan(500);
  }

  @Test
  void standbysThatAreALittleBehindGainOnSlowedWritesAndAreLeftNoHole() {
    goOutHeldAndNarrowTheWayBack();
    scenario.runFor(1_000);
    long snapshots = count(Event.SNAPSHOT_INSTALLED);

    back();

    assertThat(realm.timeline().runUntil(() -> isOn(OLD), 8_000)).isTrue();
    assertThat(count(Event.SNAPSHOT_INSTALLED)).isEqualTo(snapshots);
  }

  @Test
  void aMoveGoesBackOverALinkThatIsTooSmallForItsWrites() {
    goOutHeldAndNarrowTheWayBack();
    scenario.runFor(12_000);
    assertThat(status().wayBack().bytesToCopy()).as("what the standbys lack").isGreaterThan(HALF);

    back();

    assertThat(realm.timeline().runUntil(() -> isOn(OLD), 8_000)).isTrue();
    assertThat(worstWaitMs).isLessThan(3_000);
  }

  @Test
  void aMoveGoesBackToNodesWhoseOwnLinksAreTooSmallForItsWrites() {
    goOutHeld();
    realm.cluster(OLD).forEach(standby -> wires.narrow(standby, HALF));
    write(10);
    scenario.runFor(12_000);

    back();

    assertThat(realm.timeline().runUntil(() -> isOn(OLD), 8_000)).isTrue();
    assertThat(worstWaitMs).isLessThan(3_000);
  }

  @Test
  void theStatusShowsStandbysThatAreBehind() {
    goOutHeldAndNarrowTheWayBack();
    assertThat(loadNotes()).isEmpty();

    scenario.runFor(22_000);

    assertThat(loadNotes()).anyMatch(it -> it.startsWith("Former members and standbys are behind"));
  }

  /** Every 3 s they are checked against what they hold: first in the feed, and then as holes. */
  @Test
  void theLagOfStandbysIsShownInSecondsAndRecordsUntilTheyHaveCaughtUp() {
    goOutHeld();
    write(10);
    scenario.runFor(3_000);
    assertThat(status().wayBack().lag()).isEqualTo(new HoldLag(1, 0, 0, 0));

    Wires.Mend narrow = wires.narrow(realm.cluster(NEW), realm.cluster(OLD), HALF / 2);
    RecordStore store = realm.machine(route().getStandbys().getNodes(0)).process().store();
    long lackingBeforeHoles = 0;
    for (int i = 0; i < 10; i++) {
      for (int step = 0; step < 30; step++) {
        scenario.runFor(100);
        long first = store.firstMissing(partition, 0);
        if (store.firstHeld(partition, first) == Long.MAX_VALUE) {
          lackingBeforeHoles = first;
        }
      }
      long firstLacking = store.firstMissing(partition, 0);
      long lacking =
          LongStream.range(firstLacking, acknowledged)
              .filter(it -> store.firstMissing(partition, it) == it)
              .count();
      HoldLag lag = status().wayBack().lag();
      assertThat(lag.records()).isCloseTo(lacking, within(150 + lacking / 10));
      // Samples are 500 ms apart. A hole may count from when the store last had none.
      assertThat(lag.ms())
          .isBetween(
              10 * (acknowledged - firstLacking), 10 * (acknowledged - lackingBeforeHoles) + 600);
    }
    assertThat(loadNotes())
        .anyMatch(it -> it.matches("Standbys are \\d+ s and .* records behind.*"));

    narrow.mend();
    scenario.runUntil("they are in step", () -> leader().process().status().hold().keepsUp());
  }

  /** The first standby gets ten seconds of writes at once, and the others get none of them. */
  @Test
  void writesAreNoYoungerForHavingReachedTheRelayLate() {
    goOutHeld();
    batchBytes = 100;
    write(100);
    scenario.runFor(3_000);
    long stoppedAtMs = realm.timeline().nowMs();
    wires.drop((from, _, it) -> Routes.isStandby(route(), from) && isOurs(it) && it.hasAppend());
    Wires.Mend far =
        wires.drop((_, to, it) -> Routes.isStandby(route(), to) && isOurs(it) && it.hasAppend());
    scenario.runFor(10_000);
    far.mend();
    scenario.runFor(3_000);

    assertThat(leader().process().status().hold().ms())
        .isGreaterThanOrEqualTo(realm.timeline().nowMs() - stoppedAtMs - 100);
  }

  @Test
  void standbysThatAreCutOffDoNotKnowTheirLagButTheLeaderDoes() {
    goOutHeld();
    write(10);
    scenario.runFor(3_000);

    wires.cut(realm.cluster(NEW), realm.cluster(OLD));
    scenario.runFor(40_000);

    HoldLag lag = leader().process().status().hold();
    assertThat(lag.ms()).isBetween(38_500L, 40_500L);
    assertThat(lag.records()).isBetween(3_850L, 4_050L);
    assertThat(realm.machine(1).process().status().hold().unknownPartitions()).isOne();
  }

  @Test
  void aStandbyThatIsDownIsNotInStep() {
    goOutHeld();
    write(10);
    scenario.runFor(3_000);

    realm.machine(route().getStandbys().getNodes(2)).kill();
    scenario.runFor(10_000);

    assertThat(leader().process().status().hold().keepsUp()).isFalse();
  }

  @Test
  void standbysGetSmallEntriesTogether() {
    goOutHeld();
    scenario.runFor(1_000);
    var appends = new AtomicInteger();
    wires.drop(
        (from, to, message) -> {
          boolean crosses = from == route().getLeader() && Routes.isStandby(route(), to);
          appends.addAndGet(crosses && isOurs(message) && message.hasAppend() ? 1 : 0);
          return false;
        });
    batchBytes = 100;
    write(10);

    scenario.runFor(2_000);

    assertThat(appends.get()).isBetween(10, 40);
    assertThat(realm.cluster(OLD))
        .allMatch(it -> it.process().broker().endOffset(partition) > acknowledged - 20);
  }

  private long entriesLacking(Machine member) {
    return acknowledged - member.process().broker().endOffset(partition);
  }

  private void drain(Machine machine) {
    var maintenance = realm.machine(1).process().maintenance();
    this.<Reply>ask((_, done) -> maintenance.drain(List.of(machine.id()), done));
  }

  private void awaitSafeToStop(Machine machine) {
    List<Integer> nodes = List.of(machine.id());
    var maintenance = realm.machine(1).process().maintenance();
    long deadlineMs = realm.timeline().nowMs() + 20_000;
    while (!this.<Boolean>ask(
        (_, done) ->
            maintenance.checkStop(nodes, it -> done.accept(it.safe()), _ -> done.accept(false)))) {
      assertThat(realm.timeline().nowMs()).as("the time of a no").isLessThan(deadlineMs);
      scenario.runFor(100);
    }
  }

  private void goOutHeld() {
    begin(3);
    finish(start(new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, true, List.of())));
  }

  private void goOutHeldAndNarrowTheWayBack() {
    goOutHeld();
    wires.narrow(realm.cluster(NEW), realm.cluster(OLD), HALF);
    write(10);
  }

  private void begin(int newNodes) {
    start(Layout.roomy(3, newNodes), 1);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
  }

  /** As a producer with a bounded buffer would. */
  private void write(long everyMs) {
    realm.timeline().afterMs(everyMs, () -> write(everyMs));
    if (unanswered >= mostUnanswered) {
      return;
    }
    var payload = ByteString.copyFrom(new byte[batchBytes]);
    var records =
        Records.newBuilder().setCount(1).setPayload(payload).setChecksum(Digests.checksum(payload));
    Request write = Requests.write(Entry.newBuilder().setRecords(records));
    Incarnation server = realm.machine(route().getLeader()).process();
    long sentAtMs = realm.timeline().nowMs();
    unanswered++;
    server.run(
        () ->
            server
                .broker()
                .call(
                    partition,
                    write,
                    reply -> {
                      unanswered--;
                      acknowledged += Replies.isOk(reply) ? 1 : 0;
                      worstWaitMs = Math.max(worstWaitMs, realm.timeline().nowMs() - sentAtMs);
                    }));
  }

  private List<String> loadNotes() {
    return LoadNote.of(leader().process().status()).stream()
        .map(note -> note.what() + ": " + note.why())
        .toList();
  }

  private boolean isInSync(Machine member) {
    var broker = leader().process().broker();
    return ShownReplicas.of(broker, broker.catalog().topic(partition.topic()), route())
        .isInSync(member.id());
  }
}
