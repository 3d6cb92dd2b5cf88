package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches without idempotence that a former leader passes on for a node with an old route. */
class PassedOnBatchStoriesTest extends Stories {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchDoesNotOvertakeOneThatIsOnItsWayToTheLeaderBetween(boolean leadReturns) {
    start(Layout.roomy(4, 0), 1);
    scenario.runFor(8_000);
    Machine first = leader();
    Machine second = follower(0);
    Machine third = follower(1);
    Machine origin = realm.allBut(members()).getFirst();
    var producer = new ScriptedProducer(scenario, partition);
    var replies = new TreeMap<Integer, Reply>();
    Route old = route();
    wires.alter(
        (_, to, it) -> to == origin.id() && it.getRoute().getPartition() == partition.packed(),
        it -> it.toBuilder().setRoute(old).build());

    handTo(second);
    wires.stall(List.of(first), List.of(second), 700);
    producer.postPlain(0, origin, it -> replies.put(0, it));
    scenario.runFor(20);
    handTo(third);
    if (leadReturns) {
      handTo(first);
    }
    assertThat(origin.process().broker().route(partition).getLeader()).isEqualTo(first.id());
    assertThat(replies).isEmpty();
    producer.postPlain(1, origin, it -> replies.put(1, it));

    scenario.runUntil("both are answered", () -> replies.size() == 2);
    assertThat(replies.values()).allMatch(Replies::isOk).map(Reply::getOffset).isSorted();
  }

  private void handTo(Machine next) {
    List<Integer> seats =
        Stream.concat(Stream.of(next.id()), Routes.nodes(route().getLeg()).stream())
            .distinct()
            .toList();
    Plan.Builder plan =
        Plan.newBuilder()
            .setMoveId(route().getMoveId())
            .setPlacementVersion(route().getPlacementVersion())
            .setTarget(Routes.seats(route().getLeg()).toBuilder().clearNodes().addAllNodes(seats));
    assertThat(callLeader(Requests.write(Requests.plan(plan)))).matches(Replies::isOk);
    scenario.runUntil("the handoff", () -> leader().equals(next) && route().getOpen());
    scenario.runFor(50);
  }
}
