package dev.baton.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.leg.RelaySettings;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Append;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Topic;
import dev.baton.sim.fault.Fault;
import dev.baton.sim.fault.FaultBound;
import dev.baton.sim.fault.Storm;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The trees through which control and the catalog reach every node. */
class RelayStoriesTest {
  private static final RelaySettings PAIRS = new RelaySettings(2, 100);
  private static final int OTHER_MEMBERS = 4;

  private record Hop(int from, int to, long partition, boolean isSnapshot) {}

  private final List<Hop> hops = new ArrayList<>();
  private Scenario scenario;
  private Realm realm;
  private int topicNumber;

  @Test
  void aChangeReachesEveryNodeOnceAndNoNodeSendsItMoreThanAFewTimes() {
    start(1, Layout.wide(30, 30).with(PAIRS));

    change();

    assertThatEachNodeGotTheChangeOnce();
    List<Integer> senders = hopsOf(PartitionId.CATALOG).stream().map(Hop::from).toList();
    int leader = scenario.leader(PartitionId.CATALOG).id();
    assertThat(Collections.frequency(senders, leader)).isEqualTo(OTHER_MEMBERS + 2 + 1);
    assertThat(senders).allMatch(it -> it == leader || Collections.frequency(senders, it) <= 2);
  }

  @Test
  void controlTravelsThroughATreeToo() {
    start(1, Layout.wide(30, 0).with(PAIRS));
    PartitionId control = PartitionId.control(Layout.OLD);
    int leader = scenario.leader(control).id();

    Machine restarted = realm.machine(30);
    restarted.kill();
    restarted.start();
    realm.demandAllServing(1_000);
    scenario.runFor(200);

    assertThat(hopsOf(control).stream().map(Hop::to).distinct()).hasSize(29);
    assertThat(
            hopsOf(control).stream().filter(it -> it.from() == leader && it.to() != 30).distinct())
        .hasSize(OTHER_MEMBERS + 2);
  }

  @Test
  void theBranchOfALostRelayCatchesUpFromATail() {
    start(1, Layout.wide(30, 30).with(PAIRS));
    change();
    Machine relay = realm.machine(firstHopInto(Layout.NEW).to());
    realm.wires().cutOneWay(List.of(relay), realm.cluster(Layout.NEW));
    change();
    change();

    relay.powerOff();
    scenario.runFor(2_000);

    assertThatAllCopiesAreCurrent();
    // The balancer may give group shards new seats meanwhile, and those begin with a snapshot.
    assertThat(hops)
        .filteredOn(hop -> PartitionId.unpack(hop.partition()).topic() != PartitionId.GROUPS_TOPIC)
        .isNotEmpty()
        .noneMatch(Hop::isSnapshot);
  }

  @Test
  void aNodeThatItsRelayCannotReachIsFedFromAboveUntilItCan() {
    start(1, Layout.wide(30, 0).with(PAIRS));
    change();
    Hop last = hopsOf(PartitionId.CATALOG).getLast();
    Wires.Mend mend =
        realm.wires().cut(List.of(realm.machine(last.from())), List.of(realm.machine(last.to())));
    scenario.runFor(2_000);

    change();
    assertThatEachNodeGotTheChangeOnce();
    assertThat(hops).doesNotContain(last);

    mend.mend();
    scenario.runFor(2_000);
    change();
    assertThatEachNodeGotTheChangeOnce();
    assertThat(hops).contains(last);
  }

  @Test
  void aRelayKeepsItsBranchesThroughAFormerGiversLastWordsAndFactsThatItAskedFor() {
    start(1, Layout.wide(30, 30).with(PAIRS));
    change();
    Hop crossing = firstHopInto(Layout.NEW);
    Machine relay = realm.machine(crossing.to());
    Machine giver = realm.machine(crossing.from());
    Machine formerGiver = realm.allBut(List.of(relay, giver)).getLast();
    Map<Integer, List<Integer>> charges = new HashMap<>();
    realm.addWitness(
        new Witness() {
          @Override
          public void received(int node, Envelope envelope) {
            envelope.getMessagesList().stream()
                .filter(it -> it.hasAppend() && envelope.getFrom().getNode() == relay.id())
                .forEach(it -> charges.put(node, it.getAppend().getRelayToList()));
          }
        });

    slipIn(formerGiver, relay, Append.newBuilder().setRound(1).addRelayTo(giver.id()));
    slipIn(formerGiver, relay, Append.newBuilder().setRound(1));
    scenario.runFor(3_000);
    slipIn(giver, relay, Append.newBuilder());
    scenario.runFor(3_000);

    assertThat(charges.values().stream().mapToInt(List::size).sum()).isEqualTo(30 - 1 - 2);
  }

