package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer.Event;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Cpu;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Realms with more load than they can carry. Any reaction would add to it, so they must only keep
 * serving, and be as before once it has passed. Times are simulated.
 */
class OverloadStoriesTest extends Stories {
  enum Shortage {
    CPU,
    SHARED_CPU,
    DISK,
    PACKETS
  }

  enum Fault {
    FREEZE,
    DEAD_DISK,
    MUTE,
    DEAF,
    PARTIAL_CUT
  }

  private static final int NODES = 6;
  private static final int PARTITIONS = 120;
  private static final int LOOK_MS = 50;

  /** How often each reaction was seen, at each node and look. */
  private final Map<String, Integer> reactions = new TreeMap<>();

  private final List<Producer> producers = new ArrayList<>();
  private long sendEveryMs = 500;
  private int packetsPerSecond = 130;

  @ParameterizedTest
  @EnumSource
  void anOverloadSetsOffNoReactionAndEndsWithItsCause(Shortage shortage) {
    startLoad();
    long elections = count(Event.ELECTED);
    long usual = acknowledgedIn(1_000);
    watchForReactions();

    overloadAll(shortage);
    // Nodes that share a host or a disk take turns at being the worst off.
    for (int turn = 0; turn < 10; turn++) {
      for (Machine machine : realm.machines()) {
        limit(machine, shortage, machine.id() % NODES == turn % NODES);
      }
      scenario.runFor(2_500);
    }
    assertThat(acknowledgedIn(5_000) / 5)
        .as("it is overloaded, yet serves")
        .isBetween(usual / 4, 9 * usual);
    realm.heal();
    sendEveryMs = 500;
    scenario.runFor(3_000);

    assertThat(reactions).isEmpty();
    assertThat(count(Event.ELECTED) - elections).isZero();
    assertThat(count(Event.MEMBER_REPLACED)).isZero();
    assertThat(realm.machines())
        .allSatisfy(it -> assertThat(it.process().broker().nodes()).hasSize(NODES));
    long startMs = realm.timeline().nowMs();
    scenario.runUntil(
        "all is acknowledged", () -> producers.stream().allMatch(Producer::isDrained));
    assertThat(realm.timeline().nowMs() - startMs).isLessThan(1_000);
  }

  /** With more packets the others' round trips are shorter, so the worst off stands out more. */
  @ParameterizedTest
  @ValueSource(ints = {150, 170})
  void aMilderShortageOfPacketsSetsOffNoReactionEither(int limit) {
    packetsPerSecond = limit;
    anOverloadSetsOffNoReactionAndEndsWithItsCause(Shortage.PACKETS);
  }

