package dev.baton.sim;

import dev.baton.core.api.Broker.Reading;
import dev.baton.core.api.Inspection;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator.AbandonRequest;
import dev.baton.core.api.Operator.RecoverRequest;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.sim.check.Checks;
import dev.baton.sim.client.Clients;
import dev.baton.sim.client.Connection;
import dev.baton.sim.client.Errands;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Trace;
import dev.baton.sim.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A realm with every check attached, and the verbs to script it. Each verb runs simulated time
 * until it is done, and fails if that takes too long. Faults are on {@link Machine} and {@link
 * Realm#wires}.
 */
public final class Scenario {
  /** How long any one step may take. Failover needs about one second, and repair a few. */
  static final long STEP_LIMIT_MS = 30_000;

  private static final long BEYOND_EVERY_DELAY_MS = Duration.ofDays(400).toMillis();
  private static final int READ_BYTES = 16 << 10;

  /** A request that is sent through some node, and always comes to an end. */
  public interface Errand<T> extends BiConsumer<Connection, Consumer<Optional<T>>> {}

  private final Realm realm;
  private final Checks checks;
  private final Clients clients;
  private final Errands errands;
  private final Dice dice;
  private final List<Integer> everyNode;

  Scenario(Layout layout, Dice dice, Trace.@Nullable Log log) {
    this.dice = dice;
    everyNode = layout.nodeIds();
    realm = new Realm(layout, dice.fork(), log);
    checks = new Checks(realm.timeline()::nowMs);
    checks.witnesses().forEach(realm::addWitness);
    if (layout.oldNodes() == 1 || layout.newNodes() == 1) {
      checks.clocks.tolerateNone();
    }
    clients = new Clients(realm, checks, dice.fork());
    errands = new Errands(clients);
  }

  /** A realm that is up and serving. With no new nodes it has one cluster. */
  public static Scenario start(long seed, int oldNodes, int newNodes) {
    return start(seed, Layout.of(oldNodes, newNodes));
  }

  public static Scenario start(long seed, Layout layout) {
    return start(seed, layout, _ -> {});
  }

  /** For a caller that boots the realm itself. */
  public static Scenario unbooted(long seed, Layout layout) {
    return new Scenario(layout, new Dice(seed), null);
  }

  static Scenario start(long seed, Layout layout, Consumer<Realm> beforeBoot) {
    Scenario scenario = unbooted(seed, layout);
    beforeBoot.accept(scenario.realm);
    scenario.realm.boot();
    return scenario;
  }

  public Realm realm() {
    return realm;
  }

  public Clients clients() {
    return clients;
  }

  public void runFor(long durationMs) {
    realm.timeline().runFor(durationMs);
  }

  /** Stops right after the event that makes the condition true. */
  public void runUntil(String goal, BooleanSupplier condition) {
    if (!realm.timeline().runUntil(condition, STEP_LIMIT_MS)) {
      throw new Violation("Progress (" + goal + ")", "not after " + STEP_LIMIT_MS + " ms");
    }
  }

  /** Creates a topic, and gives its first partition. */
  public PartitionId createTopic(String name, int partitions) {
    var admin = new TopicAdmin(clients);
    insist(
        "create a topic",
        (via, next) -> admin.create(via, name, partitions, -1, next),
        (Reply reply) -> Replies.isOk(reply) || reply.getStatus() == Status.ALREADY_EXISTS);
    insist("list topics", admin::list, Replies::isOk);
    return clients.partitions().stream()
        .filter(partition -> clients.topicName(partition).equals(name))
        .findFirst()
        .orElseThrow(() -> new Violation("ErrorsAreTrue", "topic " + name + " has vanished"));
  }

  /** Has a new producer write batches, until all are acknowledged. */
  public void write(PartitionId partition, int batches) {
    var producer = new Producer(clients, partition);
    for (int i = 0; i < batches; i++) {
      producer.produce(1);
      drain(List.of(producer));
    }
  }

  /** Has a new producer schedule a message for each delay, until they are acknowledged. */
  public void schedule(PartitionId partition, List<Long> delaysMs) {
    var producer = new Producer(clients, partition);
    producer.schedule(0, delaysMs);
    drain(List.of(producer));
  }

  /** Sets every wall clock past all that is scheduled, and demands that all of it is delivered. */
  public void skipAhead() {
    realm.machines().forEach(machine -> machine.skewWallClock(BEYOND_EVERY_DELAY_MS));
    for (PartitionId partition : clients.partitions()) {
      if (!checks.schedule.owed(partition, Long.MAX_VALUE).isEmpty()) {
        realm.trace().count("run: schedules that outlasted the faults");
        // An overdue message makes the leader look at its clock, which saves idle simulated time.
        schedule(partition, List.of(-BEYOND_EVERY_DELAY_MS));
      }
    }
    new Recovery(this).demandDeliveries();
  }

  public void drain(List<Producer> producers) {
    BooleanSupplier drained = () -> producers.stream().allMatch(Producer::isDrained);
    if (!realm.timeline().runUntil(drained, STEP_LIMIT_MS)) {
      var stuck = producers.stream().filter(producer -> !producer.isDrained()).findFirst();
      throw new Violation("Progress (writes are acknowledged)", stuck.orElseThrow().toString());
    }
  }

  /** Reads all that a partition retains. Each read goes to a node that the supplier picks. */
  public List<Batch> readAll(PartitionId partition, Supplier<Incarnation> server) {
    Reply bounds = bounds(partition);
    List<Batch> batches = new ArrayList<>();
    long offset = bounds.getStartOffset();
    while (offset < bounds.getOffset()) {
      long from = offset;
      Reading reading =
          insist(
              "read back",
              server,
              (via, next) -> errands.read(via, partition, from, READ_BYTES, next),
              it -> !it.batches().isEmpty() || it.status() == Status.OFFSET_OUT_OF_RANGE);
      if (reading.batches().isEmpty()) {
        return readAll(partition, server);
      }
      batches.addAll(reading.batches());
      offset = batches.getLast().getBaseOffset() + batches.getLast().getCount();
    }
    return batches;
  }

  public List<Batch> readAll(PartitionId partition) {
    return readAll(partition, this::anyServer);
  }

  /** Starts a move of everything. */
  public void startMove(String from, String to) {
    var request = MoveAdmin.everything(from, to);
    order("start move", (operator, done) -> operator.startMove(request, done));
  }

  /** Inspects every partition through one node. Empty if it failed to finish. */
  public Optional<List<Inspection.Partition>> inspect(Inspection.Depth depth) {
    Incarnation server = anyServer();
    long run = dice.nextLong();
    var found = new ArrayList<Inspection.Partition>();
    for (var page = new Inspection(List.of(), 0, 1, 0, 0, null); page.remaining() > 0; ) {
      var request = new Inspection.Request(run, page.next(), depth, List.of(), 0);
      Optional<Optional<Inspection>> answer =
          ask(
              server,
              (via, next) ->
                  via.ask(
                      "inspect",
                      (it, done) ->
                          it.operator()
                              .inspect(
                                  request,
                                  got -> done.accept(Optional.of(got)),
                                  _ -> done.accept(Optional.empty())),
                      _ -> {},
                      next));
      if (answer.flatMap(got -> got).isEmpty()) {
        return Optional.empty();
      }
      page = answer.orElseThrow().orElseThrow();
      found.addAll(page.partitions());
    }
    return Optional.of(found);
  }

  /** The latest move, as some node sees it. */
  public Optional<MoveStatus> moveStatus() {
    return insist(
        "move status",
        (via, next) ->
            via.ask("move status", (it, done) -> it.operator().moveStatus(done), _ -> {}, next),
        _ -> true);
  }

  /** Repeats an operator's command until it is accepted. */
  public void order(String name, MoveAdmin.Command command) {
    var admin = new MoveAdmin(clients);
    insist(name, (via, next) -> admin.order(via, name, command, next), Replies::isOk);
  }

  /** The newest route that any serving node has. */
  public Route route(PartitionId partition) {
    return realm.serving().stream()
        .map(server -> server.broker().route(partition))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(Route::getVersion))
        .orElseThrow();
  }

  public Machine leader(PartitionId partition) {
    return realm.machine(route(partition).getLeader());
  }

  public List<Machine> followers(PartitionId partition) {
    Route route = route(partition);
    return route.getLeg().getMembersList().stream()
        .filter(member -> member.getNode() != route.getLeader())
        .map(member -> realm.machine(member.getNode()))
        .toList();
  }

  /** Ends every fault, and demands that the realm recovers in full. */
  public void recover() {
    realm.heal();
    new Recovery(this).demand(List.of(), List.of());
  }

  /** Runs {@code baton recover --accept-loss}, and gives what it has recovered. */
  public List<RecoveryPlan.Partition> recoverLostDisks() {
    return recoverLostDisks(_ -> {});
  }

  List<RecoveryPlan.Partition> recoverLostDisks(Consumer<RecoveryPlan> eachPlan) {
    var recovered = new ArrayList<RecoveryPlan.Partition>();
    realm.demand(
        "the recovery ends",
        2 * STEP_LIMIT_MS,
        () -> {
          Object answer = askToRecover(dice.pick(realm.machines()), true);
          if (answer instanceof RecoveryPlan plan) {
            eachPlan.accept(plan);
            plan.partitions().stream()
                .filter(RecoveryPlan.Partition::recovered)
                .forEach(recovered::add);
            return plan.done() ? null : plan;
          }
          setClocksIfTold(answer.toString());
          return answer;
        });
    return recovered;
  }

  /** What an operator does whom {@code recover} or {@code abandon} has refused. */
  void setClocksIfTold(String refusal) {
    if (refusal.contains("clocks differ")) {
      realm.trace().count("run: a leap waits for the clocks");
      realm.machines().forEach(machine -> machine.skewWallClock(0));
    }
  }

  /** One round, through a node that need not serve. Gives its plan, or else why there is none. */
  public Object askToRecover(Machine via, boolean acceptLoss) {
    Incarnation server = via.process();
    if (server == null) {
      via.start();
      return via + " was down";
    }
    var answers = new ArrayList<Object>();
    server.run(
        () ->
            server
                .operator()
                .recover(
                    new RecoverRequest(acceptLoss, List.of()),
                    answers::add,
                    it -> answers.add(it.getReason())));
    runUntil("a round of recovery ends", () -> !answers.isEmpty() || !server.isAlive());
    return answers.isEmpty() ? via + " has stopped" : answers.getFirst();
  }

  /** With the operator's word that all which the survivors do not reach is stopped. */
  AbandonRequest abandonment(String lost, boolean acceptLoss) {
    return new AbandonRequest(lost, acceptLoss, everyNode);
  }

  /** Sends a request through one node, once. Empty if no answer came. */
  public <T> Optional<T> ask(Incarnation server, Errand<T> errand) {
    List<Optional<T>> answer = new ArrayList<>();
    errand.accept(clients.connectTo(server), answer::add);
    runUntil("an answer or a timeout", () -> !answer.isEmpty());
    return answer.getFirst();
  }

  /** Repeats a request through random nodes, until the answer will do. */
  public <T> T insist(String goal, Errand<T> errand, Predicate<T> willDo) {
    return insist(goal, this::anyServer, errand, willDo);
  }

  Checks checks() {
    return checks;
  }

  Incarnation anyServer() {
    runUntil("some node serves", () -> !realm.serving().isEmpty());
    return dice.pick(realm.serving());
  }

  private Reply bounds(PartitionId partition) {
    return insist(
        "end offset", (via, next) -> errands.barrier(via, partition, next), Replies::isOk);
  }

  private <T> T insist(
      String goal, Supplier<Incarnation> servers, Errand<T> errand, Predicate<T> willDo) {
    List<T> accepted = new ArrayList<>();
    realm.demand(
        goal,
        STEP_LIMIT_MS,
        () -> {
          Incarnation server = servers.get();
          Optional<T> answer = ask(server, errand);
          answer.filter(willDo).ifPresent(accepted::add);
          return accepted.isEmpty() ? server + " answered " + answer : null;
        });
    return accepted.getFirst();
  }
}
