package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.call.Calls;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Handoffs that meet faults. The numbers are rows in known-failures.md. */
class MoveStoriesTest extends Stories {
  private static final int MESSAGES_OF_A_SEAL = 12;

  @Test
  void everythingLosesPowerAsTheSealIsSentAndTheMoveFinishesByItself() {
    start(3, 3);
    scenario.write(partition, 5);
    BooleanSupplier sealing = sent(appending(Entry::hasSeal));
    scenario.startMove(OLD, NEW);
    scenario.runUntil("the seal is sent", sealing);

    realm.machines().forEach(Machine::powerOff);
    scenario.recover();

    assertThat(isOn(NEW)).isTrue();
    assertThat(scenario.readAll(partition)).hasSize(6);
  }

  @Test // 21
  void aLeaderWhoseSealIsLostAcknowledgesNothingPastIt() {
    start(3, 3);
    scenario.write(partition, 1);
    BooleanSupplier sealing = sent(appending(Entry::hasSeal));
    drop(appending(Entry::hasSeal));
    scenario.startMove(OLD, NEW);
    scenario.runUntil("the seal is sent", sealing);

    var producer = new Producer(scenario.clients(), partition);
    producer.produce(5);
    scenario.runFor(300);

    assertThat(producer.isDrained()).isFalse();
    realm.heal();
    scenario.drain(List.of(producer));
    scenario.recover();
    assertThat(scenario.readAll(partition)).hasSize(7);
  }

  @ParameterizedTest // 21
  @EnumSource
  void eachMessageOfASealIsLostInTurnWhileTheProducerWritesOn(Change change) {
    for (int turn = 0; turn < MESSAGES_OF_A_SEAL; turn++) {
      start(3, 3);
      var untilLoss = new AtomicInteger(turn);
      BooleanSupplier sealing = sent(appending(Entry::hasSeal));
      drop(_ -> sealing.getAsBoolean() && untilLoss.getAndDecrement() == 0);
      var producer = new Producer(scenario.clients(), partition);
      if (change == Change.HANDOFF) {
        scenario.startMove(OLD, NEW);
      } else {
        depose(Machine::kill).start();
      }

      int written = 0;
      for (; untilLoss.get() >= 0 || !route().getOpen(); written += 5) {
        producer.produce(5);
        scenario.drain(List.of(producer));
        assertThat(written).isLessThan(10_000);
      }

      assertThat(scenario.readAll(partition)).hasSize(written);
    }
  }

  @Test // 22
  void aReleasedSourceThatRestartsAloneTakesNoWriteAndDoesNotCreateTheTopicAgain() {
    start(3, 3);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    scenario.startMove(OLD, NEW);
    scenario.recover();
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    realm.cluster(OLD).forEach(Machine::powerOff);
    realm.cluster(OLD).forEach(Machine::start);
    realm.demandAllServing(Scenario.STEP_LIMIT_MS);

    var admin = new TopicAdmin(scenario.clients());
    for (Machine source : realm.cluster(OLD)) {
      assertThat(producer.send(1, source)).map(Reply::getStatus).contains(Status.NO_LEADER);
      Optional<Reply> created =
          scenario.ask(source.process(), (via, next) -> admin.create(via, "orders", 1, -1, next));
      assertThat(created.filter(Replies::isOk)).isEmpty();
    }

    scenario.recover();
    assertThat(scenario.clients().partitions()).containsExactly(partition);
    assertThat(scenario.readAll(partition)).hasSize(3);
  }

  @ParameterizedTest // 24
  @CsvSource({
    "planned, old", "shadowing, old", "sealed, old", "draining, old", "released, old",
    "planned, new", "shadowing, new", "sealed, new", "draining, new", "released, new"
  })
  void aMoveThatIsCancelledWithANodeDownEndsWithoutIt(String phase, String cluster) {
    start(6, 6);
    scenario.write(partition, 5);
    Machine source = leader();
    var slowly = new MoveRequest(OLD, NEW, List.of(), 10, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(slowly, done));
    scenario.runUntil(phase, () -> phase().equals(phase));
    int target =
        isOn(NEW) ? leader().id() : route().hasPlanned() ? route().getPlanned().getNodes(0) : 11;

    (cluster.equals(OLD) ? source : realm.machine(target)).powerOff();
    scenario.order("cancel move", Operator::cancelMove);

    new Recovery(scenario).demandThatTheMoveEnds();
    scenario.write(partition, 1);
    assertThat(phase()).isIn("planned", "released");
    assertThat(scenario.readAll(partition)).hasSize(6);
  }

