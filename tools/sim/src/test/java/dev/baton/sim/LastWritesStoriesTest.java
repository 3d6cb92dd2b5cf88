package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned stops take a partition's quorum from under a producer without idempotence. */
class LastWritesStoriesTest extends Stories {
  private final List<Reply> replies = new ArrayList<>();
  private final List<Machine> ended = new ArrayList<>();
  private int sent;

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void everyStoredBatchIsAcknowledged(int batchesBetweenSignals) {
    ScriptedProducer producer = begin();
    Machine leader = leader();
    List<Machine> followers = List.of(follower(0), follower(1));

    terminate(followers.getFirst());
    write(producer, leader, batchesBetweenSignals);
    terminate(followers.getLast());
    write(producer, leader, 600);
    scenario.runFor(15_000);
    assertThat(followers).allMatch(it -> it.process() == null);
    followers.forEach(Machine::start);
    scenario.runFor(5_000);

    assertThat(replies).hasSize(sent);
    assertThat(scenario.readAll(partition).size())
        .isEqualTo(replies.stream().filter(Replies::isOk).count());
  }

  @Test
  void soIsOneThatNeedsTheOnlyMemberThatStops() {
    ScriptedProducer producer = begin();
    configure("min.insync.replicas", 3);
    scenario.runFor(5_000);
    Machine follower = follower(0);

    terminate(follower);
    write(producer, leader(), 600);
    scenario.runFor(15_000);
    assertThat(follower.process()).isNull();
    follower.start();
    scenario.runFor(5_000);

    assertThat(replies).hasSize(sent);
    assertThat(scenario.readAll(partition).size())
        .isEqualTo(replies.stream().filter(Replies::isOk).count());
  }

  @Test
  void aLeaderThatStopsTooHoldsNoBatchForThoseThatHaveLeft() {
    ScriptedProducer producer = begin();
    Machine leader = leader();

    terminate(follower(0));
    terminate(follower(1));
    leader.process().run(() -> leader.process().maintenance().prepareToStop(() -> {}));
    write(producer, leader, 100);
    scenario.runFor(200);

    assertThat(replies).hasSize(sent).allMatch(it -> Replies.isOk(it) || Replies.hadNoEffect(it));
  }

  private ScriptedProducer begin() {
    start(3, 0);
    members().forEach(it -> it.drive().slowDownEvenly(20));
    return new ScriptedProducer(scenario, partition);
  }

  private void terminate(Machine machine) {
    Incarnation process = machine.process();
    process.run(
        () -> process.maintenance().prepareToStop(() -> process.leave(() -> ended.add(machine))));
  }

  private void write(ScriptedProducer producer, Machine to, int batches) {
    for (int i = 0; i < batches; i++) {
      producer.postPlain(sent++, to, replies::add);
      scenario.runFor(5);
      ended.forEach(Machine::kill);
      ended.clear();
    }
  }
}
