package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.baton.core.api.Inspection;
import dev.baton.core.api.Inspection.Depth;
import dev.baton.core.api.Inspection.Verdict;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Append;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an operator asks of a move, and is told of it. */
class MigrationStoriesTest extends OperatorStories {
  private static final long GB = 1_000_000_000;

  @Test
  void aMoveThatWouldLowerReplicationStartsOnlyWhenThatIsAccepted() {
    start(3, 2);
    assertThat(start(request(0, false)).getReason())
        .contains("would lose replicas", "--accept replication");

    scenario.startMove(OLD, NEW);
    awaitOpenOn(NEW);
  }

  @Test
  void aPlanCountsTheBytesAndBlocksAMoveThatWouldNotFit() {
    start(3, 3);
    scenario.write(partition, 20);
    long bytes = scenario.readAll(partition).stream().mapToLong(b -> b.getPayload().size()).sum();
    realm.machine(12).process().reportDiskSpace(GB / 5 * 5 / 4 + bytes - 1, GB);

    MovePlan plan = ask((operator, done) -> operator.planMove(request(0, false), done, _ -> {}));

    assertThat(plan.bytes()).isEqualTo(bytes);
    assertThat(plan.replicaBytes()).isEqualTo(3 * bytes);
    assertThat(plan.checks())
        .filteredOn(check -> check.result() == MovePlan.Result.BLOCKED)
        .map(MovePlan.Check::name)
        .containsExactly("disk");
    assertThat(start(request(0, false)).getReason()).contains("node 12 needs");
  }

  @Test
  void aPlanAndTheStatusForetellTheTimeThatTheHandoffsTake() {
    start(3, 3, 300);
    var paced = new MoveRequest(OLD, NEW, List.of(), 20, 0);
    MovePlan plan = ask((operator, done) -> operator.planMove(paced, done, _ -> {}));
    start(paced);
    long startedMs = realm.wallClockMs();
    long secondsLeft = status().progress().secondsLeft();

    while (status().planned() > 0) {
      scenario.runFor(100);
    }

    long tookMs = realm.wallClockMs() - startedMs;
    assertThat(plan.handoffSeconds() * 1000).isCloseTo(tookMs, within(1_000L));
    assertThat(secondsLeft * 1000).isCloseTo(tookMs, within(1_000L));
  }

  @Test
  void eachShareAddsToTheLastAndWaitsForIt() {
    start(3, 3, 40);
    assertThat(Replies.isOk(start(request(25, false)))).isTrue();
    assertThat(start(request(50, false)).getReason()).contains("is under way");
    scenario.recover();
    List<String> canary = moved();
    assertThat(canary).hasSizeBetween(9, 11);

    start(request(50, false));
    scenario.recover();
    assertThat(moved()).hasSizeBetween(19, 21).containsAll(canary);
  }

  @Test
  void ofTwoOperatorsWhoStartAtOnceOneIsRefused() {
    start(3, 3, 40);
    var replies = new ArrayList<Reply>();
    for (int node : List.of(1, 11)) {
      Incarnation server = realm.machine(node).process();
      server.run(() -> server.operator().startMove(request(20 + node, false), replies::add));
    }
    scenario.runUntil("both are answered", () -> replies.size() == 2);

    assertThat(replies).filteredOn(Replies::isOk).hasSize(1);
  }

  @Test
  void copyingFirstHoldsTheSealUntilTheTargetHasTheHistory() {
    start(3, 3);
    scenario.write(partition, 20);
    drop(PeerMessage::hasHistoryCopied);
    start(request(0, true));
    scenario.runFor(5_000);
    assertThat(isOn(OLD)).isTrue();
    assertThat(status().progress().bytesLeft()).isZero();
    long copies = count(Event.HISTORY_COPIED);

    realm.heal();
    realm.cluster(NEW).forEach(target -> wires.cut(List.of(target), List.of(leader())));
    scenario.runFor(1_000);
    scenario.recover();
    assertThat(isOn(NEW)).isTrue();
    assertThat(count(Event.HISTORY_COPIED)).isPositive().isEqualTo(copies);
  }

  @Test
  void factsThatComeLateDoNotStopACopyThatGoesFirst() {
    start(3, 3);
    scenario.write(partition, 20);
    PeerMessage facts =
        PeerMessage.newBuilder()
            .setPartition(partition.packed())
            .setAppend(Append.newBuilder().setQuiet(true))
            .build();
    // They follow whatever one target tells another.
    for (Machine from : realm.cluster(NEW)) {
      realm.cluster(NEW).stream()
          .filter(to -> to != from)
          .forEach(to -> wires.slipIn(from, to, facts));
    }
    wires.drop(
        (from, to, message) -> {
          if (message.equals(facts)) {
            wires.slipIn(realm.machine(from), realm.machine(to), facts);
          }
          return false;
        });

    start(request(0, true));

    awaitOpenOn(NEW);
  }

  @Test
  void aSourceMemberIsReplacedWhileItsPartitionIsCopiedFirst() {
    start(6, 3);
    scenario.write(partition, 20);
    drop(PeerMessage::hasHistoryCopied);
    start(request(0, true));
    scenario.runUntil("it shadows", () -> route().getCopyFirst());
    Machine dead = follower(0);
    dead.kill();

    scenario.runUntil("the repair", () -> !members().contains(dead));
    assertThat(isOn(OLD)).isTrue();
    scenario.runUntil("it shadows again", () -> route().getCopyFirst());
  }

