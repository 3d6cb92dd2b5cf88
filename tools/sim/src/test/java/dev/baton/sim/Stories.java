package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Sender;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.Errands;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The stage and common steps of named histories. Every invariant is checked throughout each. */
abstract class Stories {
  /** The two ways in which a partition gets another leader. */
  enum Change {
    FAILOVER,
    HANDOFF
  }

  Scenario scenario;
  Realm realm;
  Wires wires;
  Errands errands;
  PartitionId partition;

  void start(int oldNodes, int newNodes) {
    start(oldNodes, newNodes, 1);
  }

  void start(int oldNodes, int newNodes, int partitions) {
    start(Layout.of(oldNodes, newNodes), partitions);
  }

  void start(Layout layout, int partitions) {
    start(layout, partitions, _ -> {});
  }

  void start(Layout layout, int partitions, Consumer<Realm> beforeBoot) {
    scenario = Scenario.start(Long.getLong("baton.story.seed", 1), layout, beforeBoot);
    realm = scenario.realm();
    wires = realm.wires();
    errands = new Errands(scenario.clients());
    partition = scenario.createTopic("orders", partitions);
  }

  /** Changes a config of our topic, and lets every node hear of it. */
  void configure(String key, long value) {
    Incarnation server = leader().process();
    Topic topic = server.broker().catalog().topic(partition.topic());
    var config = Map.of(key, Long.toString(value));
    server.run(() -> server.broker().topics().configure(topic, config, List.of(), _ -> {}));
    scenario.runFor(2_000);
  }

  /** Asks for these members, the leader first, for some partitions of our topic. */
  void reassign(IntStream indexes, List<Integer> nodes) {
    Map<Integer, List<Integer>> asked = indexes.boxed().collect(toMap(it -> it, _ -> nodes));
    var replies = new ArrayList<Reply>();
    Incarnation server = leader().process();
    Topic topic = server.broker().catalog().topic(partition.topic());
    server.run(
        () ->
            server
                .broker()
                .reassignments(Sender.SELF)
                .reassign(topic, asked, it -> replies.addAll(it.values())));
    scenario.runUntil("an answer", () -> !replies.isEmpty());
    assertThat(replies).allMatch(Replies::isOk);
  }

  Route route() {
    return scenario.route(partition);
  }

  Machine leader() {
    return scenario.leader(partition);
  }

  Machine follower(int rank) {
    return scenario.followers(partition).get(rank);
  }

  List<Machine> members() {
    return Routes.nodes(route().getLeg()).stream().map(realm::machine).toList();
  }

  boolean isOn(String cluster) {
    return route().getLeg().getCluster().equals(cluster);
  }

  /** Returns as soon as the next leader takes writes. */
  void changeLeader(Change change) {
    if (change == Change.HANDOFF) {
      scenario.startMove(OLD, NEW);
      awaitOpenOn(NEW);
    } else {
      depose(Machine::kill);
    }
  }

  /** Does something to the leader, waits for its successor, and gives the old one. */
  Machine depose(Consumer<Machine> fault) {
    Machine deposed = leader();
    fault.accept(deposed);
    scenario.runUntil("another leads", () -> !leader().equals(deposed) && route().getOpen());
    scenario.runFor(50);
    return deposed;
  }

  void awaitOpenOn(String cluster) {
    scenario.runUntil("a leg opens on " + cluster, () -> isOn(cluster) && route().getOpen());
  }

  /** Moves the topic while a follower is down, and gives that one, which still has its copy. */
  Machine missTheMove() {
    scenario.runFor(1_000);
    Machine stale = follower(0);
    stale.kill();
    var request =
        new MoveRequest(
            Layout.OLD,
            Layout.NEW,
            List.of("orders"),
            List.of(),
            0,
            0,
            0,
            false,
            false,
            List.of(Operator.Risk.values()));
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    awaitOpenOn(Layout.NEW);
    awaitRelease();
    scenario.runFor(2_000);
    return stale;
  }

  /** Its own cluster's nodes would soon teach it. */
  void keepCatalogFrom(Machine pupil) {
    wires.alter(
        (from, _, it) ->
            from == pupil.id()
                && it.hasFactsRequest()
                && it.getPartition() == PartitionId.CATALOG.packed(),
        it -> it.toBuilder().clearKind().build());
  }

  void awaitRelease() {
    scenario.runUntil("the release", () -> route().getOpen() && !route().getUnreleased());
  }

  /** For a handoff, the rest of the story plays on a target that is still draining the source. */
  void drainIf(Change change) {
    if (change == Change.HANDOFF) {
      drop(PeerMessage::hasHistoryHeld);
      changeLeader(change);
    }
  }

  void retireTheOldCluster() {
    var admin = new MoveAdmin(scenario.clients());
    scenario.<Reply>insist("retire", (via, next) -> admin.retire(via, OLD, next), Replies::isOk);
    assertThat(realm.cluster(OLD)).isEmpty();
  }

  Wires.Mend isolate(Machine machine) {
    return wires.cut(List.of(machine), realm.allBut(List.of(machine)));
  }

  /** Loses the matching messages of our partition and its lanes. */
  Wires.Mend drop(Predicate<PeerMessage> kind) {
    return wires.drop((_, _, message) -> isOurs(message) && kind.test(message));
  }

  /** Tells whether such a message of our partition has been sent since this call. */
  BooleanSupplier sent(Predicate<PeerMessage> kind) {
    var seen = new AtomicBoolean();
    realm.addWitness(
        new Witness() {
          @Override
          public void sent(Envelope envelope) {
            if (Wires.messagesIn(envelope).stream().anyMatch(it -> isOurs(it) && kind.test(it))) {
              seen.set(true);
            }
          }
        });
    return seen::get;
  }

  boolean isOurs(PeerMessage message) {
    return PartitionId.unpack(message.getPartition()).owner().equals(partition);
  }

  static Predicate<PeerMessage> appending(Predicate<Entry> kind) {
    return message -> message.getAppend().getEntriesList().stream().anyMatch(kind);
  }

  long count(Event event) {
    return realm.trace().counts().getOrDefault(event.name(), 0L);
  }

  Reply callLeader(Request request) {
    var replies = new ArrayList<Reply>();
    var server = leader().process();
    server.run(() -> server.broker().call(partition, request, replies::add));
    scenario.runUntil("the request is answered", () -> !replies.isEmpty());
    return replies.getFirst();
  }

  Optional<Reply> bounds(Machine through) {
    return scenario.ask(through.process(), (via, next) -> errands.barrier(via, partition, next));
  }

  List<Batch> readFrom(Machine member) {
    return scenario.readAll(partition, member::process);
  }

  void shrinkTarget(long heapBytes) {
    realm.limitHeap(heapBytes);
    for (Machine machine : realm.cluster(NEW)) {
      machine.kill();
      machine.start();
      scenario.runFor(5_000);
    }
  }

  void limitRetention(TopicSetting setting, long limit) {
    Topic topic = leader().process().broker().catalog().topic(partition.topic());
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist(
        "configure",
        (via, next) -> admin.limitRetention(via, topic, setting, limit, next),
        Replies::isOk);
  }
}
