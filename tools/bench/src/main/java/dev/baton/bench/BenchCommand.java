package dev.baton.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.bench.load.Load;
import dev.baton.bench.load.Share;
import dev.baton.bench.report.ClockOffsets;
import dev.baton.bench.report.Progress;
import dev.baton.bench.report.ReportText;
import dev.baton.bench.report.Results;
import dev.baton.bench.run.Bench;
import dev.baton.bench.run.BenchException;
import dev.baton.bench.run.ClientLog;
import dev.baton.bench.run.StopSignal;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code baton bench}. A subclass may find the brokers another way, in {@link #bootstrap}. */
@Command(
    name = "bench",
    description = "Run Kafka clients, check every answer, and report the worst wait.",
    sortOptions = false,
    abbreviateSynopsis = true)
public class BenchCommand implements Callable<Integer> {
  private static final Duration LOOK_EVERY = Duration.ofMillis(20);
  private static final Duration PROGRESS_EVERY = Duration.ofSeconds(10);

  private interface Look {
    boolean isDone() throws IOException, InterruptedException;
  }

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  private CommandSpec spec;

  @Option(names = "--bootstrap", paramLabel = "HOST:PORT[,...]", description = "Any brokers.")
  private @Nullable String bootstrap;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "Stop this long after the warm-up, such as 90s or 5m. Default: at Ctrl-C.")
  private @Nullable Duration duration;

  @Option(names = "--stop-file", paramLabel = "FILE", description = "Stop when this file appears.")
  private @Nullable Path stopFile;

  @Option(
      names = "--ready-file",
      paramLabel = "FILE",
      description = "Write this file when the warm-up is over.")
  private @Nullable Path readyFile;

  @Option(
      names = "--start-file",
      paramLabel = "FILE",
      description = "After the warm-up, start timing only when this file appears.")
  private @Nullable Path startFile;

  @Mixin private Verdict verdict = new Verdict();

  @Option(
      names = "--read-back",
      paramLabel = "HOST:PORT[,...]",
      description = "At the end, read everything again from these brokers, with fresh clients.")
  private @Nullable String readBack;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "Give up starting or draining after so long without progress. Default: 60s.")
  private Duration patience = Bench.DEFAULT_PATIENCE;

  @Option(
      names = "--drain-limit",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "Report and fail this long after the stop, even if the load is still draining.")
  private @Nullable Duration drainLimit;

  @Option(
      names = "--client-log",
      paramLabel = "FILE",
      description = "Append the Kafka clients' own log to this file.")
  private @Nullable Path clientLog;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      converter = Converters.Shares.class,
      description = "Run only this host's share of the load, from 1/N to N/N.")
  private Share share = Share.WHOLE;

  @Option(
      names = "--results",
      paramLabel = "FILE",
      description = "Keep what `bench merge` needs in this file, from the start of the run.")
  private @Nullable Path resultsFile;

  @Mixin private LoadOptions loadOptions = new LoadOptions();

  @Mixin private Storms storms = new Storms();
  @Mixin private Surge surge = new Surge();

  /** The last of a repeated flag wins, so a script's user can override its choices. */
  @Spec
  void setSpec(CommandSpec spec) {
    this.spec = spec;
    spec.parser().overwrittenOptionsAllowed(true);
  }

  /** This host's share of the load. */
  protected Share share() {
    return share;
  }

  /** The brokers' addresses, as in {@code bootstrap.servers}. */
  protected String bootstrap() throws Exception {
    if (bootstrap == null) {
      throw new BenchException("name the brokers with --bootstrap HOST:PORT");
    }
    return bootstrap;
  }

  /** Empty unless a subclass knows the brokers' admin ports. */
  protected Optional<AdminPorts> adminPorts() throws IOException {
    return Optional.empty();
  }

  /** The load that the flags describe. */
  protected Load load() {
    try {
      Load load = loadOptions.load();
      storms.check(load);
      surge.check(load);
      return load;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  @Override
  public Integer call() throws Exception {
    Load asked = load();
    String brokers = bootstrap();
    prepareFiles();
    Optional<AdminPorts> ports = adminPorts();
    AdminFindings findings =
        ports.isEmpty()
            ? null
            : new AdminFindings(ports.get(), AdminFindings.CLOCK_INTERVAL, this::note);
    Optional<ClockOffsets> clocks = findings == null ? Optional.empty() : findings.clocks();
    Load load = clocks.map(offsets -> allowFor(offsets, asked)).orElse(asked);
    note(
        load.backlog().bytes() > 0 ? "creating topics and filling the backlog" : "creating topics");
    try (findings;
        Bench bench = Bench.start(load, share(), brokers, patience, startFile == null);
        StopSignal signal = new StopSignal()) {
      Results results =
          runAndCheck(
              bench,
              findings,
              () -> signal.received() || (stopFile != null && Files.exists(stopFile)));
      int exitCode = verdict.pronounce(results.report(), spec.commandLine());
      signal.exitWith(exitCode);
      return exitCode;
    }
  }

  private Load allowFor(ClockOffsets clocks, Load load) {
    note("the brokers' clocks are " + clocks + " ahead of this host's");
    try {
      return load.with(load.scheduling().allowing(clocks.mostMs()));
    } catch (IllegalArgumentException e) {
      throw BenchException.of("cannot check scheduled messages", e);
    }
  }

  /** However the run ends, what it has found so far is kept. */
  private Results runAndCheck(
      Bench bench, @Nullable AdminFindings findings, BooleanSupplier stopped)
      throws IOException, InterruptedException {
    Supplier<Optional<Results>> snapshots =
        () -> bench.snapshot().map(soFar -> findings == null ? soFar : findings.addTo(soFar));
    try (ResultsFile file = new ResultsFile(resultsFile, snapshots, this::note)) {
      Results results;
      try {
        run(bench, stopped);
        note("draining and checking");
        file.refresh();
        results = drain(bench);
      } catch (BenchException e) {
        note(String.valueOf(e.getMessage()));
        results = bench.snapshot().orElseThrow(() -> e).unchecked(String.valueOf(e.getMessage()));
      }
      if (findings != null) {
        results = findings.complete(results);
      }
      file.finish(results);
      return results;
    }
  }

  private Results drain(Bench bench) throws InterruptedException {
    FutureTask<Results> drained = new FutureTask<>(() -> bench.results(readBack));
    Thread.ofPlatform().daemon().name("bench-drain").start(drained);
    try {
      return drainLimit == null ? drained.get() : drained.get(drainLimit.toMillis(), MILLISECONDS);
    } catch (TimeoutException _) {
      throw new BenchException("the load had not drained within --drain-limit");
    } catch (ExecutionException e) {
      throw BenchException.of("the load could not be checked", e);
    }
  }

  /** Files left by an earlier run would mislead this one, or the script that waits for it. */
  private void prepareFiles() throws IOException {
    if (stopFile != null && Files.exists(stopFile)) {
      throw new BenchException("the stop file " + stopFile + " exists already");
    }
    if (startFile != null && Files.exists(startFile)) {
      throw new BenchException("the start file " + startFile + " exists already");
    }
    for (Path file : Arrays.asList(readyFile, resultsFile)) {
      if (file != null) {
        if (!Files.isDirectory(file.toAbsolutePath().resolve("..").normalize())) {
          throw new BenchException("there is no folder for " + file);
        }
        Files.deleteIfExists(file);
      }
    }
    if (clientLog != null) {
      ClientLog.writeTo(clientLog);
    }
  }

  private void run(Bench bench, BooleanSupplier stopped) throws IOException, InterruptedException {
    note("warming up");
    watch(bench, () -> stopped.getAsBoolean() || bench.isWarmUpOver());
    if (stopped.getAsBoolean()) {
      return;
    }
    bench.awaitWarm();
    if (readyFile != null) {
      Files.writeString(readyFile, "");
    }
    if (startFile != null) {
      Path awaited = startFile;
      note("waiting for " + awaited);
      watch(bench, () -> stopped.getAsBoolean() || Files.exists(awaited));
      bench.startTiming();
    }
    long timedFromNanos = System.nanoTime();
    surge.schedule(bench);
    note(duration == null ? "timing until stopped" : "timing");
    watch(
        bench,
        () -> {
          if (stopped.getAsBoolean() || hasPassed(duration, timedFromNanos)) {
            return true;
          }
          Duration timed = Duration.ofNanos(System.nanoTime() - timedFromNanos);
          if (storms.isDue(timed)) {
            note("storm at +" + timed.toSeconds() + " s");
            bench.storm();
          }
          return false;
        });
  }

  private void watch(Bench bench, Look done) throws IOException, InterruptedException {
    long notedNanos = System.nanoTime();
    while (!done.isDone()) {
      if (hasPassed(PROGRESS_EVERY, notedNanos)) {
        notedNanos = System.nanoTime();
        Progress now = bench.progress();
        note(
            String.format(
                Locale.ROOT,
                "sent %,d, acknowledged %,d, read %,d, worst wait %s, %d violations",
                now.sent(),
                now.acknowledged(),
                now.read(),
                ReportText.duration(now.worstWaitMs()),
                now.violations()));
      }
      Thread.sleep(LOOK_EVERY);
    }
  }

  private void note(String line) {
    PrintWriter err = spec.commandLine().getErr();
    err.println("bench: " + line);
    err.flush();
  }

  private static boolean hasPassed(@Nullable Duration time, long sinceNanos) {
    return time != null && Duration.ofNanos(System.nanoTime() - sinceNanos).compareTo(time) >= 0;
  }
}
