package dev.baton.sim.client;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Script;
import dev.baton.sim.world.Step;
import dev.baton.sim.world.Timeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a random crowd of clients on every partition, from {@link #start} until {@link #stop}. */
public final class Workload {
  private static final int DISCOVERY_MS = 20;

  /** One turn of a client. It reports whether its connection is worth keeping. */
  private interface Turn extends BiConsumer<Connection, Consumer<Boolean>> {}

  /** How an operator takes a step. */
  private interface Performer {
    void perform(Step step, Connection through, Consumer<Optional<Reply>> next);
  }

  private final Clients clients;
  private final Timeline timeline;
  private final Dice dice;
  private final Dice crowds;
  private final Dice operators;
  private final Errands errands;
  private final NodeAdmin nodes;
  private final int paceMs;
  private final double scheduledShare;
  private final Set<PartitionId> crowded = new HashSet<>();
  private final List<Producer> producers = new ArrayList<>();
  private final List<Committer> committers = new ArrayList<>();
  private boolean running;

  public Workload(Clients clients) {
    this(clients, clients.dice());
  }

  /**
   * A workload that is alike under every timing.
   *
   * @param shape decides which clients and operators there are
   */
  public Workload(Clients clients, Dice shape) {
    this.clients = clients;
    timeline = clients.realm().timeline();
    dice = clients.dice();
    errands = new Errands(clients);
    nodes = new NodeAdmin(clients);
    paceMs = shape.spread(40, 600);
    scheduledShare = shape.chance(0.4) ? 0 : shape.spread(5, 60) / 100.0;
    crowds = shape.fork();
    operators = shape.fork();
  }

  /** Starts producers, readers and committers. */
  public void start() {
    running = true;
    every(DISCOVERY_MS, () -> running, () -> clients.partitions().forEach(this::crowd));
  }

  /** Adds operators, who move the realm about and change its topics and nodes. */
  public void meddle(boolean mayRetire) {
    operate(
        "topics",
        0.5,
        operators.spread(300, 3_000),
        TopicAdmin::choose,
        new TopicAdmin(clients)::perform);
    if (operators.chance(0.3)) {
      var auditor = new Auditor(clients);
      int auditMs = operators.spread(200, 2_000);
      loop(auditMs, () -> running && auditor.hasRoom(), (via, next) -> auditor.save(via, ok(next)));
      loop(auditMs, () -> running, (via, next) -> auditor.list(via, ok(next)));
    }
    if (operators.chance(0.3)) {
      var access = new AccessAdmin(clients);
      loop(
          operators.spread(200, 2_000), () -> running, (via, next) -> access.revoke(via, ok(next)));
      loop(paceMs, () -> running, (via, next) -> access.renewLease(via, ok(next)));
    }
    startOperators(mayRetire);
  }

  /** Starts only those who move the realm about and change its nodes. */
  public void startOperators(boolean mayRetire) {
    running = true;
    operate("nodes", 0.35, operators.spread(100, 2_000), nodes::choose, nodes::perform);
    Script.Actor upgrader = begin("upgrade");
    if (upgrader.joins(0.2)) {
      upgrader.next(
          0,
          own -> "drive " + (own.nextBoolean() ? Layout.OLD : Layout.NEW),
          () -> running,
          step ->
              loop(
                  50,
                  () -> running,
                  (via, next) -> nodes.driveUpgrade(via, step.word(1), ok(next))));
    }
    var moves = new MoveAdmin(clients);
    int gapMs = operators.spread(200, 6_000);
    Script.Actor starter = begin("move");
    boolean meddles =
        operate("moves", 0.85, gapMs, own -> MoveAdmin.choose(own, mayRetire), moves::perform);
    if (starter.joins(meddles ? 1 : 0)) {
      starter.next(
          0,
          _ -> "start old new",
          () -> running,
          step -> clients.connect(via -> moves.perform(step, via, _ -> {})));
    }
  }

  /** Gives whether that operator takes part. */
  private boolean operate(
      String role, double chance, int meanGapMs, Function<Dice, String> choice, Performer admin) {
    Script.Actor actor = begin(role);
    boolean joins = actor.joins(chance);
    if (joins) {
      repeat(
          (via, next) ->
              actor.next(
                  meanGapMs, choice, () -> running, step -> admin.perform(step, via, ok(next))));
    }
    return joins;
  }

  private Script.Actor begin(String role) {
    return clients.realm().script().begin(role, operators.fork());
  }

  /** No new work starts. Producers carry on until their batches are acknowledged. */
  public void stop() {
    running = false;
    nodes.finish();
  }

  public List<Producer> producers() {
    return producers;
  }

  public List<Committer> committers() {
    return committers;
  }

  private void crowd(PartitionId partition) {
    if (!crowded.add(partition)) {
      return;
    }
    BooleanSupplier wanted = () -> running && !clients.checks().errors.isDoomed(partition);
    for (int i = crowds.between(0, 2); i > 0; i--) {
      addProducer(partition, wanted);
    }
    for (int i = crowds.between(0, 2); i > 0; i--) {
      loop(paceMs, wanted, new Reader(clients, partition)::fetch);
    }
    if (crowds.chance(0.7)) {
      loop(paceMs, wanted, (via, next) -> errands.barrier(via, partition, ok(next)));
    }
    if (crowds.chance(0.4)) {
      // This one outlives the topic, to see that a deleted one takes no writes.
      loop(
          2 * paceMs,
          () -> running,
          (via, next) -> errands.writeOnce(via, partition, dice.chance(scheduledShare), ok(next)));
    }
    if (crowds.chance(0.4)) {
      loop(2 * paceMs, wanted, (via, next) -> lookUpSomeTime(via, partition, next));
    }
    if (crowds.chance(0.2)) {
      loop(2_000, wanted, (via, next) -> errands.writeAndGiveUp(via, partition, ok(next)));
    }
    if (crowds.chance(0.25)) {
      loop(10 * paceMs, wanted, (via, next) -> trimSome(via, partition, next));
    }
    for (int i = crowds.between(-1, 2); i > 0; i--) {
      var committer = new Committer(clients, partition, crowds.between(0, 1));
      committers.add(committer);
      loop(2 * paceMs, wanted, (via, next) -> committer.commit(via, mayTryAgain(next)));
      loop(2 * paceMs, wanted, (via, next) -> committer.fetch(via, succeeded(next)));
    }
  }

  /** Producers come and go, so that new ones meet every phase and ask for ids throughout. */
  private void addProducer(PartitionId partition, BooleanSupplier wanted) {
    var producer = new Producer(clients, partition);
    producers.add(producer);
    int lifetimeMs = dice.spread(500, 30_000);
    long endMs = timeline.nowMs() + lifetimeMs;
    every(
        paceMs,
        () -> wanted.getAsBoolean() && timeline.nowMs() < endMs,
        () -> {
          if (dice.chance(0.02)) {
            producer.bumpEpochIfDrained();
          }
          if (dice.chance(scheduledShare)) {
            producer.scheduleAtRandom(dice.spread(1, 3));
          } else {
            producer.produce(dice.spread(1, 5));
          }
        });
    timeline.afterMs(
        lifetimeMs,
        () -> {
          if (wanted.getAsBoolean()) {
            addProducer(partition, wanted);
          }
        });
  }

  private void lookUpSomeTime(Connection via, PartitionId partition, Consumer<Boolean> next) {
    long timestamp =
        dice.chance(0.1)
            ? Long.MAX_VALUE
            : dice.nextLong(timeline.nowMs() + Batches.MAX_TIMESTAMP_LEAD_MS);
    errands.lookUp(
        via,
        partition,
        timestamp,
        reading -> next.accept(reading.filter(it -> it.status() == Status.OK).isPresent()));
  }

  private void trimSome(Connection via, PartitionId partition, Consumer<Boolean> next) {
    long end = clients.checks().ends.known(partition);
    errands.trim(via, partition, dice.chance(0.2) ? end : dice.nextLong(end + 1), ok(next));
  }

  private void every(int meanGapMs, BooleanSupplier wanted, Runnable action) {
    afterPause(
        meanGapMs,
        wanted,
        () -> {
          action.run();
          every(meanGapMs, wanted, action);
        });
  }

  private void loop(int meanGapMs, BooleanSupplier wanted, Turn turn) {
    repeat((via, next) -> afterPause(meanGapMs, wanted, () -> turn.accept(via, next)));
  }

  /** Repeats a turn, through one node until it fails or a whim picks another. */
  private void repeat(Turn turn) {
    clients.connect(via -> repeatThrough(via, turn));
  }

  private void repeatThrough(Connection via, Turn turn) {
    turn.accept(
        via,
        keep -> {
          if (keep && dice.chance(0.8)) {
            repeatThrough(via, turn);
          } else {
            repeat(turn);
          }
        });
  }

  private void afterPause(int meanMs, BooleanSupplier wanted, Runnable action) {
    timeline.afterMicros(
        dice.nextLong(2_000L * meanMs),
        () -> {
          if (wanted.getAsBoolean()) {
            action.run();
          }
        });
  }

  private static Consumer<Optional<Reply>> ok(Consumer<Boolean> next) {
    return reply -> next.accept(reply.filter(Replies::isOk).isPresent());
  }

  /** After an error, some clients try the same connection again. */
  private Consumer<Optional<Committer.Result>> mayTryAgain(Consumer<Boolean> next) {
    return result -> next.accept(result.filter(it -> it.isOk() || dice.chance(0.8)).isPresent());
  }

  private static Consumer<Optional<Committer.Result>> succeeded(Consumer<Boolean> next) {
    return result -> next.accept(result.filter(Committer.Result::isOk).isPresent());
  }
}
