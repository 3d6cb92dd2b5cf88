package dev.baton.sim;

import static java.util.Objects.requireNonNull;

import dev.baton.sim.Simulation.Outcome;
import dev.baton.sim.schedule.FaultSchedule;
import dev.baton.sim.schedule.Shrinker;
import dev.baton.sim.world.Trace;
import dev.baton.sim.world.Violation;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command behind {@code scripts/simulate}. */
@Command(
    name = "scripts/simulate",
    description = "Runs Baton under seeded faults. Exits with 1 if any seed breaks a promise.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class Simulate implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})\\.\\.(\\d{1,18})");

  static final class Seeds {
    @Option(names = "--seeds", paramLabel = "FROM..TO", description = "Run these, both included.")
    String range;

    @Option(names = "--seed", paramLabel = "N", description = "Run one.")
    Long single;

    @Option(
        names = "--replay",
        paramLabel = "FILE",
        description = "Run a schedule under each timing.")
    Path replayed;

    @Option(
        names = "--shrink",
        paramLabel = "FILE",
        description = "Take the steps out of a failing schedule that it does not need.")
    Path shrunk;
  }

  @Spec CommandSpec spec;

  @ArgGroup(multiplicity = "1")
  Seeds seeds;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description =
          "Make every run one of storms, overload, wipes, abandon, recover, restore, revive, transactions, torn or adoption.")
  Simulation.@Nullable Kind kind;

  @Option(
      names = "--timings",
      paramLabel = "N",
      description = "How many to try a schedule under. Default: 4.")
  int timings = 4;

  @Option(
      names = "--schedules",
      paramLabel = "DIR",
      description = "Where those of failing seeds go. Default: target/schedules.")
  Path schedules = Path.of("target", "schedules");

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--fail-fast", description = "Start no more seeds once one has failed.")
  boolean failFast;

  @Option(
      names = "--trace",
      description = "Print what happens in one seed, or in a schedule's first timing.")
  boolean trace;

  @Option(names = "--node", paramLabel = "ID", split = ",", description = "Trace only these nodes.")
  Set<Integer> nodes = new HashSet<>();

  @Option(
      names = "--partition",
      paramLabel = "NAME",
      split = ",",
      description = "Trace only these: control, catalog, groups-7, topic16-0.")
  Set<String> partitions = new HashSet<>();

  @Option(names = "--no-envelopes", description = "Leave messages between nodes out of the trace.")
  boolean noEnvelopes;

  @Option(names = "--heartbeats", description = "Trace every envelope's header too.")
  boolean heartbeats;

  @Option(names = "--help", usageHelp = true, description = "Show this.")
  boolean help;

  private final PrintWriter out =
      new PrintWriter(
          new BufferedWriter(new OutputStreamWriter(System.out, StandardCharsets.UTF_8)));

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new Simulate()).setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException, IOException {
    if (timings < 1) {
      throw new ParameterException(spec.commandLine(), "--timings must be at least 1");
    }
    var tally = new Tally(out);
    try {
      if (seeds.shrunk != null) {
        return shrink(seeds.shrunk) ? 0 : 1;
      } else if (seeds.replayed != null) {
        replay(read(seeds.replayed), tally);
      } else if (seeds.single != null) {
        add(explained(Simulation.run(seeds.single, kind, log())), tally);
      } else {
        sweep(tally);
      }
      tally.printSummary();
    } finally {
      out.flush();
    }
    return tally.allPassed() ? 0 : 1;
  }

  private Trace.@Nullable Log log() {
    return trace ? new Trace.Log(out::println, nodes, partitions, !noEnvelopes, heartbeats) : null;
  }

  private Outcome explained(Outcome outcome) {
    Violation violation = outcome.violation();
    if (violation != null) {
      (violation.getCause() == null ? violation : violation.getCause()).printStackTrace(out);
    }
    return outcome;
  }

  /** Saves the schedule of a seed that has failed. */
  private void add(Outcome outcome, Tally tally) {
    tally.add(outcome);
    if (outcome.violation() != null) {
      Path file = schedules.resolve(outcome.seed() + ".txt");
      try {
        Files.createDirectories(schedules);
        write(file, outcome.schedule(), outcome.violation());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void replay(FaultSchedule schedule, Tally tally) {
    if (trace) {
      tally.add(explained(Simulation.replay(schedule, log())));
    } else {
      replayUnderTimings(schedule).forEachOrdered(tally::add);
    }
  }

  private Stream<Outcome> replayUnderTimings(FaultSchedule schedule) {
    return schedule.underTimings(timings).parallelStream().map(it -> Simulation.replay(it, null));
  }

  /** Any step that goes shifts the timing of the rest, so each try gets several timings. */
  private boolean shrink(Path file) throws IOException {
    Optional<Outcome> first =
        replayUnderTimings(read(file)).filter(it -> it.violation() != null).findFirst();
    if (first.isEmpty()) {
      out.println(file + " fails under none of " + timings + " timings");
      return false;
    }
    String failure = requireNonNull(first.get().violation()).kind();
    Predicate<Outcome> failsAlike =
        it -> it.violation() != null && it.violation().kind().equals(failure);
    FaultSchedule least =
        Shrinker.shrink(
            first.get().schedule(),
            fewer ->
                replayUnderTimings(fewer).filter(failsAlike).findFirst().map(Outcome::schedule));
    List<Outcome> failures = replayUnderTimings(least).filter(failsAlike).toList();
    write(file, least, requireNonNull(failures.getFirst().violation()));
    out.printf(
        "%d of %d steps are left, which fail under %d of %d timings%n",
        least.steps().size(), first.get().schedule().steps().size(), failures.size(), timings);
    return true;
  }

  private FaultSchedule read(Path file) {
    try {
      return FaultSchedule.parse(Files.readString(file));
    } catch (IOException | IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "cannot use " + file + ": " + e);
    }
  }

  private void write(Path file, FaultSchedule schedule, Violation violation) throws IOException {
    Files.writeString(file, schedule.text(String.valueOf(violation.getMessage())));
    out.println("wrote " + file);
  }

  private void sweep(Tally tally) throws InterruptedException, ExecutionException {
    Matcher range = RANGE.matcher(seeds.range);
    if (!range.matches() || Long.parseLong(range.group(1)) > Long.parseLong(range.group(2))) {
      throw new ParameterException(spec.commandLine(), "--seeds takes a range such as 1..1000");
    }
    if (trace || threads < 1) {
      throw new ParameterException(
          spec.commandLine(),
          trace ? "--trace needs --seed or --replay" : "--threads must be at least 1");
    }
    var next = new AtomicLong(Long.parseLong(range.group(1)));
    long last = Long.parseLong(range.group(2));
    Runnable worker =
        () -> {
          for (long seed = next.getAndIncrement(); seed <= last; seed = next.getAndIncrement()) {
            add(Simulation.run(seed, kind, null), tally);
            if (failFast && !tally.allPassed()) {
              return;
            }
          }
        };
    try (var pool = Executors.newFixedThreadPool(threads)) {
      List<Future<?>> workers = new ArrayList<>();
      for (int i = 0; i < threads; i++) {
        workers.add(pool.submit(worker));
      }
      for (Future<?> running : workers) {
        running.get();
      }
    }
  }
}
