package dev.baton.faults.suite;

import dev.baton.bench.report.Report;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.PartitionStatus;
import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Node;
import dev.baton.faults.trial.Aim;
import dev.baton.faults.trial.Fault;
import dev.baton.faults.trial.Setup;
import dev.baton.faults.trial.Trial;
import dev.baton.faults.trial.Watch.Gap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Measures what faults cost in time, one after another on one realm. */
public final class Waits {
  private static final int PROMISED_MS = 3_000;

  /** A stock client may wait out its request timeout on a silent node. */
  private static final int SILENT_MS = 30_000 + PROMISED_MS;

  /** A pipelined plain batch waits 10 s for earlier ones that a silent node may have. */
  private static final int PIPELINED_MS = 10_000 + PROMISED_MS;

  private static final int MOVE_SECONDS = 10;
  private static final Duration STEADY = Duration.ofSeconds(30);
  private static final Duration OUTAGE = Duration.ofSeconds(15);

  /** Outlasts a stock client's request timeout. */
  private static final Duration SILENCE = Duration.ofSeconds(40);

  /** Keeps the waits of one window out of the next. */
  private static final Duration GAP = Duration.ofSeconds(3);

  /** A stretch of the run. It is charged for the messages that were due in it, or just before. */
  record Window(String name, long fromEpochMs, long toEpochMs, int limitMs, String remark) {
    boolean isKept(long timedFromEpochMs, List<Report.Second> timeline) {
      return worstMs(timedFromEpochMs, timeline, it -> Math.max(it.ackMs(), it.deliveryMs()))
          <= limitMs;
    }

    double worstMs(
        long timedFromEpochMs, List<Report.Second> timeline, ToDoubleFunction<Report.Second> wait) {
      long first = (fromEpochMs - timedFromEpochMs) / 1000 - 1;
      long last = (toEpochMs - timedFromEpochMs) / 1000;
      return timeline.stream()
          .filter(each -> each.second() >= first && each.second() <= last)
          .mapToDouble(wait)
          .max()
          .orElseThrow();
    }
  }

  /** What happens in a window. It returns a remark for the report. */
  private interface Step {
    String take() throws Exception;
  }

  private final Trial trial;
  private final List<Window> windows;

  private Waits(Trial trial, List<Window> windows) {
    this.trial = trial;
    this.windows = windows;
  }

  public static void run(Session session, Setup setup, long seed)
      throws IOException, InterruptedException {
    List<Window> windows = new ArrayList<>();
    Report report =
        session.run("waits", setup, seed, trial -> new Waits(trial, windows).play()).report();
    if (report == null) {
      return;
    }
    for (Window window : windows) {
      long fromMs = report.timedFromEpochMs();
      double ackMs = window.worstMs(fromMs, report.timeline(), Report.Second::ackMs);
      double deliveryMs = window.worstMs(fromMs, report.timeline(), Report.Second::deliveryMs);
      String line =
          "%-24s write %6.0f ms, delivery %6.0f ms  %s"
              .formatted(window.name(), ackMs, deliveryMs, window.remark());
      session.count(window.isKept(fromMs, report.timeline()), line);
    }
    session.conclude(
        "     the bench itself sent up to %.0f ms late"
            .formatted(report.latency().sendDelay().maxMs()));
  }

  private void play() throws Exception {
    var writer = new FreshWriter(trial.realm);
    measure("no fault", PROMISED_MS, () -> countFailovers(() -> sleep(STEADY)));
    measure("move, no fault", PROMISED_MS, () -> countFailovers(this::move));
    for (Aim aim : List.of(Aim.SOURCE_LEADER, Aim.TARGET_LEADER, Aim.BOTH_LEADERS)) {
      startMove();
      measure(
          "kill " + aim,
          PROMISED_MS,
          () -> "killed " + trial.strike.now(Fault.KILL, aim) + sleep(OUTAGE));
      measure("  restart", PROMISED_MS, this::recover);
    }
    for (Fault fault : Fault.SLOWDOWNS) {
      startMove();
      measure(
          fault + " in a move",
          PROMISED_MS,
          () -> "slowed " + trial.strike.now(fault, Aim.SOURCE_LEADER) + sleep(OUTAGE));
      measure("  recovery", PROMISED_MS, this::recover);
    }
    for (Fault fault : List.of(Fault.FREEZE, Fault.UNPLUG)) {
      measure(fault + " a node", SILENT_MS, () -> silence(fault, writer));
      measure("  return", PROMISED_MS, this::recover);
    }
  }

