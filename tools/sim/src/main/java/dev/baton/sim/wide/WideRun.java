package dev.baton.sim.wide;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.sim.Scenario;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The steps of a wide run, in order. Each reports its figures, and all invariants are attached. */
final class WideRun {
  private static final int PARTITIONS_PER_TOPIC = 1_000;

  /** These take writes between the steps, and are read back at the end. The rest stay empty. */
  private static final int WRITTEN_PARTITIONS = 4;

  /** A controller keeps looking at nodes for this long after their start. */
  private static final long WARM_UP_MS = 15_500;

  /** Links that were in use have come to rest by then. */
  private static final long SETTLE_MS = 6_000;

  /** Long enough for a leader to hear that its relay has an entry, and to let go of it. */
  private static final long MID_CHANGE_MS = 100;

  private static final int IDLE_SECONDS = 5;
  private static final long LIMIT_MS = 60_000;
  private static final int TIMED_HANDOFFS = 200;
  private static final int TIMED_NODES = 5;

  /** Of the median node of the target, and of its control leader. */
  record Loads(Gauges.Load ordinary, Gauges.Load controller) {}

  private final Consumer<String> out;
  private final long startNanos = System.nanoTime();
  private final Scenario scenario;
  private final Realm realm;
  private final Gauges gauges = new Gauges();
  private final List<PartitionId> partitions = new ArrayList<>();
  private final long bootedMs;
  private int writes;

  WideRun(long seed, int oldNodes, int newNodes, Consumer<String> out) {
    this.out = out;
    scenario = Scenario.start(seed, Layout.wide(oldNodes, newNodes));
    realm = scenario.realm();
    realm.addWitness(gauges);
    bootedMs = realm.timeline().nowMs();
    say("start: %d and %d nodes serve after %d ms", oldNodes, newNodes, bootedMs);
  }

  /** Returns what the catalog's copies cost. */
  CopyTraffic create(int count) {
    long startMs = realm.timeline().nowMs();
    var traffic = new CopyTraffic(PartitionId.CATALOG);
    realm.addWitness(traffic);
    add(scenario.createTopic("written", WRITTEN_PARTITIONS).topic(), WRITTEN_PARTITIONS);
    long slowestMs = 0;
    while (partitions.size() < count) {
      int size = Math.min(PARTITIONS_PER_TOPIC, count - partitions.size());
      slowestMs = Math.max(slowestMs, createTopic(size));
    }
    demandHealth();
    awaitCatalog();
    realm.removeWitness(traffic);
    say(
        "create: %d partitions are open after %d ms, and the slowest topic took %d ms",
        count, realm.timeline().nowMs() - startMs, slowestMs);
    say("catalog: %s", traffic);
    write();
    return traffic;
  }

  /**
   * Cuts the power of the node that takes the catalog into the target, when a change has reached
   * that node but not its cluster. The node is then started again.
   */
  CopyTraffic loseRelay() {
    Machine relay = realm.machine(findRelay());
    Wires.Mend mend = realm.wires().cutOneWay(List.of(relay), realm.cluster(NEW));
    long startMs = realm.timeline().nowMs();
    change();
    scenario.runFor(MID_CHANGE_MS);
    relay.powerOff();
    mend.mend();
    var traffic = new CopyTraffic(PartitionId.CATALOG);
    realm.addWitness(traffic);
    change();
    awaitCatalog();
    realm.removeWitness(traffic);
    say(
        "relay lost: every node has the catalog after %d ms; %s",
        realm.timeline().nowMs() - startMs, traffic);
    relay.start();
    realm.demandAllServing(LIMIT_MS);
    demandHealth();
    return traffic;
  }

  Loads idle() {
    scenario.runFor(Math.max(SETTLE_MS, bootedMs + WARM_UP_MS - realm.timeline().nowMs()));
    startGauges();
    while (gauges.seconds() < IDLE_SECONDS) {
      runSecond();
    }
    gauges.expectThoseAwake();
    say("idle: %d s", gauges.seconds());
    return reportLoads();
  }