  /** TCP doubles its pause with each packet that a full network drops. */
  @Test
  void aNodeThatOthersStillHearKeepsItsLeadersThoughTwoConnectionsPause() {
    startLoad();
    overloadAll(Shortage.PACKETS);
    long elections = count(Event.ELECTED);

    wires.stall(List.of(leader()), scenario.followers(partition), 3_000);
    scenario.runFor(6_000);

    assertThat(count(Event.ELECTED) - elections).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aNodeThatNobodyHearsIsMissedWithinTwoSecondsEvenInAnOverload(Shortage shortage) {
    startLoad();
    overloadAll(shortage);
    Machine frozen = leader();
    Broker witness = follower(0).process().broker();

    frozen.pause();

    assertThat(realm.timeline().runUntil(() -> witness.isSilent(frozen.id()), 2_500)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"FREEZE, 2500", "DEAD_DISK, 2500", "MUTE, 2500", "DEAF, 2500", "PARTIAL_CUT, 6000"})
  void aLeaderFailsOverInTimeWhileAllLoopsAreFull(Fault fault, long limitMs) {
    start(Layout.roomy(NODES, 0), 1);
    scenario.runFor(5_000);
    keepWriting(new Producer(scenario.clients(), partition));
    realm.machines().forEach(this::keepFull);
    scenario.runFor(4_000);
    Machine victim = leader();
    List<Machine> others = realm.allBut(List.of(victim));
    Broker witness = follower(0).process().broker();

    switch (fault) {
      case FREEZE -> victim.pause();
      case DEAD_DISK -> victim.drive().slowDownEvenly(100_000);
      case MUTE -> wires.cutOneWay(List.of(victim), others);
      case DEAF -> wires.cutOneWay(others, List.of(victim));
      case PARTIAL_CUT -> wires.cut(List.of(victim), scenario.followers(partition));
    }

    BooleanSupplier replaced = () -> witness.route(partition).getLeader() != victim.id();
    assertThat(realm.timeline().runUntil(replaced, limitMs)).isTrue();
  }

  @Test
  void aLoopThatIsFullButKeepsUpKeepsItsLeaders() {
    startLoad();
    Machine busy = leader();
    long before = leads(busy);

    keepFull(busy);
    scenario.runFor(15_000);

    assertThat(leads(busy)).isEqualTo(before);
  }

  @Test
  void aChokedNodeLosesItsLeadersEvenToHeirsThatAreOutOfPackets() {
    packetsPerSecond = 170;
    startLoad();
    overloadAll(Shortage.PACKETS);
    Machine victim = leader();

    wires.narrow(victim, 5_000);

    assertThat(realm.timeline().runUntil(() -> leads(victim) == 0, 5_000)).isTrue();
  }

  @Test
  void nodesThatAllStarveByTurnsKeepTheirClients() {
    startLoad();
    overloadAll(Shortage.SHARED_CPU);
    realm.machines().forEach(machine -> machine.limitCpu(new Cpu(500, 7)));
    // Until it has read its peers' reports, a node cannot know that they have lost their CPUs too.
    scenario.runFor(5_000);
    watchForReactions();

    // Each now and then catches up, and for a moment seems to have all the CPU that it wants.
    for (int turn = 0; turn < 15; turn++) {
      for (Machine machine : realm.machines()) {
        boolean catchesUp = (machine.id() + turn) % 3 == 0;
        machine.limitCpu(catchesUp ? new Cpu(10, 100) : new Cpu(500, 7));
      }
      scenario.runFor(700);
    }

    assertThat(reactions).doesNotContainKeys("hangs up on its clients", "found slow");
  }

  @Test
  void disksThatAllStallAtOnceTakeNoNodeOffItsLinks() {
    startLoad();
    watchForReactions();

    realm.machines().forEach(machine -> machine.drive().slowDownEvenly(4_500));
    scenario.runFor(4_000);
    realm.heal();
    scenario.runFor(10_000);

    assertThat(reactions).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aNodeThatDiesInAnOverloadIsStillReplaced(Shortage shortage) {
    startLoad();
    overloadAll(shortage);
    Machine dead = leader();

    dead.powerOff();

    assertThat(realm.timeline().runUntil(() -> leads(dead) == 0, 15_000)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"CPU", "DISK", "PACKETS"})
  void aNodeThatServesNobodyLosesItsLeadersEvenToFullHeirs(Shortage ailment) {
    startLoad();
    Machine victim = leader();
    realm.allBut(List.of(victim)).forEach(heir -> heir.limitCpu(new Cpu(500, 100)));
    sendEveryMs = 50;
    scenario.runFor(3_000);

    switch (ailment) {
      case CPU, SHARED_CPU -> victim.limitCpu(new Cpu(500, 5));
      case DISK -> victim.drive().slowDownEvenly(2_500);
      case PACKETS -> wires.narrow(victim, 5_000);
    }

    assertThat(realm.timeline().runUntil(() -> leads(victim) == 0, 4_000)).isTrue();
    assertThat(realm.allBut(List.of(victim))).noneMatch(it -> it.process().broker().isSlow());
  }

  @Test
  void aStarvedNodeDropsItsClientsAtOnceEvenAmongFullHeirs() {
    startLoad();
    Machine victim = leader();
    realm.allBut(List.of(victim)).forEach(heir -> heir.limitCpu(new Cpu(500, 100)));
    sendEveryMs = 50;
    scenario.runFor(3_000);

    victim.limitCpu(new Cpu(500, 5));

    assertThat(realm.timeline().runUntil(victim.process().broker()::isStarved, 1_500)).isTrue();
  }

  @Test
  void aNodeThatIsFullOfConnectionsIsGivenNoLeadersAndShedsSome() {
    startLoad();
    Machine dead = leader();
    Machine full = follower(0);
    long before = leads(full);
    full.process().broker().setConnectionsPercent(100);
    scenario.runFor(500);

    dead.kill();
    scenario.runFor(1_500);

    assertThat(leads(dead)).isZero();
    assertThat(leads(full)).isEqualTo(before);
    scenario.runFor(15_000);
    assertThat(leads(full)).isLessThan(before);
  }

  @Test
  void aSlowNodeKeepsItsClientsIfItsHeirsWouldRefuseThem() {
    startLoad();
    realm.machines().forEach(it -> it.process().broker().setConnectionsPercent(95));
    scenario.runFor(500);
    watchForReactions();

    leader().starve(10, 200);
    scenario.runFor(5_000);

    assertThat(reactions).isEmpty();
  }

  private void overloadAll(Shortage shortage) {
    sendEveryMs = 50;
    realm.machines().forEach(machine -> limit(machine, shortage, false));
    scenario.runFor(5_000);
  }

  private void limit(Machine machine, Shortage shortage, boolean worstOff) {
    switch (shortage) {
      case CPU -> machine.limitCpu(new Cpu(worstOff ? 4_000 : 1_000, 100));
      case SHARED_CPU -> machine.limitCpu(new Cpu(600, worstOff ? 15 : 40));
      case DISK -> machine.drive().limitTasks(worstOff ? 1 : 3);
      case PACKETS -> wires.limitPackets(machine, packetsPerSecond / (worstOff ? 2 : 1));
    }
  }

  private void startLoad() {
    start(Layout.roomy(NODES, 0), PARTITIONS);
    scenario.runFor(20_000);
    for (PartitionId each : scenario.clients().partitions()) {
      producers.add(new Producer(scenario.clients(), each));
      keepWriting(producers.getLast());
    }
    scenario.runFor(2_000);
  }

  private void keepFull(Machine machine) {
    machine.work(10, () -> keepFull(machine));
  }

  private void keepWriting(Producer producer) {
    producer.produce(1);
    realm.timeline().afterMs(sendEveryMs, () -> keepWriting(producer));
  }

  private long acknowledgedIn(long ms) {
    String counter = "client: batches acknowledged";
    long before = realm.trace().counts().get(counter);
    scenario.runFor(ms);
    return realm.trace().counts().get(counter) - before;
  }

  private void watchForReactions() {
    for (Machine machine : realm.machines()) {
      Broker broker = machine.process().broker();
      note("found slow", broker.isSlow());
      note("hangs up on its clients", broker.isCutOff());
      note("has lost a link", !broker.stalledBrokers().isEmpty());
    }
    realm.timeline().afterMs(LOOK_MS, this::watchForReactions);
  }

  private void note(String reaction, boolean seen) {
    if (seen) {
      reactions.merge(reaction, 1, Integer::sum);
    }
  }

  private long leads(Machine machine) {
    return scenario.clients().partitions().stream()
        .filter(each -> scenario.route(each).getLeader() == machine.id())
        .count();
  }
}
