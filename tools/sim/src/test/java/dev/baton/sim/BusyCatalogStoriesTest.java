package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A decommission or a retirement while others change the catalog. */
class BusyCatalogStoriesTest extends MaintenanceStories {
  private int topics;

  @Test
  void aDecommissionEndsWhileTopicsAreCreated() {
    start(5, 0);
    Machine asked = realm.machines().getFirst();
    Machine leaving = realm.machines().getLast();
    begin(leaving);
    keepCreatingTopics(asked);

    assertThatItEnds(asked, done -> finish(asked, leaving, done));
  }

  @Test
  void soDoesARetirement() {
    start(3, 3);
    var request = new MoveRequest(OLD, NEW, List.of(), 0, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    new Recovery(scenario).demandThatTheMoveEnds();
    Machine asked = realm.cluster(NEW).getFirst();
    keepCreatingTopics(asked);

    assertThatItEnds(asked, done -> asked.process().operator().retire(OLD, List.of(), done));
  }

  @Test
  void anUndrainCallsOffADecommissionThatIsStillAskedFor() {
    start(5, 0);
    Machine asked = realm.machines().getFirst();
    Machine leaving = realm.machines().getLast();
    begin(leaving);

    order((core, done) -> core.undrain(ids(leaving), done));

    assertThat(ask(asked, done -> finish(asked, leaving, done)).getReason()).contains("called off");
    scenario.runUntil("it has seats again", () -> seatsOf(leaving) > 0);
  }

  @Test
  void anUndrainDuringTheLastCheckVoidsIt() {
    start(5, 0);
    Machine asked = realm.machines().getFirst();
    Machine leaving = realm.machines().getLast();
    begin(leaving);
    Machine other = realm.machines().get(1);
    other.process().run(() -> other.process().maintenance().undrain(ids(leaving), _ -> {}));
    var replies = new ArrayList<Reply>();

    asked.process().run(() -> finish(asked, leaving, replies::add));
    scenario.runUntil("an answer", () -> !replies.isEmpty());

    assertThat(replies.getFirst().getStatus()).isNotEqualTo(Status.OK);
  }

  @Test
  void aCreationThatIsHeldUpSeatsNoRemovedNode() {
    start(7, 0);
    realm.keepRemovedNodes();
    Machine asked = realm.machines().getFirst();
    Machine leaving = realm.machines().get(5);
    Machine late = realm.machines().getLast();
    var replies = new ArrayList<Reply>();
    realm.wires().cutOneWay(List.of(late), realm.allBut(List.of(late)));
    Incarnation server = late.process();
    server.run(() -> server.broker().topics().create("late", 14, 3, Map.of(), replies::add));
    scenario.runFor(20);
    late.pause();
    realm.wires().heal();
    assertThatItEnds(
        asked,
        done -> asked.process().maintenance().beginDecommission(ids(leaving), List.of(), done));
    scenario.runFor(30_000);
    assertThatItEnds(asked, done -> finish(asked, leaving, done));

    late.resume();
    scenario.runUntil("an answer", () -> !replies.isEmpty());

    assertThat(asked.process().broker().catalog().topic("late")).isNull();
    assertThat(replies.getFirst().getReason()).contains("decommissioned");
  }

  private void begin(Machine leaving) {
    order((core, done) -> core.beginDecommission(ids(leaving), List.of(), done));
    scenario.runUntil("it has no seats", () -> seatsOf(leaving) == 0);
    scenario.runFor(10_000);
  }

  private static void finish(Machine asked, Machine leaving, Consumer<Reply> done) {
    asked.process().maintenance().finishDecommission(ids(leaving), done);
  }

  private void keepCreatingTopics(Machine through) {
    for (int client = 0; client < 2; client++) {
      through.process().run(() -> createNext(through.process()));
    }
    scenario.runFor(200);
  }

  private void createNext(Incarnation server) {
    server.broker().topics().create("topic" + topics++, 1, 3, Map.of(), _ -> createNext(server));
  }

  private void assertThatItEnds(Machine asked, Consumer<Consumer<Reply>> command) {
    var reasons = new ArrayList<String>();
    for (int tries = 0; tries < 5; tries++) {
      Reply reply = ask(asked, command);
      if (Replies.isOk(reply)) {
        return;
      }
      reasons.add(reply.getReason());
      scenario.runFor(200);
    }
    assertThat(reasons).isEmpty();
  }

  private Reply ask(Machine asked, Consumer<Consumer<Reply>> command) {
    var replies = new ArrayList<Reply>();
    asked.process().run(() -> command.accept(replies::add));
    scenario.runUntil("an answer", () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