  Loads move(int handoffsPerSecond) {
    List<Long> spreadMs = timeSomeHandoffs();
    var request = new MoveRequest(OLD, NEW, List.of(), handoffsPerSecond, 0);
    long startMs = realm.timeline().nowMs();
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    say("move: started after %d ms", realm.timeline().nowMs() - startMs);
    var floors = new CopyTraffic(PartitionId.control(OLD));
    realm.addWitness(floors);
    startGauges();
    long limitSeconds =
        2L * partitions.size() / (handoffsPerSecond > 0 ? handoffsPerSecond : 400)
            + LIMIT_MS / 1000;
    var left = new ArrayDeque<>(partitions);
    left.add(PartitionId.CATALOG);
    Incarnation server = onlooker();
    while (!left.isEmpty()) {
      if (gauges.seconds() == limitSeconds) {
        throw new Violation("Progress (move)", left.getFirst() + " is not released");
      }
      runSecond();
      while (!left.isEmpty() && isReleased(route(server, left.getFirst()))) {
        left.removeFirst();
      }
    }
    say("move: all released after %d s", gauges.seconds());
    Loads loads = reportLoads();
    realm.removeWitness(floors);
    say("the source's control: %s", floors);
    say("route: from a leg's Open to every node, %s", summary(spreadMs));
    write();
    return loads;
  }

  /** With how many others the median node of the target shares the topics' partitions. */
  long medianPeers() {
    Incarnation server = onlooker();
    List<List<Integer>> legs =
        partitions.stream().map(it -> Routes.nodes(route(server, it).getLeg())).toList();
    List<Long> peers =
        ordinary(NEW).stream()
            .map(node -> legs.stream().filter(it -> it.contains(node)).flatMap(List::stream))
            .map(members -> members.distinct().count() - 1)
            .sorted()
            .toList();
    return peers.get(peers.size() / 2);
  }

  /** Returns the longest time for which some node had no live leader for some partition. */
  long failNodes() {
    scenario.runFor(SETTLE_MS);
    long killedMs = fail("a node killed", ordinary(NEW).get(1), Machine::kill);
    List<Integer> nodes = ordinary(NEW);
    long silentMs = fail("a node loses power", nodes.get(nodes.size() / 2), Machine::powerOff);
    long controlMs = fail("the control leader loses power", controller(NEW), Machine::powerOff);
    return Math.max(killedMs, Math.max(silentMs, controlMs));
  }

  /** Demands that all that was written is there, and that every node has every latest route. */
  void check() {
    for (PartitionId partition : partitions.subList(0, WRITTEN_PARTITIONS)) {
      if (scenario.readAll(partition, () -> process(scenario.leader(partition).id())).size()
          != writes) {
        throw new Violation("OneDenseOrder", partition + " does not have " + writes + " batches");
      }
    }
    Incarnation first = onlooker();
    List<Route> latest = partitions.stream().map(partition -> route(first, partition)).toList();
    for (Incarnation server : realm.serving()) {
      for (int i = 0; i < latest.size(); i++) {
        PartitionId partition = partitions.get(i);
        long version = latest.get(i).getVersion();
        if (route(server, partition).getVersion() < version) {
          scenario.runUntil(
              server + " has the route of " + partition,
              () -> route(server, partition).getVersion() >= version);
        }
      }
    }
    say("check: every node has every route, and no invariant broke");
  }

  /** Returns how long the answer took. */
  private long createTopic(int size) {
    long startMs = realm.timeline().nowMs();
    String name = "empty-" + partitions.size();
    Broker broker = onlooker().broker();
    ask("create a topic", done -> broker.topics().create(name, size, -1, Map.of(), done));
    add(requireNonNull(broker.catalog().topic(name)).getNumber(), size);
    return realm.timeline().nowMs() - startMs;
  }

  private void change() {
    Broker broker = onlooker().broker();
    Topic topic = requireNonNull(broker.catalog().topic("written"));
    var set = Map.of("retention.ms", Long.toString(realm.wallClockMs()));
    ask("change a topic", done -> broker.topics().configure(topic, set, List.of(), done));
  }

  private void ask(String what, Consumer<Consumer<Reply>> request) {
    List<Reply> replies = new ArrayList<>();
    onlooker().run(() -> request.accept(replies::add));
    scenario.runUntil(what, () -> !replies.isEmpty());
    if (!Replies.isOk(replies.getFirst())) {
      throw new Violation("Progress (" + what + ")", replies.getFirst().getReason());
    }
  }

  /** The first node of the target to learn of a change. */
  private int findRelay() {
    List<Integer> informed = new ArrayList<>();
    var witness =
        new Witness() {
          @Override
          public void applied(Member by, PartitionId partition, long index, Entry entry) {
            if (entry.hasCatalogChange() && realm.machine(by.getNode()).cluster().equals(NEW)) {
              informed.add(by.getNode());
            }
          }
        };
    realm.addWitness(witness);
    change();
    scenario.runFor(1_000);
    realm.removeWitness(witness);
    return informed.getFirst();
  }

  private void awaitCatalog() {
    long version = onlooker().broker().catalog().version();
    for (Incarnation server : realm.serving()) {
      if (server.broker().catalog().version() < version) {
        scenario.runUntil(
            server + " has the catalog", () -> server.broker().catalog().version() >= version);
      }
    }
  }

