package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.model.ReadMemory;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk whose writes work, and whose reads do not return. */
class HungReadStoriesTest extends Stories {
  private static final int FOR_GOOD_MS = 600_000;

  private final List<Broker.Reading> answers = new ArrayList<>();

  @Test
  void itsNodeGivesUpItsLeadsAndAnotherHolderServesTheRead() {
    storeInFiles(3, 0);
    Machine hung = leader();

    hung.drive().slowDownReads(FOR_GOOD_MS);
    read(hung);
    scenario.runFor(10_000);

    assertThat(answers).singleElement().matches(it -> !it.batches().isEmpty());
    assertThat(leader()).isNotEqualTo(hung);
    assertThat(readFrom(leader())).hasSize(5);
    assertThat(leader().process().status().problems())
        .anyMatch(it -> it.partition().equals("node " + hung.id()) && it.cause().contains("hang"));
  }

  @Test
  void aSearchByTimeIsAnswered() {
    storeInFiles(3, 0);
    var hung = leader().process();

    leader().drive().slowDownReads(FOR_GOOD_MS);
    hung.run(() -> hung.broker().readByTime(partition, 0, 0, ReadMemory.unlimited(), answers::add));
    scenario.runFor(10_000);

    assertThat(answers).singleElement().matches(it -> it.batches().size() == 1);
  }

  @Test
  void aMoveCopiesFromTheOtherHolders() {
    storeInFiles(3, 3);
    leader().drive().slowDownReads(FOR_GOOD_MS);
    follower(0).drive().slowDownReads(FOR_GOOD_MS);

    scenario.startMove("old", "new");
    scenario.runFor(40_000);

    assertThat(isOn("new")).isTrue();
    assertThat(members()).allMatch(it -> it.process().store().firstMissing(partition, 0) > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {6_000, 25_000})
  void aSlowDiskWithTheOnlyCopyIsWaitedForTheSecondTime(int readMs) {
    storeInFiles(1, 0);
    leader().drive().slowDownReads(readMs);

    ReadMemory givenUp = read(leader());
    scenario.runFor(readMs + 2_000);
    read(leader());
    scenario.runFor(readMs + 2_000);

    assertThat(answers).map(it -> it.batches().isEmpty()).containsExactly(true, false);
    assertThat(givenUp.usedBytes()).as("taken after its loan had ended").isZero();
  }

  @Test
  void aNodeThatStandsAsideDoesNotBlameTheOthers() {
    start(3, 0);
    Machine stalled = follower(0);

    stalled.drive().slowDownEvenly(FOR_GOOD_MS);
    scenario.write(partition, 1);
    scenario.runFor(15_000);

    assertThat(stalled.process().status().problems())
        .allMatch(it -> it.partition().equals("node " + stalled.id()))
        .anyMatch(it -> it.cause().startsWith("its disk has stalled"));
  }

  /** Only records that have left the store's buffer are read from files. */
  private void storeInFiles(int oldNodes, int newNodes) {
    start(oldNodes, newNodes, 6);
    scenario.write(partition, 5);
    scenario.runFor(10_000);
    realm.machines().forEach(it -> it.process().run(() -> it.process().store().flush(() -> {})));
    scenario.runFor(1_000);
    realm.machines().forEach(Machine::kill);
    realm.machines().forEach(Machine::start);
    scenario.runFor(60_000);
  }

  private ReadMemory read(Machine node) {
    var memory = ReadMemory.unlimited();
    node.process()
        .run(() -> node.process().broker().read(partition, 0, 1_000, memory, answers::add));
    return memory;
  }
}
