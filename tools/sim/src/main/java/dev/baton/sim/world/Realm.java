package dev.baton.sim.world;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;

import dev.baton.core.api.Operator;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.service.ProducerLimits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Two clusters of simulated machines, the wires between them, and the time that they share. */
public final class Realm {
  private static final int FIRST_OLD_NODE = 1;
  private static final long EPOCH_MS = 1_800_000_000_000L;
  private static final int MAX_SEEDS = 3;
  private static final long POLL_MS = 100;
  private static final long BOOT_LIMIT_MS = 20_000;

  /** Long enough for all nodes to meet, as a cluster starts on those that are connected. */
  private static final long MEETING_MS = 600;

  private final Layout layout;
  private final Dice dice;
  private final Timeline timeline;
  private final Trace trace;
  private final Wires wires;
  private final Script script;
  private final Map<String, Machine> byAddress = new LinkedHashMap<>();
  private final List<Witness> witnesses = new ArrayList<>();
  private final Set<String> askedToRetire = new HashSet<>();
  private final Set<String> retired = new HashSet<>();
  private boolean keepsRemovedNodes;
  private boolean speaksKafka;
  private @Nullable Hardware hardware;
  private int creditDivisor = 1;
  private ProducerLimits producerLimits = ProducerLimits.of(new MemoryPlan(1 << 30));
  private long heapBytes = 1 << 30;
  private Consumer<Machine> preparation = _ -> {};
  private BiConsumer<Operator, Consumer<Reply>> init = Operator::init;
  private int firstLevel = FeatureLevel.LATEST;
  private OptionalInt stripes = OptionalInt.empty();
  private double watchedShareOfForks;

  public Realm(Layout layout, Dice dice, Trace.@Nullable Log log) {
    this.layout = layout;
    this.dice = dice;
    timeline = new Timeline(layout.oldNodes() + layout.newNodes());
    trace = new Trace(timeline, log);
    script = new Script(timeline);
    wires = new Wires(timeline, trace, dice.fork(), layout);
  }

  public Layout layout() {
    return layout;
  }

  /** What a node sizes the room for groups by. */
  public long heapBytes() {
    return heapBytes;
  }

  /** For the nodes that start from now on. */
  public void limitHeap(long bytes) {
    heapBytes = bytes;
  }

  /** For the nodes that start from now on, which otherwise each draw a number. */
  public void setStripes(int count) {
    stripes = OptionalInt.of(count);
  }

  /**
   * Has {@link SharedWrites} check a share of all forks. Each takes as long as a thousand others.
   */
  public void watchForks(double share) {
    watchedShareOfForks = share;
  }

  OptionalInt stripes() {
    return stripes;
  }

  double watchedShareOfForks() {
    return watchedShareOfForks;
  }

  int creditDivisor() {
    return creditDivisor;
  }

  /** Makes windows of credit so many times smaller, on the nodes that start from now on. */
  public void shrinkCredit(int times) {
    creditDivisor = times;
  }

  public ProducerLimits producerLimits() {
    return producerLimits;
  }

  /** For the nodes that start from now on. */
  public void limitProducers(ProducerLimits limits) {
    producerLimits = limits;
  }

  /** Before the boot: the command that starts a cluster, as one that adopts Kafka has another. */
  public void initBy(BiConsumer<Operator, Consumer<Reply>> command) {
    init = command;
  }

  /** Before the boot: the nodes are of a build that supports no higher feature level. */
  public void foundAt(int featureLevel) {
    firstLevel = featureLevel;
  }

  /**
   * Before the boot: the nodes open their Kafka ports, and their cleaners expect Kafka's batches.
   */
  public void speakKafka() {
    speaksKafka = true;
  }

  /** Before the boot. */
  public void runOn(Hardware hardware) {
    this.hardware = hardware;
  }

  @Nullable Hardware hardware() {
    return hardware;
  }

  boolean speaksKafka() {
    return speaksKafka;
  }

  public Timeline timeline() {
    return timeline;
  }

  /** The true time, which clients know. A machine's wall clock may be off. */
  public long wallClockMs() {
    return EPOCH_MS + timeline.nowMs();
  }

  public Trace trace() {
    return trace;
  }

  public Script script() {
    return script;
  }

  public Wires wires() {
    return wires;
  }

  public void addWitness(Witness witness) {
    witnesses.add(witness);
  }

  public void removeWitness(Witness witness) {
    witnesses.remove(witness);
  }

  /** Brings up both clusters as an operator would, and waits until every node serves. */
  public void boot() {
    trace.headline(layout.toString());
    List<String> oldSeeds = seeds(FIRST_OLD_NODE, layout.oldNodes());
    bootCluster(OLD, layout.oldStore(), FIRST_OLD_NODE, layout.oldNodes(), List.of());
    if (layout.newNodes() > 0) {
      bootCluster(NEW, layout.newStore(), layout.firstNewNode(), layout.newNodes(), oldSeeds);
    }
  }

  /** Has {@link #boot} do this to each machine before its first start. */
  public void prepareMachines(Consumer<Machine> preparation) {
    this.preparation = preparation;
  }

  /** All machines that have not been destroyed, running or not. */
  public List<Machine> machines() {
    return List.copyOf(byAddress.values());
  }

  public List<Machine> cluster(String name) {
    return byAddress.values().stream().filter(machine -> machine.cluster().equals(name)).toList();
  }

