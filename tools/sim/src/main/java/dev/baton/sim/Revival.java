package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Losses;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Reply;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.NodeAdmin;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run in which nodes that have left the realm start again on old snapshots. They run by
 * themselves for a while, and then meet the nodes that went on. Those must keep every record that
 * they acknowledged, under the checks of their logs, and the revived ones must stop.
 */
final class Revival {
  /** How the nodes leave. */
  enum Parting {
    RETIRED,
    /** Everything has moved away, and the cluster is just switched off. */
    RELEASED,
    ABANDONED,
    /** They are the members of control and of a partition, in a cluster that has three more. */
    DECOMMISSIONED
  }

  /** What else happens before the two sides meet. */
  enum Twist {
    /** The revived side takes many writes, which put its indexes ahead. */
    BUSY,
    REVIVED_RESTART,
    /** The others lose power, and with it all that they have not written down. */
    OTHERS_RESTART,
    /** One of the others comes back with an empty disk, and hears both sides. */
    BLANK_NODE
  }

  private record Place(PartitionId partition, long offset) {}

  private static final int NODES_THAT_STAY = 3;

  private final Scenario scenario;
  private final Realm realm;
  private final Dice dice;
  private final UncheckedClients clients;
  private final List<PartitionId> partitions;
  private final Map<Machine, MemoryDisk> snapshots = new LinkedHashMap<>();
  private final Map<Place, ByteString> acknowledged = new LinkedHashMap<>();
  private List<Machine> revived = List.of();
  private List<Machine> others = List.of();

  Revival(Scenario scenario, Dice dice) {
    this.scenario = scenario;
    this.dice = dice;
    realm = scenario.realm();
    clients = new UncheckedClients(scenario, dice);
    partitions = scenario.clients().partitions();
    realm.keepRemovedNodes();
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
  }

  void play() {
    var twists = EnumSet.noneOf(Twist.class);
    Stream.of(Twist.values()).filter(_ -> dice.chance(0.4)).forEach(twists::add);
    List<Parting> partings =
        Stream.of(Parting.values())
            .filter(it -> it != Parting.DECOMMISSIONED || canDecommission())
            .toList();
    play(dice.pick(partings), twists);
  }

  void play(Parting parting, Set<Twist> twists) {
    realm.trace().count("run: revived after being " + parting);
    write(realm.machines(), 3, (_, _, _) -> {});
    takeSnapshots(parting == Parting.DECOMMISSIONED ? keepers() : realm.cluster(OLD));
    part(parting);
    reviveAndMeet(twists);
  }

  void takeSnapshots(List<Machine> machines) {
    revived = machines;
    others = realm.allBut(machines);
    machines.forEach(machine -> snapshots.put(machine, machine.drive().backup()));
  }

  void reviveAndMeet(Set<Twist> twists) {
    revived.forEach(Machine::powerOff);
    write(others, 10, this::acknowledge);
    scenario.runFor(1_000);
    checkOnlyTheOthers();
    realm.wires().cut(revived, others);
    snapshots.forEach(Machine::restore);
    revived.forEach(Machine::start);
    if (twists.contains(Twist.OTHERS_RESTART)) {
      others.forEach(Machine::powerOff);
    }
    scenario.runFor(dice.between(4_000, 10_000));
    if (twists.contains(Twist.BUSY)) {
      write(revived, 60, (_, _, _) -> {});
    }
    if (twists.contains(Twist.REVIVED_RESTART)) {
      dice.pick(revived).kill();
      revived.forEach(Machine::start);
      scenario.runFor(dice.between(1_000, 4_000));
    }
    if (twists.contains(Twist.BLANK_NODE) && others.size() >= NODES_THAT_STAY) {
      dice.pick(others).wipe();
    }
    realm.heal();
    scenario.runFor(dice.between(8_000, 12_000));
    demandThatOnlyTheOthersServe();
    write(others, 1, this::acknowledge);
    demandThatAllIsKept();
  }

  void part(Parting parting) {
    switch (parting) {
      case RELEASED -> moveEverything();
      case RETIRED -> {
        moveEverything();
        var admin = new MoveAdmin(scenario.clients());
        scenario.<Reply>insist(
            "retire", (via, next) -> admin.retire(via, OLD, next), Replies::isOk);
      }
      case ABANDONED -> {
        revived.forEach(Machine::powerOff);
        realm.demand("abandoning ends", 2 * Scenario.STEP_LIMIT_MS, this::abandon);
      }
      case DECOMMISSIONED -> {
        var admin = new NodeAdmin(scenario.clients());
        NodeAdmin.Command command = (core, done) -> core.decommission(idsOfRevived(), done);
        scenario.<Reply>insist(
            "decommission",
            (via, next) -> admin.order(via, "decommission", command, next),
            Replies::isOk);
      }
    }
  }

