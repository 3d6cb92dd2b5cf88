package dev.baton.cli;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.console.ProgressDisplay;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.operate.Phase;
import dev.baton.cli.operate.StatusText;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "move",
    description = "Move partitions from one cluster to another, under running clients.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      MoveCommand.Start.class,
      MoveCommand.Status.class,
      MoveCommand.Wait.class,
      MoveCommand.Pause.class,
      MoveCommand.Resume.class,
      MoveCommand.Cancel.class,
      MoveCommand.Back.class
    })
final class MoveCommand {
  private MoveCommand() {}

  /** Does something to the move, and then prints its status. */
  abstract static class Step implements Callable<Integer> {
    @Mixin final Target target = new Target();
    @Mixin final Output output = new Output();

    abstract void apply(Admin admin) throws AdminException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      Admin admin = target.connect();
      apply(admin);
      Optional<MoveStatus> move = admin.client().moveStatus();
      output.print(move.orElse(null), move.map(StatusText::of).orElse("There has been no move."));
      return ExitCode.OK;
    }
  }

  @Command(name = "start", description = "Start a move. Returns once the plan is durable.")
  static final class Start extends Step {
    @Option(names = "--from", required = true, paramLabel = "CLUSTER", description = "The source.")
    String from = "";

    @Option(names = "--to", required = true, paramLabel = "CLUSTER", description = "The target.")
    String to = "";

    @Option(
        names = "--topics",
        split = ",",
        paramLabel = "GLOB",
        description = "Only these topics; * stands for any text. Default: everything.")
    @Nullable List<String> topics;

    @Option(
        names = "--handoffs-per-second",
        paramLabel = "N",
        description = "The most partitions to hand over in a second.")
    @Nullable Integer handoffsPerSecond;

    @Option(
        names = "--copy-rate",
        paramLabel = "SIZE",
        description = "The most history that each target node copies in a second, as in 50MB.")
    @Nullable Size copyRate;

    @Override
    void apply(Admin admin) throws AdminException, InterruptedException {
      // Zero and "no topics" mean "the default" and "everything" to a node, so a slip such as an
      // empty shell variable must not get that far.
      if (topics != null && (topics.isEmpty() || topics.stream().anyMatch(String::isBlank))) {
        throw new Failure("--topics has an empty name; leave it out to move everything");
      }
      if (handoffsPerSecond != null && handoffsPerSecond < 1) {
        throw new Failure("--handoffs-per-second must be at least 1");
      }
      if (copyRate != null && copyRate.bytes() < 1) {
        throw new Failure("--copy-rate must be more than zero");
      }
      MoveRequest request =
          new MoveRequest(
              from,
              to,
              topics == null ? List.of() : topics,
              handoffsPerSecond == null ? 0 : handoffsPerSecond,
              copyRate == null ? 0 : copyRate.bytes());
      admin.insist(client -> client.startMove(request));
    }
  }

  @Command(name = "status", description = "Show how many partitions are in each phase.")
  static final class Status extends Step {
    @Override
    void apply(Admin admin) {}
  }

  @Command(name = "wait", description = "Wait until every partition has reached a phase.")
  static final class Wait implements Callable<Integer> {
    @Option(
        names = "--phase",
        paramLabel = "PHASE",
        description = {
          "draining: every write goes to the target.",
          "released: the target holds all history too (the default)."
        })
    Phase phase = Phase.RELEASED;

    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        description = "Give up after this long, as in 90s or 2h. Default: never.")
    @Nullable Duration timeout;

    @Mixin final Target target = new Target();
    @Mixin final Output output = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      Admin admin = target.connect();
      MoveStatus move;
      try (ProgressDisplay progress = new ProgressDisplay(output.commentary())) {
        move = admin.awaitPhase(phase, Deadline.after(timeout), progress::show);
      }
      output.print(move, "The move from %s to %s is %s.".formatted(move.from(), move.to(), phase));
      return ExitCode.OK;
    }
  }

  @Command(name = "pause", description = "Start no more handoffs until the move is resumed.")
  static final class Pause extends Step {
    @Override
    void apply(Admin admin) throws AdminException, InterruptedException {
      admin.insist(AdminClient::pauseMove);
    }
  }

  @Command(name = "resume", description = "Carry on with a paused move.")
  static final class Resume extends Step {
    @Override
    void apply(Admin admin) throws AdminException, InterruptedException {
      admin.insist(AdminClient::resumeMove);
    }
  }

  @Command(name = "cancel", description = "End the move, and leave every partition where it is.")
  static final class Cancel extends Step {
    @Override
    void apply(Admin admin) throws AdminException, InterruptedException {
      admin.insist(AdminClient::cancelMove);
    }
  }

  @Command(name = "back", description = "Move everything back, from any phase.")
  static final class Back extends Step {
    @Override
    void apply(Admin admin) throws AdminException, InterruptedException {
      admin.insist(AdminClient::moveBack);
    }
  }
}