  public List<Machine> allBut(List<Machine> some) {
    return byAddress.values().stream().filter(machine -> !some.contains(machine)).toList();
  }

  public Machine machine(int id) {
    return Objects.requireNonNull(byAddress.get(address(id)), "no such machine");
  }

  /** The machine with a name such as "n3", unless it has been destroyed. */
  public Optional<Machine> named(String name) {
    return machines().stream().filter(machine -> machine.toString().equals(name)).findAny();
  }

  /** The processes that accept clients. Some may be paused or cut off, which no client can tell. */
  public List<Incarnation> serving() {
    List<Incarnation> serving = new ArrayList<>();
    for (Machine machine : byAddress.values()) {
      Incarnation process = machine.process();
      if (process != null && process.isServing()) {
        serving.add(process);
      }
    }
    return serving;
  }

  /** Ends every fault, and starts every machine that is off. */
  public void heal() {
    trace.headline("heal");
    wires.heal();
    for (Machine machine : machines()) {
      machine.drive().heal();
      machine.feed();
      machine.resume();
      machine.start();
    }
  }

  /** Some node has said that a cluster may be switched off for good, so it is, disks and all. */
  public void retired(String cluster) {
    if (retired.add(cluster) && !keepsRemovedNodes) {
      timeline.afterMicros(0, () -> destroy(cluster));
    }
  }

  public boolean isRetired(String cluster) {
    return retired.contains(cluster);
  }

  /**
   * Leaves decommissioned and retired nodes running, as an operator does who wants them as
   * signposts.
   */
  public void keepRemovedNodes() {
    keepsRemovedNodes = true;
  }

  /** Some node has said that this one may be switched off for good, so it is, disk and all. */
  public void removed(int node) {
    if (keepsRemovedNodes) {
      return;
    }
    timeline.afterMicros(
        0,
        () -> {
          Machine machine = byAddress.remove(address(node));
          if (machine != null) {
            trace.headline("destroy the decommissioned " + machine);
            trace.count("run: node decommissioned");
            machine.destroy();
          }
        });
  }

  /**
   * Runs until nothing is in the way of a goal, and fails if that takes too long.
   *
   * @param obstacle says what is still missing, or gives null
   */
  public void demand(String goal, long limitMs, Supplier<@Nullable Object> obstacle) {
    long deadlineMs = timeline.nowMs() + limitMs;
    for (Object left = obstacle.get(); left != null; left = obstacle.get()) {
      if (timeline.nowMs() >= deadlineMs) {
        throw new Violation("Progress (" + goal + ")", "after " + limitMs + " ms: " + left);
      }
      timeline.runFor(POLL_MS);
    }
  }

  public void demandAllServing(long limitMs) {
    demand(
        "every node serves",
        limitMs,
        () -> {
          List<Machine> idle = allBut(serving().stream().map(Incarnation::machine).toList());
          return idle.isEmpty() ? null : idle;
        });
  }

  @Nullable Machine at(String address) {
    Machine original = byAddress.get(address);
    return original != null
        ? original
        : machines().stream().filter(it -> it.listensAt(address)).findAny().orElse(null);
  }

  void askedToRetire(String cluster) {
    askedToRetire.add(cluster);
  }

  /** Whether the catalog's log holds such a request: the one excuse for a node that won't start. */
  boolean wasAskedToRetire(String cluster) {
    return askedToRetire.contains(cluster);
  }

  List<Witness> witnesses() {
    return witnesses;
  }

  private void destroy(String cluster) {
    trace.headline("destroy the retired cluster " + cluster);
    for (Machine machine : cluster(cluster)) {
      machine.destroy();
      byAddress.remove(address(machine.id()));
    }
  }

  private void bootCluster(String name, String store, int firstId, int size, List<String> link) {
    for (int id = firstId; id < firstId + size; id++) {
      NodeInfo info =
          NodeInfo.newBuilder()
              .setId(id)
              .setCluster(name)
              .setStore(store)
              .setMaxFeatureLevel(firstLevel)
              .setZone("zone" + id % layout.zones())
              .setHost("n" + id)
              .setPeerAddress(address(id))
              .setKafkaAddress("n" + id + ":9092")
              .setAdminAddress("n" + id + ":9094")
              .build();
      byAddress.put(address(id), new Machine(this, dice.fork(), info, seeds(firstId, size), link));
    }
    cluster(name).forEach(preparation.andThen(Machine::start));
    timeline.runFor(MEETING_MS);
    Incarnation firstSeed = Objects.requireNonNull(machine(firstId).process());
    demand("init of " + name, BOOT_LIMIT_MS, () -> refusalOfInit(firstSeed));
    demandAllServing(BOOT_LIMIT_MS);
  }

  private @Nullable String refusalOfInit(Incarnation seed) {
    List<Reply> replies = new ArrayList<>();
    seed.run(() -> init.accept(seed.operator(), replies::add));
    if (!timeline.runUntil(() -> !replies.isEmpty(), BOOT_LIMIT_MS)) {
      return "no answer";
    }
    return Replies.isOk(replies.getFirst()) ? null : Trace.text(replies.getFirst());
  }

  private static List<String> seeds(int firstId, int size) {
    return IntStream.range(firstId, firstId + Math.min(size, MAX_SEEDS))
        .mapToObj(Realm::address)
        .toList();
  }

  private static String address(int id) {
    return "n" + id + ":9093";
  }
}