  /**
   * An assignment that was never withdrawn would show as a change that arrives twice. In seed 76 an
   * assignment crosses a reset, and in seed 205 a snapshot is overtaken.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 76, 205})
  void aStormLeavesExactlyOneTree(long seed) {
    start(seed, Layout.wide(12, 18).with(PAIRS, new RelaySettings(3, 0), RelaySettings.DEFAULT));
    var dice = new Dice(seed);
    var faults =
        EnumSet.of(
            Fault.BAD_WEATHER,
            Fault.CUT_PAIR,
            Fault.RESET_CONNECTION,
            Fault.STALL,
            Fault.PAUSE,
            Fault.KILL,
            Fault.POWER_LOSS);
    for (int change = 0; change < 50; change++) {
      realm.timeline().afterMs(dice.between(1, 4_000), this::askForChange);
    }

    new Storm(realm, dice.fork(), new FaultBound(realm, dice.fork(), false), faults).rage(4_000);
    scenario.recover();
    scenario.runFor(3_000);
    change();

    assertThatEachNodeGotTheChangeOnce();
  }

  private void start(long seed, Layout layout) {
    scenario = Scenario.start(seed, layout);
    realm = scenario.realm();
    topicNumber = scenario.createTopic("orders", 1).topic();
    scenario.runFor(1_000);
    realm.addWitness(
        new Witness() {
          @Override
          public void received(int node, Envelope envelope) {
            for (PeerMessage message : Wires.messagesIn(envelope)) {
              boolean isSnapshot = message.getAppend().hasSnapshot();
              if (!PartitionId.unpack(message.getPartition()).isData()
                  && (isSnapshot || message.getAppend().getEntriesCount() > 0)) {
                int from = envelope.getFrom().getNode();
                hops.add(new Hop(from, node, message.getPartition(), isSnapshot));
              }
            }
          }
        });
  }

  /** Afterwards the hops are those of this change. */
  private void change() {
    hops.clear();
    askForChange();
    scenario.runFor(100);
  }

  private void askForChange() {
    Incarnation server = realm.serving().getFirst();
    Topic topic = requireNonNull(server.broker().catalog().topic(topicNumber));
    var set = Map.of("retention.ms", Long.toString(realm.wallClockMs()));
    server.run(() -> server.broker().topics().configure(topic, set, List.of(), _ -> {}));
  }

  private void slipIn(Machine from, Machine to, Append.Builder append) {
    var message =
        PeerMessage.newBuilder()
            .setPartition(PartitionId.CATALOG.packed())
            .setLeg(scenario.route(PartitionId.CATALOG).getLeg().getNumber())
            .setAppend(append.setQuiet(true));
    realm.wires().slipIn(from, to, message.build());
  }

  private List<Hop> hopsOf(PartitionId partition) {
    return hops.stream().filter(hop -> hop.partition() == partition.packed()).toList();
  }

  private Hop firstHopInto(String cluster) {
    return hopsOf(PartitionId.CATALOG).stream()
        .filter(hop -> realm.machine(hop.to()).cluster().equals(cluster))
        .findFirst()
        .orElseThrow();
  }

  private void assertThatEachNodeGotTheChangeOnce() {
    List<Machine> followers = realm.allBut(List.of(scenario.leader(PartitionId.CATALOG)));
    assertThat(hopsOf(PartitionId.CATALOG))
        .extracting(Hop::to)
        .containsExactlyInAnyOrderElementsOf(followers.stream().map(Machine::id).toList());
    assertThatAllCopiesAreCurrent();
  }

  private void assertThatAllCopiesAreCurrent() {
    assertThat(realm.serving().stream().map(it -> it.broker().catalog().version()).distinct())
        .hasSize(1);
  }
}
