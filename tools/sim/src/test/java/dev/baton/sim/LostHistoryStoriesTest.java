package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.RealmStatus.Problem;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What an operator is told of history that no node within reach has. */
class LostHistoryStoriesTest extends Stories {
  @Test
  void theStatusAsksForTheHoldersThatAreDownUntilTheyAreBack() {
    start(3, 3);
    long sealOffset = sealWithoutCopying();
    realm.cluster(OLD).forEach(Machine::kill);
    scenario.runFor(6_000);

    assertThat(problem())
        .contains(
            new Problem(
                "orders-0",
                "no node that is up has some of its records before offset " + sealOffset,
                "start nodes [1, 2, 3]; if every copy is gone, see what 'baton abandon old' would give up"));

    realm.heal();
    scenario.runFor(500);
    for (int looks = 0; looks < 100; looks++) {
      assertThat(problem().map(Problem::remedy).orElse("")).doesNotContain("every copy");
      scenario.runFor(100);
    }
    assertThat(problem()).isEmpty();
  }

  @Test
  void deletingTheRecordsThatTheStatusNamesEndsTheMove() throws IOException {
    start(3, 3);
    long sealOffset = sealWithoutCopying();
    destroyTheSourcesRecords();

    assertThat(problem().orElseThrow().remedy()).endsWith("see what 'baton recover' would give up");
    var moves = new ArrayList<Optional<MoveStatus>>();
    leader().process().run(() -> leader().process().operator().moveStatus(moves::add));
    scenario.runUntil("the move's status", () -> !moves.isEmpty());
    assertThat(moves.getFirst().orElseThrow().stuck())
        .map(MoveStatus.Stuck::remedy)
        .containsExactly("see baton status");

    scenario.<Reply>insist(
        "trim", (via, next) -> errands.trim(via, partition, sealOffset, next), Replies::isOk);
    awaitRelease();
    scenario.runFor(3_000);
    assertThat(problem()).isEmpty();
  }

  @Test
  void deletingTheTopicClearsScheduledMessagesThatAreGone() throws IOException {
    start(3, 3);
    scenario.schedule(partition, List.of(3_600_000L));
    sealWithoutCopying();
    destroyTheSourcesRecords();
    scenario.<Reply>insist(
        "trim",
        (via, next) -> errands.trim(via, partition, route().getSealOffset(), next),
        Replies::isOk);
    scenario.runFor(3_000);
    Incarnation node = follower(0).process();
    assertThat(problemSeenBy(node).orElseThrow().remedy()).contains("baton recover");

    Topic topic = node.broker().catalog().topic("orders");
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist("delete", (via, next) -> admin.delete(via, topic, next), Replies::isOk);

    assertThat(problemSeenBy(node)).isEmpty();
  }

  private void destroyTheSourcesRecords() throws IOException {
    for (Machine holder : realm.cluster(OLD)) {
      holder.kill();
      MemoryDisk disk = holder.drive().backup();
      MemoryDisk records = disk.folder("segments");
      for (String file : records.list()) {
        records.delete(file);
      }
      holder.restore(disk);
    }
    realm.heal();
    scenario.runFor(10_000);
  }

  private long sealWithoutCopying() {
    scenario.write(partition, 300);
    scenario.runFor(1_000);
    drop(PeerMessage::hasHistoryRequest);
    var move = new MoveRequest(OLD, NEW, List.of("orders"), 0, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(move, done));
    awaitOpenOn(NEW);
    return route().getSealOffset();
  }

  /** As a node sees it that does not lead the partition. */
  private Optional<Problem> problem() {
    return problemSeenBy(follower(0).process());
  }

  private static Optional<Problem> problemSeenBy(Incarnation node) {
    return node.status().problems().stream()
        .filter(problem -> problem.partition().equals("orders-0"))
        .findFirst();
  }
}
