package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Losses;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A recovery or an abandonment goes on from a copy of the catalog that has missed the deletion of a
 * topic.
 */
class LostDeletionStoriesTest extends Stories {
  @Test
  void aDiskThatHadPurgedTheTopicTurnsUpAndCopiesItAgain() {
    start(3, 0);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    var clients = new UncheckedClients(scenario, new Dice(1));
    clients.insistOnWrite(partition, (_, _, _) -> {});
    scenario.runFor(1_000);
    Topic topic = leader().process().broker().catalog().topic("orders");
    Machine survivor = follower(0);
    List<Machine> lost = realm.allBut(List.of(survivor));
    survivor.kill();
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist("delete", (via, next) -> admin.delete(via, topic, next), Replies::isOk);
    scenario.runFor(10_000);
    lost.forEach(Machine::powerOff);
    MemoryDisk found = lost.getFirst().drive().backup();
    lost.forEach(Machine::wipe);
    realm.heal();
    scenario.runFor(3_000);
    scenario.recoverLostDisks();
    clients.insistOnWrite(partition, (_, _, _) -> {});
    awaitRelease();
    List<Batch> recovered = clients.readFrom(partition, 0);

    lost.getFirst().restore(found);
    realm.heal();

    realm.demandAllServing(Scenario.STEP_LIMIT_MS);
    new Recovery(scenario).demandThatAllVerifies();
    assertThat(clients.readFrom(partition, 0)).hasSize(2).isEqualTo(recovered);
  }

  @Test
  void anAbandonedClusterThatHadPurgedItRetiresWithoutHalting() {
    start(3, 3);
    scenario.checks().witnesses().forEach(realm::removeWitness);
    Topic topic = leader().process().broker().catalog().topic("orders");
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    Incarnation source = leader().process();
    source.run(() -> source.broker().topics().delete(topic, _ -> {}));
    scenario.runFor(15_000);
    assertThat(source.broker().catalog().topic(partition.topic())).isNull();
    Incarnation target = realm.cluster(NEW).getFirst().process();
    realm.demand(
        "abandoning ends",
        Scenario.STEP_LIMIT_MS,
        () -> {
          var answers = new ArrayList<>();
          var request = scenario.abandonment(OLD, true);
          target.run(() -> target.operator().abandon(request, answers::add, answers::add));
          scenario.runUntil("a round ends", () -> !answers.isEmpty());
          return answers.getFirst() instanceof Losses it && it.abandoned() ? null : answers;
        });

    realm.heal();
    scenario.runFor(10_000);

    assertThat(realm.serving()).map(Incarnation::machine).isEqualTo(realm.cluster(NEW));
    assertThat(source.broker().catalog().topic(partition.topic())).isNotNull();
  }
}