  private long fail(String what, int node, Consumer<Machine> fault) {
    Incarnation server = onlooker();
    var led = new ArrayList<>(partitions);
    led.add(PartitionId.control(NEW));
    led.removeIf(partition -> route(server, partition).getLeader() != node);
    long startMs = realm.timeline().nowMs();
    fault.accept(realm.machine(node));
    List<Long> tookMs = new ArrayList<>();
    Predicate<Route> ledByAnother = route -> route.getOpen() && route.getLeader() != node;
    led.forEach(partition -> Spread.time(realm, partition, ledByAnother, tookMs::add));
    scenario.runUntil("every node knows the new leaders", () -> tookMs.size() == led.size());
    write();
    demandHealth();
    say(
        "failover: %s; until every node knows a new leader, %s; repaired after %d ms",
        what, summary(tookMs), realm.timeline().nowMs() - startMs);
    return tookMs.stream().reduce(0L, Math::max);
  }

  private List<Long> timeSomeHandoffs() {
    Set<PartitionId> sample = new HashSet<>();
    for (int i = 0; i < partitions.size(); i += Math.ceilDiv(partitions.size(), TIMED_HANDOFFS)) {
      sample.add(partitions.get(i));
    }
    List<Long> tookMs = new ArrayList<>();
    Predicate<Route> moved = route -> route.getOpen() && route.getLeg().getCluster().equals(NEW);
    realm.addWitness(
        new Witness() {
          @Override
          public void applied(Member by, PartitionId partition, long index, Entry entry) {
            if (entry.hasOpen()
                && realm.machine(by.getNode()).cluster().equals(NEW)
                && sample.remove(partition)) {
              Spread.time(realm, partition, moved, tookMs::add);
            }
          }
        });
    return tookMs;
  }

  private void startGauges() {
    for (String cluster : List.of(OLD, NEW)) {
      gauges.time(process(controller(cluster)));
      ordinary(cluster).reversed().stream()
          .limit(TIMED_NODES)
          .forEach(node -> gauges.time(process(node)));
    }
    gauges.clear();
  }

  private Loads reportLoads() {
    out.accept(Gauges.HEADING);
    for (String cluster : List.of(OLD, NEW)) {
      out.accept(gauges.median(ordinary(cluster)).row(cluster + ", median node"));
      out.accept(gauges.median(List.of(controller(cluster))).row(cluster + ", control leader"));
    }
    return new Loads(gauges.median(ordinary(NEW)), gauges.median(List.of(controller(NEW))));
  }

  private void runSecond() {
    scenario.runFor(1_000);
    gauges.secondPassed();
  }

  private void write() {
    partitions.subList(0, WRITTEN_PARTITIONS).forEach(partition -> scenario.write(partition, 1));
    writes++;
  }

  private void demandHealth() {
    realm.demand(
        "every partition is whole",
        LIMIT_MS,
        () -> {
          // A controller watches every node, so its view is not behind.
          RealmStatus status = process(controller(OLD)).status();
          if (status.moving() > 0) {
            return status.moving() + " partitions are moving";
          }
          return status.problems().isEmpty() ? null : status.problems().getFirst();
        });
  }

  private void add(int topic, int size) {
    IntStream.range(0, size).forEach(index -> partitions.add(new PartitionId(topic, index)));
  }

  private static boolean isReleased(Route route) {
    return route.getLeg().getCluster().equals(NEW) && route.getFormerCount() == 0;
  }

  private int controller(String cluster) {
    return scenario.route(PartitionId.control(cluster)).getLeader();
  }

  private List<Integer> ordinary(String cluster) {
    int controller = controller(cluster);
    return realm.serving().stream()
        .filter(server -> server.machine().cluster().equals(cluster) && server.id() != controller)
        .map(Incarnation::id)
        .toList();
  }

  /** A node that never fails. */
  private Incarnation onlooker() {
    return process(realm.cluster(OLD).getLast().id());
  }

  private Incarnation process(int node) {
    return requireNonNull(realm.machine(node).process());
  }

  private static Route route(Incarnation server, PartitionId partition) {
    return requireNonNull(server.broker().route(partition));
  }

  private static String summary(List<Long> timesMs) {
    if (timesMs.isEmpty()) {
      return "no partitions";
    }
    Collections.sort(timesMs);
    return "median %d ms and worst %d ms of %d partitions"
        .formatted(timesMs.get(timesMs.size() / 2), timesMs.getLast(), timesMs.size());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void say(String format, Object... figures) {
    long realSeconds = (System.nanoTime() - startNanos) / 1_000_000_000;
    out.accept(String.format(Locale.ROOT, format, figures) + "  [" + realSeconds + " s real]");
  }
}
