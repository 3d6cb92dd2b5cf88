package dev.baton.sim.wide;

import dev.baton.core.state.TopicTable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command behind {@code scripts/simulate wide}. */
@Command(
    name = "scripts/simulate wide",
    description = "Starts two large clusters, moves everything, fails nodes, and counts the work.",
    showDefaultValues = true,
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class Wide implements Runnable {
  private static final int MIN_NODES = 12;
  private static final int MAX_PARTITIONS = TopicTable.MAX_PARTITIONS - 100;

  @Spec CommandSpec spec;

  @Option(names = "--old", paramLabel = "N", description = "Nodes of the source.")
  int oldNodes = 60;

  @Option(names = "--new", paramLabel = "N", description = "Nodes of the target.")
  int newNodes = 90;

  @Option(names = "--partitions", paramLabel = "N", description = "Of all topics together.")
  int partitions = 24_000;

  @Option(
      names = "--pace",
      paramLabel = "N",
      description = "Handoffs a second; 0 is the default pace.")
  int pace;

  @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same counts.")
  long seed = 1;

  @Option(names = "--help", usageHelp = true, description = "Show this.")
  boolean help;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Wide()).execute(args));
  }

  @Override
  public void run() {
    if (Math.min(oldNodes, newNodes) < MIN_NODES) {
      throw new ParameterException(
          spec.commandLine(), "--old and --new must be at least " + MIN_NODES);
    }
    if (partitions < newNodes || partitions > MAX_PARTITIONS || pace < 0) {
      throw new ParameterException(
          spec.commandLine(),
          "--partitions must be from --new to " + MAX_PARTITIONS + ", and --pace not negative");
    }
    var run = new WideRun(seed, oldNodes, newNodes, System.out::println);
    run.create(partitions);
    run.idle();
    run.loseRelay();
    run.move(pace);
    run.failNodes();
    run.check();
  }
}
