package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveLimits;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.sim.world.Incarnation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that come again, or after the move has finished. */
class RepeatedMoveStoriesTest extends OperatorStories {
  @Test
  void aRepeatedStartRaisesNoLimit() {
    start(3, 3);
    var request = new MoveRequest(OLD, NEW, List.of(), 0, 1_000_000);
    start(request);
    scenario.order(
        "limit", (operator, done) -> operator.limitMove(new MoveLimits(2, 20_000, 0), done));

    start(request);

    assertThat(status().terms().copyBytesPerSecond()).isEqualTo(20_000);
    assertThat(status().terms().handoffsPerSecond()).isEqualTo(2);
  }

  @Test
  void commandsThatComeAtOnceKeepEachOthersLimits() {
    start(3, 3);
    start(new MoveRequest(OLD, NEW, List.of(), 1, 0));
    var replies = new ArrayList<Reply>();

    orderAt(1, operator -> operator.limitMove(new MoveLimits(2, 0, 0), replies::add));
    orderAt(2, operator -> operator.limitMove(new MoveLimits(0, 20_000, 0), replies::add));
    orderAt(3, operator -> operator.pauseMove(replies::add));
    scenario.runUntil("all are answered", () -> replies.size() == 3);

    assertThat(replies).allMatch(Replies::isOk);
    assertThat(status().terms().handoffsPerSecond()).isEqualTo(2);
    assertThat(status().terms().copyBytesPerSecond()).isEqualTo(20_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAFinishedMoveIsCancelledNewTopicsStartWhereEverythingIs(boolean wentBack) {
    start(3, 3);
    finish(start(new MoveRequest(OLD, NEW, List.of(), 0, 0)));
    if (wentBack) {
      finish(back());
    }
    scenario.order("cancel", Operator::cancelMove);
    scenario.runFor(1_000);

    partition = scenario.createTopic("later", 1);

    assertThat(route().getLeg().getCluster()).isEqualTo(wentBack ? OLD : NEW);
  }

  @Test
  void creationsThatOverlapTheStartOfAMoveFollowItToTheTarget() {
    start(3, 3);
    Incarnation server = realm.machine(2).process();
    var created = new ArrayList<Reply>();
    var stop = new AtomicBoolean();
    server.run(() -> List.of("a", "b").forEach(name -> keepCreating(server, name, created, stop)));

    start(new MoveRequest(OLD, NEW, List.of(), 0, 0));
    int before = created.size();
    scenario.runUntil("more are created", () -> created.size() > before + 20);
    stop.set(true);

    Topic last = List.copyOf(server.broker().catalog().topics()).getLast();
    assertThat(last.getFirstLegs(0).getCluster()).isEqualTo(NEW);
  }

  private void orderAt(int node, Consumer<Operator> command) {
    Incarnation server = realm.machine(node).process();
    server.run(() -> command.accept(server.operator()));
  }

  private void keepCreating(
      Incarnation server, String name, List<Reply> created, AtomicBoolean stop) {
    server
        .broker()
        .topics()
        .create(
            name + created.size(),
            1,
            -1,
            Map.of(),
            reply -> {
              created.add(reply);
              if (!stop.get()) {
                keepCreating(server, name, created, stop);
              }
            });
  }
}
