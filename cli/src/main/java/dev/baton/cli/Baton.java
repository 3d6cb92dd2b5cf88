package dev.baton.cli;

import dev.baton.bench.Quantities;
import dev.baton.cli.command.fleet.FleetCommand;
import dev.baton.cli.command.host.CheckKafkaCommand;
import dev.baton.cli.command.host.NodeCommand;
import dev.baton.cli.command.host.OperatorCommand;
import dev.baton.cli.command.host.SignpostCommand;
import dev.baton.cli.command.host.TrainCommand;
import dev.baton.cli.command.host.VersionCommand;
import dev.baton.cli.command.local.DemoCommand;
import dev.baton.cli.command.local.LocalBenchCommand;
import dev.baton.cli.command.local.LocalCommand;
import dev.baton.cli.command.realm.AbandonCommand;
import dev.baton.cli.command.realm.AuditCommand;
import dev.baton.cli.command.realm.ClientsCommand;
import dev.baton.cli.command.realm.InitCommand;
import dev.baton.cli.command.realm.InspectionCommand;
import dev.baton.cli.command.realm.MoveCommand;
import dev.baton.cli.command.realm.NodeDutyCommand;
import dev.baton.cli.command.realm.RecoverCommand;
import dev.baton.cli.command.realm.RetireCommand;
import dev.baton.cli.command.realm.StatusCommand;
import dev.baton.cli.command.realm.UpgradeCommand;
import dev.baton.cli.command.realm.UserCommand;
import dev.baton.cli.console.Failure;
import dev.baton.cli.option.Size;
import java.io.UncheckedIOException;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExitCodeGenerator;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code baton} command. It exits with 1 on a failure, and 2 on a mistake in its arguments. */
@Command(
    name = "baton",
    description = "A Kafka-protocol broker that moves live partitions between clusters.",
    versionProvider = Baton.Version.class,
    synopsisSubcommandLabel = "COMMAND")
public final class Baton {
  /** These run without the bench on the class path. */
  private static final List<Class<?>> NODE_COMMANDS =
      List.of(NodeCommand.class, TrainCommand.Cohost.class);

  /** In a class of its own, so that a node never loads them. */
  private static final class All {
    static final List<Class<?>> COMMANDS =
        List.of(
            DemoCommand.class,
            LocalCommand.class,
            FleetCommand.class,
            NodeCommand.class,
            CheckKafkaCommand.class,
            InitCommand.class,
            StatusCommand.class,
            ClientsCommand.class,
            MoveCommand.class,
            InspectionCommand.Verify.class,
            RetireCommand.class,
            RecoverCommand.class,
            AbandonCommand.class,
            SignpostCommand.class,
            AuditCommand.class,
            UserCommand.class,
            OperatorCommand.class,
            UpgradeCommand.class,
            NodeDutyCommand.Drain.class,
            NodeDutyCommand.Undrain.class,
            NodeDutyCommand.SafeToStop.class,
            NodeDutyCommand.Decommission.class,
            TrainCommand.class,
            TrainCommand.Cohost.class,
            VersionCommand.class,
            LocalBenchCommand.class);
  }

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Baton() {}

  public static void main(String[] args) {
    // A node that restarts under its name may have another address, which the JDK would miss for 30
    // s.
    Security.setProperty("networkaddress.cache.ttl", "2");
    Security.setProperty("networkaddress.cache.negative.ttl", "2");
    System.exit(commandLine(args).execute(args));
  }

  /** Picocli takes long to inspect a command, so it gets only the one that is asked for, if any. */
  static CommandLine commandLine(String... args) {
    List<Class<?>> named = named(NODE_COMMANDS, args);
    if (named.isEmpty()) {
      named = named(All.COMMANDS, args);
    }
    var root = new CommandLine(new Baton());
    if (!List.of(args).equals(List.of("--version"))) {
      (named.isEmpty() ? All.COMMANDS : named).forEach(root::addSubcommand);
    }
    return root.registerConverter(Duration.class, text -> Quantities.parseTime(text))
        .registerConverter(Size.class, text -> new Size(Quantities.parseBytes(text)))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpLongOptionsMaxWidth(28)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler(Baton::onMistake)
        .setExecutionExceptionHandler(Baton::onFailure);
  }

  private static List<Class<?>> named(List<Class<?>> commands, String... args) {
    return commands.stream()
        .filter(type -> args.length > 0 && type.getAnnotation(Command.class).name().equals(args[0]))
        .toList();
  }

  private static int onMistake(ParameterException mistake, String[] args) {
    CommandLine command = mistake.getCommandLine();
    if (command.getParseResult() != null
        && !command.getSubcommands().isEmpty()
        && command.getUnmatchedArguments().isEmpty()) {
      command.usage(command.getErr());
    }
    command
        .getErr()
        .printf(
            "baton: %s (see '%s --help')%n",
            Failure.describe(mistake), command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  private static int onFailure(Exception failure, CommandLine command, ParseResult parsed) {
    if (isBug(failure)) {
      failure.printStackTrace(command.getErr());
    }
    command.getErr().println("baton: " + Failure.describe(failure));
    return ExitCode.SOFTWARE;
  }

  private static boolean isBug(Exception failure) {
    return switch (failure) {
      case Failure _, IExitCodeGenerator _, IllegalArgumentException _, UncheckedIOException _ ->
          false;
      default -> failure instanceof RuntimeException;
    };
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"baton " + Baton.class.getPackage().getImplementationVersion()};
    }
  }
}
