package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.Errands;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Machine;
import dev.baton.storage.disk.MemoryDisk;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Histories that broke other brokers. Every invariant is checked throughout each of them. */
class ScenariosTest {
  private final Scenario scenario = Scenario.start(1, 3, 3);
  private final PartitionId partition = scenario.createTopic("orders", 1);

  @Test
  void aNodeWithAnOldDiskCannotHelpToElectALeaderThatLacksAnAcknowledgedWrite() {
    scenario.write(partition, 1);
    Machine a = scenario.leader(partition);
    Machine b = scenario.followers(partition).get(0);
    Machine c = scenario.followers(partition).get(1);
    MemoryDisk backup = a.drive().backup();
    var cut = scenario.realm().wires().cut(List.of(b), List.of(a, c));
    scenario.write(partition, 3);
    int epoch = scenario.route(partition).getLeaderEpoch();

    a.restore(backup);
    c.pause();
    cut.mend();
    a.start();
    scenario.runFor(5_000);

    assertThat(scenario.route(partition).getLeaderEpoch()).isEqualTo(epoch);
    scenario.recover();
    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @Test
  void aLeaderThatSleptThroughItsDeposalConfirmsNoEndOffset() {
    scenario.write(partition, 1);
    Machine sleeper = scenario.leader(partition);
    sleeper.pause();
    scenario.realm().wires().cut(List.of(sleeper), scenario.realm().allBut(List.of(sleeper)));
    scenario.write(partition, 1);

    sleeper.resume();
    var errands = new Errands(scenario.clients());
    Optional<Reply> answer =
        scenario.ask(sleeper.process(), (via, next) -> errands.barrier(via, partition, next));

    assertThat(answer).map(Reply::getStatus).contains(Status.NO_LEADER);
    scenario.recover();
  }

  @Test
  void everythingLosesPowerAsTheSealIsSentAndTheMoveFinishesByItself() {
    scenario.write(partition, 5);
    var sealSent = new AtomicBoolean();
    scenario
        .realm()
        .wires()
        .drop(
            (_, _, message) -> {
              sealSent.compareAndSet(false, holdsSeal(message));
              return false;
            });
    scenario.startMove(OLD, NEW);
    scenario.runUntil("the seal is sent", sealSent::get);

    scenario.realm().machines().forEach(Machine::powerOff);
    scenario.recover();

    assertThat(scenario.route(partition).getLeg().getCluster()).isEqualTo(NEW);
    assertThat(scenario.readAll(partition)).hasSize(6);
  }

  @Test
  void aLeaderWhoseSealIsLostAcknowledgesNothingPastIt() {
    scenario.write(partition, 1);
    var sealSent = new AtomicBoolean();
    scenario
        .realm()
        .wires()
        .drop(
            (_, _, message) -> {
              sealSent.compareAndSet(false, holdsSeal(message));
              return holdsSeal(message);
            });
    scenario.startMove(OLD, NEW);
    scenario.runUntil("the seal is sent", sealSent::get);

    var producer = new Producer(scenario.clients(), partition);
    producer.produce(5);
    scenario.runFor(300);

    assertThat(producer.isDrained()).isFalse();
    scenario.realm().heal();
    scenario.drain(List.of(producer));
    scenario.recover();
    assertThat(scenario.readAll(partition)).hasSize(7);
  }

  @Test
  void fiveBatchesWhoseRepliesWereLostAreNotStoredAgainByTheTarget() {
    var producer = new Producer(scenario.clients(), partition);
    producer.produce(1);
    scenario.drain(List.of(producer));
    scenario.clients().loseReplies(1);
    producer.produce(5);
    scenario.runFor(100);
    scenario.clients().loseReplies(0);
    assertThat(scenario.readAll(partition)).hasSize(6);

    scenario.startMove(OLD, NEW);
    scenario.runUntil("the partition has moved", () -> isOn(NEW));
    assertThat(producer.isDrained()).isFalse();
    scenario.drain(List.of(producer));

    assertThat(scenario.readAll(partition)).hasSize(6);
  }

  @Test
  void aMoveBackOutlivesTheLossOfADiskOnEitherSide() {
    scenario.write(partition, 20);
    scenario.startMove(OLD, NEW);
    scenario.runUntil("the partition has moved", () -> isOn(NEW));
    scenario.realm().machine(1).wipe();
    scenario.leader(partition).wipe();
    scenario.write(partition, 20);

    scenario.order("move back", Operator::moveBack);
    scenario.recover();

    assertThat(isOn(OLD)).isTrue();
    assertThat(scenario.readAll(partition)).hasSize(41);
  }

  private boolean isOn(String cluster) {
    return scenario.route(partition).getLeg().getCluster().equals(cluster);
  }

  private boolean isOurs(PeerMessage message) {
    return message.getPartition() == partition.packed();
  }

  private boolean holdsSeal(PeerMessage message) {
    return isOurs(message)
        && message.getAppend().getEntriesList().stream().anyMatch(Entry::hasSeal);
  }
}
