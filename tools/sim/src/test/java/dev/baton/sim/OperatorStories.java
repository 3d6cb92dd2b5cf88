package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Inspection;
import dev.baton.core.api.Inspection.Depth;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.proto.Reply;
import dev.baton.sim.world.Incarnation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The steps of an operator who asks node 1. */
abstract class OperatorStories extends Stories {
  Reply back(Risk... accept) {
    return ask((operator, done) -> operator.moveBack(List.of(accept), done));
  }

  MovePlan planBack() {
    return ask((operator, done) -> operator.planMoveBack(List.of(), done, _ -> {}));
  }

  Reply retire(String cluster, Risk... accept) {
    return ask((operator, done) -> operator.retire(cluster, List.of(accept), done));
  }

  long bytesOfOurPartition() {
    return scenario.readAll(partition).stream().mapToLong(it -> it.getPayload().size()).sum();
  }

  void finish(Reply started) {
    assertThat(started.getReason()).isEmpty();
    new Recovery(scenario).demandThatTheMoveEnds();
  }

  Reply start(MoveRequest request) {
    return ask((operator, done) -> operator.startMove(request, done));
  }

  MoveStatus status() {
    return this.<Optional<MoveStatus>>ask(Operator::moveStatus).orElseThrow();
  }

  Inspection.Partition report() {
    return scenario.inspect(Depth.MOVED).orElseThrow().getFirst();
  }

  List<String> moved() {
    return scenario.inspect(Depth.QUICK).orElseThrow().stream()
        .filter(it -> it.cluster().equals(NEW))
        .map(Inspection.Partition::name)
        .toList();
  }

  <T> T ask(BiConsumer<Operator, Consumer<T>> question) {
    var answers = new ArrayList<T>();
    Incarnation server = realm.machine(1).process();
    server.run(() -> question.accept(server.operator(), answers::add));
    scenario.runUntil("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
