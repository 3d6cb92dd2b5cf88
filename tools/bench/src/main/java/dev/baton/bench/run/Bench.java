package dev.baton.bench.run;

import dev.baton.bench.load.Load;
import dev.baton.bench.load.Plan;
import dev.baton.bench.load.Share;
import dev.baton.bench.report.Progress;
import dev.baton.bench.report.Report;
import dev.baton.bench.report.Results;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A running load: {@link #start}, {@link #awaitWarm}, {@link #finish}, and then {@link #readBack}
 * as often as wanted. {@link #progress}, {@link #storm} and {@link #close} may be called from any
 * thread at any time. Light clients run in worker processes, which this starts and ends.
 */
public final class Bench implements AutoCloseable {
  /** Twice a stock client's request timeout, which it must wait out on a silent node. */
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(60);

  /** Light producers send at so many times their rate, from some time after the warm-up. */
  public record Surge(Duration start, Duration length, double factor) {}

  private interface Step {
    void run(Part part) throws InterruptedException;
  }

  private final Load load;
  private final boolean timesOnceWarm;
  private final List<Part> parts = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> warm = new CompletableFuture<>();
  private final Thread warmingUp =
      Thread.ofPlatform().daemon().name("bench-warm-up").unstarted(this::warmUp);

  private Bench(Load load, boolean timesOnceWarm) {
    this.load = load;
    this.timesOnceWarm = timesOnceWarm;
  }

  /** Creates fresh topics and starts the clients. */
  public static Bench start(Load load, String bootstrap) {
    return start(load, bootstrap, DEFAULT_PATIENCE);
  }

  /**
   * Creates fresh topics and starts the clients.
   *
   * @param patience how long starting, draining or reading back may go without progress
   */
  public static Bench start(Load load, String bootstrap, Duration patience) {
    return start(load, Share.WHOLE, bootstrap, patience, true);
  }

  /**
   * Runs one host's share of the load.
   *
   * @param timesOnceWarm false to leave {@link #startTiming} to the caller
   */
  public static Bench start(
      Load load, Share share, String bootstrap, Duration patience, boolean timesOnceWarm) {
    Bench bench = new Bench(load, timesOnceWarm);
    String run = Plan.fresh(load).run();
    try {
      List<Share> shares = share.amongProcesses(load);
      shares.getFirst().requireFits(load);
      WorkerPart.requireMemoryFor(shares.size());
      for (Share each : shares) {
        Part.Job job = new Part.Job(run, load, share.index(), each, bootstrap, patience);
        bench.parts.add(load.light() == null ? new LocalPart(job) : new WorkerPart(job));
      }
      bench.inEveryPart(Part::start);
      bench.warmingUp.start();
      return bench;
    } catch (RuntimeException | InterruptedException e) {
      bench.close();
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw BenchException.of("cannot start the load on " + bootstrap, e);
    }
  }

  /** Returns once every group has settled, the warm-up is over and timing has begun. */
  public void awaitWarm() throws InterruptedException {
    try {
      warm.get();
    } catch (ExecutionException e) {
      throw BenchException.of("the warm-up did not end", e);
    }
  }

  /** Whether {@link #awaitWarm} would return or throw at once. */
  public boolean isWarmUpOver() {
    return warm.isDone();
  }

  public void startTiming() throws InterruptedException {
    inEveryPart(Part::startTiming);
  }

  public Progress progress() {
    return parts.stream().map(Part::progress).reduce(Progress::plus).orElseThrow();
  }

  /** Starts a retry storm, in which every light producer is cut off within two seconds. */
  public void storm() throws InterruptedException {
    if (load.light() == null) {
      throw new BenchException("only light producers can make a storm");
    }
    inEveryPart(Part::storm);
  }

  /** Sets the run's one surge. */
  public void surge(Surge surge) throws InterruptedException {
    inEveryPart(part -> part.surge(surge));
  }

  /**
   * What has been found so far. A part that has not finished fails the run as unchecked. One whose
   * worker has died or hangs gives what it last told, and is missing if it never told anything.
   */
  public Optional<Results> snapshot() {
    List<Results> told =
        parts.stream().map(Part::snapshot).toList().stream()
            .flatMap(answer -> answer.join().stream())
            .toList();
    return told.isEmpty() ? Optional.empty() : Optional.of(Results.merge(told));
  }

  /** Stops producing, lets every group reach the end, closes the clients and checks the record. */
  public Report finish() throws InterruptedException {
    return results(null).report();
  }

  /**
   * Finishes if need be, then has fresh clients read every message and every group's commits, and
   * checks them against the record.
   *
   * @return the run's report, with whatever the reading back has added to it
   */
  public Report readBack(String bootstrap) throws InterruptedException {
    return results(bootstrap).report();
  }

  /** Stops every client at once, without draining. The topics stay. */
  @Override
  public void close() {
    warmingUp.interrupt();
    parts.forEach(Part::close);
  }

  /** No part reads back until all have finished, so that none disturbs another's waits. */
  public synchronized Results results(@Nullable String readBackFrom) throws InterruptedException {
    warmingUp.interrupt();
    Map<Part, Results> results = new ConcurrentHashMap<>();
    inEveryPart(part -> results.put(part, part.finish()));
    if (readBackFrom != null) {
      inEveryPart(part -> results.put(part, part.readBack(readBackFrom)));
    }
    return Results.merge(List.copyOf(results.values()));
  }

  private void warmUp() {
    try {
      inEveryPart(Part::settle);
      Thread.sleep(load.warmUp());
      if (timesOnceWarm) {
        startTiming();
      }
      warm.complete(true);
    } catch (InterruptedException _) {
      warm.completeExceptionally(new BenchException("the load stopped first"));
    } catch (RuntimeException e) {
      warm.completeExceptionally(e);
    }
  }

  /** Takes a step in all parts at once, and throws the first failure without awaiting the rest. */
  private void inEveryPart(Step step) throws InterruptedException {
    ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("bench").factory());
    try {
      var steps = new ExecutorCompletionService<Part>(threads);
      for (Part part : parts) {
        var _ =
            steps.submit(
                () -> {
                  step.run(part);
                  return part;
                });
      }
      for (int done = 0; done < parts.size(); done++) {
        steps.take().get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : BenchException.of("the bench failed", e);
    } finally {
      threads.shutdownNow();
    }
  }
}
