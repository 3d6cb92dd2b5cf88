package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.sim.client.TopicAdmin;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Moves to a target that cannot seat every replica just now. */
class StalledMoveStoriesTest extends OperatorStories {
  @Test
  void theCatalogMovesWhileOneNodeOfFiveIsDown() {
    start(3, 5);
    realm.cluster(NEW).getLast().kill();
    scenario.runFor(5_000);

    start(new MoveRequest(OLD, NEW, List.of(), 0, 0));

    scenario.runUntil("the move ends", () -> status().released() == status().total());
    scenario.recover();
    scenario.runUntil(
        "it has five members",
        () -> scenario.route(PartitionId.CATALOG).getLeg().getMembersCount() == 5);
  }

  @Test
  void aPartitionThatTheTargetCannotSeatIsListedAsStuck() {
    start(4, 4);
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist(
        "create", (via, next) -> admin.create(via, "wide", 1, 4, next), Replies::isOk);
    realm.cluster(NEW).getLast().kill();
    scenario.runFor(5_000);

    start(new MoveRequest(OLD, NEW, List.of(), 0, 0));
    scenario.runUntil("it is stuck", () -> !status().stuck().isEmpty());

    assertThat(status().stuck().getFirst().cause()).contains("cannot spread 4 replicas");
  }
}
