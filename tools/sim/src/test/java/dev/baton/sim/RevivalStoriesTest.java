package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Inspection;
import dev.baton.core.api.Losses;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.sim.Revival.Parting;
import dev.baton.sim.Revival.Twist;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes that have left start again on old snapshots, and later meet those that went on. */
class RevivalStoriesTest extends Stories {
  private static final Set<Twist> AHEAD = EnumSet.of(Twist.BUSY, Twist.REVIVED_RESTART);

  @ParameterizedTest
  @EnumSource
  void theyChangeNothingAndStop(Parting parting) {
    start(layoutFor(parting), 3);

    revival().play(parting, AHEAD);
  }

  @ParameterizedTest
  @EnumSource
  void evenIfTheOthersHaveRestartedAndOneIsBlank(Parting parting) {
    start(layoutFor(parting), 3);

    revival().play(parting, EnumSet.allOf(Twist.class));
  }

  /**
   * The retirement is the catalog's last entry before the others lose power. The revived catalog
   * has no leader, so it does not fork, and nothing else speaks against the source.
   */
  @Test
  void aNodeThatStartsAloneStillKnowsThatTheyAreRetired() {
    start(3, 3);
    List<Machine> source = realm.cluster(OLD);
    List<Machine> target = realm.cluster(NEW);
    Map<Machine, MemoryDisk> snapshots = new LinkedHashMap<>();
    source.forEach(it -> snapshots.put(it, it.drive().backup()));
    revival().part(Parting.RETIRED);
    scenario.write(partition, 3);
    long end = leader().process().broker().endOffset(partition);
    scenario.runFor(1_000);
    long versionAtRetirement = leader().process().broker().catalog().version();
    scenario.checks().witnesses().forEach(realm::removeWitness);
    realm.machines().forEach(Machine::powerOff);
    wires.drop(
        (from, _, it) ->
            source.contains(realm.machine(from))
                && it.hasVoteRequest()
                && it.getPartition() == PartitionId.CATALOG.packed());
    scenario.runFor(1_000);
    snapshots.forEach(Machine::restore);
    for (int renewals = 0; renewals < 3; renewals++) {
      source.forEach(Machine::powerOff);
      source.forEach(Machine::start);
      scenario.runFor(8_000);
    }

    Machine first = target.getFirst();
    first.start();
    scenario.runFor(3_000);
    assertThat(first.process().broker().catalog().version()).isEqualTo(versionAtRetirement);
    target.forEach(Machine::start);
    scenario.runFor(10_000);

    assertThat(first.process().broker().route(partition).getLeg().getCluster()).isEqualTo(NEW);
    assertThat(bounds(first)).get().matches(it -> Replies.isOk(it) && it.getOffset() == end);
  }