  @Test
  void goingBackBeforeTheReleaseCopiesNothing() {
    start(5, 5);
    scenario.write(partition, 20);
    drainIf(Change.HANDOFF);
    scenario.write(partition, 20);
    scenario.runFor(1_000);
    long copies = count(Event.HISTORY_COPIED);

    scenario.order("move back", MoveAdmin.BACK);
    awaitOpenOn(OLD);
    scenario.recover();

    assertThat(count(Event.HISTORY_COPIED)).isEqualTo(copies);
    assertThat(report().handovers()).map(Inspection.Handover::to).containsExactly(NEW, OLD);
  }

  @Test
  void aCancelIsNotSettledWhileAPartitionHasNotRecordedIt() {
    start(3, 3);
    drop(appending(Entry::hasPlan));
    scenario.startMove(OLD, NEW);
    scenario.runFor(100);
    scenario.order("cancel move", Operator::cancelMove);
    scenario.runFor(300);
    assertThat(route().hasPlanned()).isFalse();
    assertThat(status().unsettled()).isPositive();

    scenario.recover();
    assertThat(status().unsettled()).isZero();
  }

  @Test
  void aGatePausesTheMoveSaysWhyAndLiftsByItself() {
    start(3, 3);
    Incarnation tight = realm.machine(12).process();
    scenario.order("start move", (it, done) -> it.startMove(slowly(), done));
    tight.reportDiskSpace(1, GB);
    scenario.runFor(1_000);
    int planned = status().planned();
    scenario.runFor(5_000);
    assertThat(status().planned()).isEqualTo(planned).isPositive();
    assertThat(status().gate()).contains("nodes [12] of new are nearly out of disk");

    tight.reportDiskSpace(GB, GB);
    new Recovery(scenario).demandThatTheMoveEnds();
  }

  @Test
  void aStuckPartitionSaysWhySinceWhenAndWhatHelps() {
    start(3, 3);
    scenario.write(partition, 5);
    drainIf(Change.HANDOFF);
    Machine dead = follower(0);
    long diedAtMs = realm.wallClockMs();
    dead.kill();
    scenario.runFor(6_000);

    MoveStatus.Stuck stuck =
        status().stuck().stream()
            .filter(it -> it.partitions().contains("orders-0"))
            .findAny()
            .orElseThrow();
    assertThat(stuck.cause()).contains("[" + dead.id() + "], which must copy its history");
    assertThat(stuck.remedy()).contains("start them");
    assertThat(stuck.sinceMs()).isBetween(diedAtMs - 100, diedAtMs + 3_000);
    assertThat(status().progress().secondsLeft()).isEqualTo(-1);
  }

  @Test
  void theReportAccountsForRecordsThatExpireAfterTheSeal() {
    start(3, 3);
    scenario.write(partition, 10);
    scenario.startMove(OLD, NEW);
    scenario.recover();
    Inspection.Contents sealed = report().handovers().getLast().source();
    assertThat(report().target()).isEqualTo(sealed);
    assertThat(sealed.records()).isEqualTo(route().getSealOffset()).isPositive();

    limitRetention(TopicSetting.RETENTION_MS, 1);
    scenario.runFor(2_000);
    assertThat(report().expired()).isEqualTo(sealed);
    assertThat(report().verdict()).isEqualTo(Verdict.INTACT);
  }

  @Test
  void verifyingFindsARecordThatWasStoredWrongUnderAGoodChecksum() {
    start(3, 0);
    Machine victim = follower(1);
    victim.drive().garbleNext(partition::equals);
    scenario.write(partition, 3);
    scenario.runFor(500);

    Inspection.Partition found = scenario.inspect(Depth.ALL).orElseThrow().getFirst();
    assertThat(found.verdict()).isEqualTo(Verdict.DAMAGED);
    assertThat(found.flaws()).singleElement().asString().contains("node " + victim.id());
    scenario.recover();
  }

  @Test
  void verifyingFindsAMemberThatLags() {
    start(3, 0);
    scenario.write(partition, 3);
    Machine laggard = follower(1);
    wires.drop((_, to, message) -> to == laggard.id() && isOurs(message) && message.hasAppend());
    scenario.write(partition, 3);

    Inspection.Partition found = scenario.inspect(Depth.ALL).orElseThrow().getFirst();

    assertThat(found.verdict()).isEqualTo(Verdict.BEHIND);
    assertThat(found.flaws()).singleElement().asString().contains("node " + laggard.id(), "behind");
    scenario.recover();
  }

  @Test
  void verifyingUnderLoadCallsNoMemberBehind() {
    start(3, 0);
    var producer = new Producer(scenario.clients(), partition);
    for (int ms = 0; ms < 3_000; ms++) {
      realm.timeline().afterMs(ms, () -> producer.produce(1));
    }

    for (int run = 0; run < 5; run++) {
      assertThat(scenario.inspect(Depth.ALL).orElseThrow().getFirst().flaws()).isEmpty();
    }
  }

  private static MoveRequest request(int percent, boolean copyFirst) {
    return new MoveRequest(
        OLD, NEW, List.of(), List.of(), 0, 0, percent, copyFirst, false, List.of());
  }

  private static MoveRequest slowly() {
    return new MoveRequest(OLD, NEW, List.of(), 5, 0);
  }
}