  private void measure(String name, int limitMs, Step step) throws Exception {
    long fromEpochMs = System.currentTimeMillis();
    String remark = step.take();
    windows.add(new Window(name, fromEpochMs, System.currentTimeMillis(), limitMs, remark));
    sleep(GAP);
  }

  /** Returns when a third of the partitions have gone over. */
  private void startMove() throws IOException, InterruptedException {
    int partitions = trial.watch.ask(trial.watch::partitions).size();
    trial.moveFrom(trial.settle(), Math.ceilDiv(partitions, MOVE_SECONDS), 0);
    sleep(Duration.ofSeconds(1));
    trial.watch.await(
        "the move is under way",
        () -> {
          MoveStatus move = trial.watch.move().orElseThrow();
          return new Gap(Math.max(0, move.planned() - move.total() * 2 / 3), move.toString());
        });
  }

  private String move() throws IOException, InterruptedException {
    startMove();
    trial.settle();
    return "";
  }

  private String recover() throws IOException, InterruptedException {
    trial.heal();
    trial.settle();
    return "";
  }

  private String silence(Fault fault, FreshWriter writer) throws Exception {
    List<Node> home = trial.realm.cluster(trial.target());
    Map<Integer, Integer> leaders = writer.leaders(home.getFirst());
    Node victim = trial.realm.node(leaders.values().iterator().next());
    Node witness = home.stream().filter(node -> !node.equals(victim)).findFirst().orElseThrow();
    Set<Integer> led =
        leaders.entrySet().stream()
            .filter(route -> route.getValue() == victim.id())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    var probes =
        List.of(FreshWriter.idempotent(witness), FreshWriter.plain(), FreshWriter.pipelining());
    // Loads the classes before the clock starts.
    FreshWriter.write(victim, led.iterator().next(), FreshWriter.pipelining());

    long startNanos = System.nanoTime();
    trial.strike.at(fault, victim);
    List<Future<Long>> tookMs = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (FreshWriter.Probe probe : probes) {
        tookMs.add(
            threads.submit(
                () -> {
                  writer.writeAround(victim, led, witness, probe);
                  return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
                }));
      }
    }
    long idempotentMs = tookMs.get(0).get();
    long plainMs = tookMs.get(1).get();
    long pipelinedMs = tookMs.get(2).get();
    String remark =
        "%d partitions of %s took idempotent writes after %d ms, plain ones after %d, pipelined ones after %d"
            .formatted(led.size(), victim, idempotentMs, plainMs, pipelinedMs);
    if (Math.max(idempotentMs, plainMs) > PROMISED_MS || pipelinedMs > PIPELINED_MS) {
      throw new Broken(remark);
    }
    sleep(SILENCE.minusMillis(pipelinedMs - plainMs));
    return remark;
  }

  /** A handoff raises the leg and the epoch by one each. An election raises the epoch alone. */
  private String countFailovers(Step step) throws Exception {
    Map<String, PartitionStatus> before = routes();
    step.take();
    long elected =
        routes().values().stream()
            .filter(
                now -> {
                  PartitionStatus then = before.getOrDefault(now.name(), now);
                  return now.leaderEpoch() - then.leaderEpoch() > now.leg() - then.leg();
                })
            .count();
    return "false failovers on %d of %d partitions".formatted(elected, before.size());
  }

  private Map<String, PartitionStatus> routes() throws IOException, InterruptedException {
    return trial.watch.ask(trial.watch::partitions).stream()
        .collect(Collectors.toMap(PartitionStatus::name, Function.identity()));
  }

  private String sleep(Duration time) throws IOException, InterruptedException {
    trial.watch.sleep(time);
    return "";
  }
}