  /** Their snapshots are from before that level, so their logs have no timelines. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "RELEASED")
  void norDoThoseThatHaveDepartedBelowLevel6(Parting parting) {
    start(layoutFor(parting), 3, booting -> booting.foundAt(FeatureLevel.CLUSTER_LEASES));

    revival().play(parting, AHEAD);
  }

  /** The catalog stays on the source, which has released nothing since its snapshots. */
  @Test
  void norDoesASourceFromJustBeforeTheSeal() {
    start(3, 3);
    Revival revival = revival();
    var lap = drop(PeerMessage::hasAppend);
    drop(PeerMessage::hasHistoryHeld);
    var request = new MoveRequest(OLD, NEW, List.of("orders"), 0, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    scenario.runFor(3_000);
    revival.takeSnapshots(realm.cluster(OLD));
    lap.mend();
    awaitOpenOn(NEW);
    scenario.runFor(2_000);

    revival.reviveAndMeet(AHEAD);
  }

  @Test
  void statusSaysSoOnBothSides() {
    start(3, 3);

    revival().play(Parting.RELEASED, AHEAD);

    assertThat(causesAt(realm.cluster(NEW).getFirst()))
        .anyMatch(it -> it.startsWith("it is superseded: it went back to snapshots"));
    assertThat(realm.cluster(OLD))
        .allSatisfy(
            it -> assertThat(causesAt(it).getFirst()).contains("superseded, and takes no writes"));
  }

  /** A lone disk stops nobody, but it is proof. */
  @Test
  void verifyCallsNothingIntactWhileANodeShowsThatTheRealmWentBack() {
    start(3, 3);
    Map<Machine, MemoryDisk> snapshots = new LinkedHashMap<>();
    realm.cluster(OLD).forEach(it -> snapshots.put(it, it.drive().backup()));
    scenario.write(partition, 3);
    scenario.startMove(OLD, NEW);
    new Recovery(scenario).demandThatTheMoveEnds();
    scenario.runFor(1_000);
    scenario.checks().witnesses().forEach(realm::removeWitness);
    realm.machines().forEach(Machine::powerOff);
    snapshots.forEach(Machine::restore);
    realm.cluster(OLD).forEach(Machine::start);
    scenario.runFor(10_000);
    assertThat(scenario.inspect(Inspection.Depth.ALL)).isPresent();

    realm.cluster(NEW).getFirst().start();
    scenario.runFor(3_000);

    assertThat(scenario.inspect(Inspection.Depth.ALL)).isEmpty();
    assertThat(realm.serving()).map(Incarnation::machine).isEqualTo(realm.cluster(OLD));
    assertThat(causesAt(realm.machine(1)).getFirst()).startsWith("node 1 went back to snapshots");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonListsWhatNodesThatMayHaveGoneBackCannotKnow(boolean wentBack) {
    start(3, 3);
    if (wentBack) {
      Map<Machine, MemoryDisk> snapshots = new LinkedHashMap<>();
      realm.cluster(OLD).forEach(it -> snapshots.put(it, it.drive().backup()));
      scenario.startMove(OLD, NEW);
      new Recovery(scenario).demandThatTheMoveEnds();
      scenario.write(partition, 3);
      scenario.checks().witnesses().forEach(realm::removeWitness);
      realm.machines().forEach(Machine::powerOff);
      snapshots.forEach(Machine::restore);
      realm.cluster(OLD).forEach(Machine::start);
    } else {
      realm.cluster(NEW).forEach(Machine::powerOff);
    }
    scenario.runFor(12_000);

    var lists = new ArrayList<Losses>();
    Incarnation server = realm.machine(1).process();
    server.run(
        () -> server.operator().abandon(scenario.abandonment(NEW, false), lists::add, _ -> {}));
    scenario.runUntil("it answers", () -> !lists.isEmpty());

    assertThat(lists.getFirst().partitions())
        .extracting(Losses.Loss::partition)
        .isEqualTo(wentBack ? List.of(Losses.UNKNOWN_PARTITIONS) : List.of());
  }

  @Test
  @ExpectedToFail("Below that level no log notes its restarts, and the catalog has nothing to say")
  void norDoesASourceThatIsNotRetiredBelowLevel6() {
    start(Layout.of(3, 3), 3, booting -> booting.foundAt(FeatureLevel.CLUSTER_LEASES));

    revival().play(Parting.RELEASED, AHEAD);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 20", "3, 0, 70", "0, 20, 1"})
  void aSourceOnSnapshotsIsFoundOutAmidManyRestarts(
      int beforeSnapshots, int lost, int onSnapshots) {
    start(3, 3);
    List<Machine> source = realm.cluster(OLD);
    restartTogether(source, beforeSnapshots, 5_000);
    Map<Machine, MemoryDisk> snapshots = new LinkedHashMap<>();
    source.forEach(it -> snapshots.put(it, it.drive().backup()));
    scenario.createTopic("later", 1);
    restartTogether(source, lost, 5_000);
    scenario.runFor(2_000);
    scenario.checks().witnesses().forEach(realm::removeWitness);
    realm.cluster(NEW).forEach(Machine::kill);
    snapshots.forEach(Machine::restore);
    restartTogether(source, onSnapshots, beforeSnapshots == 0 ? 5_000 : 8_000);

    realm.cluster(NEW).forEach(Machine::start);
    scenario.runFor(10_000);

    assertThat(realm.serving()).map(Incarnation::machine).isEqualTo(realm.cluster(NEW));
  }

  private void restartTogether(List<Machine> machines, int times, long everyMs) {
    for (int i = 0; i < times; i++) {
      machines.forEach(Machine::kill);
      machines.forEach(Machine::start);
      scenario.runFor(everyMs);
    }
  }

  @Test
  void aMemberKeepsItsReplicaWhateverARouteSays() {
    start(3, 3);
    scenario.write(partition, 3);
    long end = leader().process().broker().endOffset(partition);
    Machine member = follower(0);
    Route.Builder hearsay = route().toBuilder().setVersion(1_000);
    hearsay.getLegBuilder().setNumber(9).setCluster(NEW).clearMembers();
    realm.cluster(NEW).forEach(it -> hearsay.getLegBuilder().addMembers(it.process().member()));

    for (boolean deleted : List.of(false, true)) {
      hearsay.setDeleted(deleted).setVersion(hearsay.getVersion() + 1);
      var message = PeerMessage.newBuilder().setRoute(hearsay).build();
      wires.slipIn(realm.cluster(NEW).getFirst(), member, message);
      scenario.runFor(3_000);
    }

    assertThat(member.process().broker().route(partition).getDeleted()).isTrue();
    assertThat(count(Event.REPLICA_DROPPED)).isZero();
    assertThat(member.process().store().firstMissing(partition, 0)).isEqualTo(end);
  }

  private Revival revival() {
    return new Revival(scenario, new Dice(1));
  }

  private static Layout layoutFor(Parting parting) {
    return parting == Parting.DECOMMISSIONED ? Layout.of(11, 0) : Layout.of(3, 3);
  }

  private static List<String> causesAt(Machine machine) {
    return machine.process().status().problems().stream().map(RealmStatus.Problem::cause).toList();
  }
}
