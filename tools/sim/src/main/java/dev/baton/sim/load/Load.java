package dev.baton.sim.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code scripts/simulate load}. */
@Command(
    name = "scripts/simulate load [SCENARIO]",
    description = {
      "Loads a realm on finite hardware, and tells for each second what was short and why.",
      "Options replace those of the scenario. It exits with 1 if a property is broken."
    },
    showDefaultValues = true,
    sortOptions = false)
public final class Load {
  private static final int USAGE = 2;

  @Mixin LoadOptions options = new LoadOptions();

  @Option(
      names = "--watch",
      paramLabel = "NODE",
      split = ",",
      description = "Show all of its resources.")
  List<Integer> watched = new ArrayList<>();

  @Option(names = "--help", usageHelp = true, description = "Show this.")
  boolean help;

  public static void main(String[] args) {
    Load load;
    try {
      load = parse(List.of(args));
    } catch (IllegalArgumentException | CommandLine.ParameterException e) {
      System.err.println(e.getMessage());
      System.exit(USAGE);
      return;
    }
    if (load.help) {
      CommandLine.usage(new Load(), System.out);
      System.out.println("Scenarios:");
      Scenarios.ALL.forEach((name, options) -> System.out.printf("  %-13s %s%n", name, options));
    } else {
      System.exit(load.run(System.out::println).allHold() ? 0 : 1);
    }
  }

  static Load parse(List<String> args) {
    Stream<String> all = args.stream();
    if (!args.isEmpty() && !args.getFirst().startsWith("-")) {
      all = Stream.concat(Stream.of(Scenarios.optionsOf(args.getFirst()).split(" ")), all.skip(1));
    }
    var load = new Load();
    new CommandLine(load)
        .setOverwrittenOptionsAllowed(true)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(all.toArray(String[]::new));
    load.options.check();
    return load;
  }

  Verdicts run(Consumer<String> out) {
    return new LoadRun(options, new Report(options.scale(), watched, out)).run();
  }
}