  @Test // 24
  void aPartitionWhoseWritesNeverPauseIsMovedOntoSlowDisks() {
    start(3, 3);
    realm.cluster(NEW).forEach(machine -> machine.drive().slowDown(200));
    var producer = new Producer(scenario.clients(), partition);
    // Its first connection comes after a random wait, which the seal might otherwise beat.
    producer.produce(1);
    scenario.drain(List.of(producer));
    long offsetBeforeMove = bounds(leader()).orElseThrow().getOffset();
    scenario.startMove(OLD, NEW);

    for (int ms = 0; !phase().equals("released"); ms += 2) {
      assertThat(ms).as("simulated ms in the move").isLessThan(30_000);
      producer.produce(5);
      scenario.runFor(2);
    }

    scenario.drain(List.of(producer));
    assertThat(route().getSealOffset()).isGreaterThan(offsetBeforeMove);
    assertThat(bounds(leader()).orElseThrow().getOffset()).isGreaterThan(route().getSealOffset());
    scenario.recover();
  }

  @Test
  void aMoveBackOutlivesTheLossOfADiskOnEitherSide() {
    start(3, 3);
    scenario.write(partition, 20);
    scenario.startMove(OLD, NEW);
    scenario.runUntil("the partition has moved", () -> isOn(NEW));
    realm.machine(1).wipe();
    leader().wipe();
    scenario.write(partition, 20);

    scenario.order("move back", MoveAdmin.BACK);
    scenario.recover();

    assertThat(isOn(OLD)).isTrue();
    assertThat(scenario.readAll(partition)).hasSize(41);
  }

  @Test
  void aHealthyMoveShowsAsNeitherUnavailableNorDegraded() {
    start(3, 3, 20);
    scenario.write(partition, 5);
    scenario.recover();
    scenario.startMove(OLD, NEW);

    int mostMoving = 0;
    while (!phase().equals("released")) {
      scenario.runFor(1);
      for (Incarnation server : realm.serving()) {
        RealmStatus status = server.status();
        assertThat(status.problems()).isEmpty();
        mostMoving = Math.max(mostMoving, status.moving());
      }
    }

    assertThat(mostMoving).isPositive();
  }

  @Test
  void aPartitionThatStaysSealedIsUnavailable() {
    start(3, 3);
    Machine source = leader();
    drop(appending(entry -> entry.hasOpen() && entry.getLeg() > 1));
    scenario.startMove(OLD, NEW);
    scenario.runUntil("the seal", () -> phase().equals("sealed"));
    assertThat(causesSeenBy(source)).isEmpty();

    scenario.runFor(Calls.MAX_HOLD_MS + 100);

    assertThat(causesSeenBy(source)).containsExactly("a leader is taking over");
  }

  @Test
  void aDrainingPartitionIsDegradedOnceAnEarlierHolderIsDown() {
    start(3, 3);
    Machine source = leader();
    drainIf(Change.HANDOFF);
    assertThat(causesSeenBy(leader())).isEmpty();

    source.kill();
    scenario.runFor(1_000);

    assertThat(causesSeenBy(leader())).containsExactly("history is being copied or checked");
  }

  private List<String> causesSeenBy(Machine machine) {
    return machine.process().status().problems().stream()
        .filter(problem -> problem.partition().equals("orders-0"))
        .map(RealmStatus.Problem::cause)
        .toList();
  }

  private String phase() {
    Route route = route();
    if (!isOn(NEW)) {
      return Routes.isPlannedOn(route, NEW) ? "shadowing" : "planned";
    }
    return !route.getOpen() ? "sealed" : Routes.hasHistoryOn(route, OLD) ? "draining" : "released";
  }
}