  private void moveEverything() {
    scenario.startMove(OLD, NEW);
    new Recovery(scenario).demandThatTheMoveEnds();
  }

  private @Nullable Object abandon() {
    Incarnation via = requireNonNull(dice.pick(others).process());
    var answers = new ArrayList<>();
    var request = scenario.abandonment(OLD, true);
    via.run(() -> via.operator().abandon(request, answers::add, answers::add));
    scenario.runUntil("a round ends", () -> !answers.isEmpty());
    return answers.getFirst() instanceof Losses it && it.abandoned() ? null : answers.getFirst();
  }

  private boolean canDecommission() {
    return keepers().size() + NODES_THAT_STAY <= realm.cluster(OLD).size();
  }

  private List<Machine> keepers() {
    return Stream.of(PartitionId.control(OLD), partitions.getFirst())
        .flatMap(partition -> Routes.nodes(scenario.route(partition).getLeg()).stream())
        .distinct()
        .map(realm::machine)
        .toList();
  }

  private List<Integer> idsOfRevived() {
    return revived.stream().map(Machine::id).toList();
  }

  /** The revived nodes lead terms again and fill indexes again, as they must. */
  private void checkOnlyTheOthers() {
    for (Witness check : scenario.checks().witnesses()) {
      realm.removeWitness(check);
      if (!scenario.checks().witnessesOfRecords().contains(check)) {
        realm.addWitness(new Excusing(idsOfRevived(), check));
      }
    }
  }

  private void write(List<Machine> side, int rounds, UncheckedClients.Receipts receipts) {
    for (int round = 0; round < rounds; round++) {
      for (PartitionId partition : partitions) {
        Incarnation via = dice.pick(side).process();
        if (via != null) {
          via.run(() -> clients.write(via, partition, receipts, _ -> {}));
        }
      }
      scenario.runFor(dice.between(5, 50));
    }
    scenario.runFor(500);
  }

  private void acknowledge(PartitionId partition, long offset, ByteString payload) {
    if (acknowledged.put(new Place(partition, offset), payload) != null) {
      throw new Violation("RevivalChangesNothing", partition + " gave out " + offset + " twice");
    }
  }

  private void demandThatOnlyTheOthersServe() {
    realm.demand(
        "only the nodes that went on serve",
        Scenario.STEP_LIMIT_MS,
        () -> {
          List<Machine> serving = realm.serving().stream().map(Incarnation::machine).toList();
          return serving.equals(others) ? null : serving;
        });
  }

  private void demandThatAllIsKept() {
    var kept = new HashMap<Place, ByteString>();
    for (PartitionId partition : partitions) {
      clients.insistOnWrite(partition, this::acknowledge);
      for (Batch batch : clients.readAll(partition)) {
        kept.put(new Place(partition, batch.getBaseOffset()), batch.getPayload());
      }
    }
    acknowledged.forEach(
        (place, payload) -> {
          if (!payload.equals(kept.get(place))) {
            throw new Violation("RevivalChangesNothing", place + " was acknowledged, and is gone");
          }
        });
  }

  /** Shows a check of the logs only what the other nodes do. */
  private record Excusing(List<Integer> nodes, Witness check) implements Witness {
    @Override
    public void synced(int node, JournalRecord record) {
      check.synced(node, record);
    }

    @Override
    public void reopened(int node, RecordStore store, List<JournalRecord> journal) {
      check.reopened(node, store, journal);
    }

    @Override
    public void applied(Member by, PartitionId partition, long index, Entry entry) {
      if (!nodes.contains(by.getNode())) {
        check.applied(by, partition, index, entry);
      }
    }

    @Override
    public void leading(Member leader, PartitionId partition, long leg, long term) {
      if (!nodes.contains(leader.getNode())) {
        check.leading(leader, partition, leg, term);
      }
    }

    @Override
    public void on(Member at, Observer.Event event, PartitionId partition) {
      if (!nodes.contains(at.getNode())) {
        check.on(at, event, partition);
      }
    }
  }
}
