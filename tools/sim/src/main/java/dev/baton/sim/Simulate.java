package dev.baton.sim;

import dev.baton.sim.Simulation.Outcome;
import dev.baton.sim.world.Trace;
import dev.baton.sim.world.Violation;
import java.io.BufferedWriter;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
  }

  @Spec CommandSpec spec;

  @ArgGroup(multiplicity = "1")
  Seeds seeds;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description =
          "Make every run one of storms, overload, wipes, abandon, recover, restore, revive, transactions or torn.")
  Simulation.@Nullable Kind kind;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--fail-fast", description = "Start no more seeds once one has failed.")
  boolean failFast;

  @Option(names = "--trace", description = "With --seed, print what happens.")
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
  public Integer call() throws InterruptedException, ExecutionException {
    var tally = new Tally(out);
    try {
      if (seeds.single != null) {
        replay(seeds.single, tally);
      } else {
        sweep(tally);
      }
      tally.printSummary();
    } finally {
      out.flush();
    }
    return tally.allPassed() ? 0 : 1;
  }

  private void replay(long seed, Tally tally) {
    var log = new Trace.Log(out::println, nodes, partitions, !noEnvelopes, heartbeats);
    Outcome outcome = Simulation.run(seed, kind, trace ? log : null);
    Violation violation = outcome.violation();
    if (violation != null) {
      (violation.getCause() == null ? violation : violation.getCause()).printStackTrace(out);
    }
    tally.add(outcome);
  }

  private void sweep(Tally tally) throws InterruptedException, ExecutionException {
    Matcher range = RANGE.matcher(seeds.range);
    if (!range.matches() || Long.parseLong(range.group(1)) > Long.parseLong(range.group(2))) {
      throw new ParameterException(spec.commandLine(), "--seeds takes a range such as 1..1000");
    }
    if (trace || threads < 1) {
      throw new ParameterException(
          spec.commandLine(), trace ? "--trace needs --seed" : "--threads must be at least 1");
    }
    var next = new AtomicLong(Long.parseLong(range.group(1)));
    long last = Long.parseLong(range.group(2));
    Runnable worker =
        () -> {
          for (long seed = next.getAndIncrement(); seed <= last; seed = next.getAndIncrement()) {
            tally.add(Simulation.run(seed, kind, null));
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
