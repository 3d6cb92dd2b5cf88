package dev.baton.cli.command.realm;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.console.ProgressDisplay;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.operate.MovePhase;
import dev.baton.cli.operate.MoveText;
import dev.baton.cli.operate.Polling;
import dev.baton.cli.option.MoveOptions;
import dev.baton.core.api.Audit;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator.MoveLimits;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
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
      MoveCommand.Plan.class,
      MoveCommand.Start.class,
      MoveCommand.Status.class,
      MoveCommand.Wait.class,
      MoveCommand.Limit.class,
      MoveCommand.Pause.class,
      MoveCommand.Resume.class,
      MoveCommand.Cancel.class,
      MoveCommand.Back.class,
      MoveCommand.Release.class,
      InspectionCommand.Report.class
    })
public final class MoveCommand {
  private MoveCommand() {}

  private static void requireUnblocked(MovePlan plan) {
    plan.blocker()
        .ifPresent(
            check -> {
              throw new Failure("the move would not start: " + check.detail());
            });
  }

  /** Does something to the move, and then prints its status. */
  abstract static class Step extends RealmCommand {

    abstract void apply(Admin admin) throws AdminException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      Admin admin = target.connect();
      apply(admin);
      Optional<MoveStatus> move = admin.client().moveStatus();
      output.print(move.orElse(null), move.map(MoveText::of).orElse("There has been no move."));
      return ExitCode.OK;
    }
  }

  /** Stops the move, and waits until that holds for every partition. */
  abstract static class Stop extends Step {
    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        description = "How long to wait for every partition to stop. Default: 30s.")
    Duration timeout = Duration.ofSeconds(30);

    abstract Admin.Request request();

    @Override
    void apply(Admin admin) throws AdminException, InterruptedException {
      admin.insist(request());
      admin.awaitStopped(Deadline.after(timeout));
    }
  }

  @Command(name = "plan", description = "Check and estimate a move. Changes nothing.")
  static final class Plan extends RealmCommand {
    @Mixin final MoveOptions options = new MoveOptions();

    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      MoveRequest request = options.request();
      MovePlan plan = target.connect().obtain(client -> client.planMove(request));
      output.print(plan, MoveText.of(plan));
      requireUnblocked(plan);
      return ExitCode.OK;
    }
  }

  @Command(name = "start", description = "Start a move. Returns once the plan is durable.")
  static final class Start extends Step {
    @Mixin final MoveOptions options = new MoveOptions();

    @Override
    void apply(Admin admin) throws AdminException, InterruptedException {
      MoveRequest request = options.request();
      admin.insist(client -> client.startMove(request));
    }
  }

  @Command(name = "limit", description = "Change the pace of the move, running or paused.")
  static final class Limit extends Step {
    @Mixin final MoveOptions.Limits options = new MoveOptions.Limits();

    @Override
    void apply(Admin admin) throws AdminException, InterruptedException {
      MoveLimits limits = options.get();
      if (limits.equals(new MoveLimits(0, 0, 0))) {
        throw new Failure("give --handoffs-per-second, --copy-rate, --link-rate or --max-wait");
      }
      admin.insist(client -> client.limitMove(limits));
    }
  }

  @Command(
      name = "status",
      description = "Show the phases, the pace, the time left and what is stuck.")
  static final class Status extends Step {
    @Override
    void apply(Admin admin) {}
  }

  @Command(name = "wait", description = "Wait until every partition has reached a phase.")
  static final class Wait extends RealmCommand {
    @Option(
        names = "--phase",
        paramLabel = "PHASE",
        description = {
          "draining: every write goes to the target.",
          "done: it holds all history too, and the source is released or held (the default).",
          "released: the source has been let go."
        })
    MovePhase phase = MovePhase.DONE;

    @Option(
        names = "--move",
        paramLabel = "ID",
        description = "The move, by its number in the status. Default: the one last asked for.")
    @Nullable Long id;

    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        description = "Give up after this long, as in 90s or 2h. Default: never.")
    @Nullable Duration timeout;

    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      Admin admin = target.connect();
      Deadline deadline = Deadline.after(timeout);
      MoveStatus move;
      try (ProgressDisplay progress = new ProgressDisplay(output.commentary())) {
        if (id == null) {
          Polling.await(() -> requireLatestStarted(admin), deadline, progress::show);
        }
        OptionalLong asked = id == null ? OptionalLong.empty() : OptionalLong.of(id);
        move = admin.awaitPhase(phase, asked, deadline, progress::show);
      }
      Object reached =
          phase != MovePhase.DONE ? phase : move.held() > 0 ? "held" : MovePhase.RELEASED;
      output.print(
          move, "The move from %s to %s is %s.".formatted(move.from(), move.to(), reached));
      return ExitCode.OK;
    }

    /** Otherwise a script would take the end of an older move for that of the one it asked for. */
    private static String requireLatestStarted(Admin admin) throws AdminException {
      Optional<Audit.Action> failed = admin.failedStart();
      if (failed.isEmpty()) {
        return "";
      }
      String older =
          admin
              .client()
              .moveStatus()
              .map(
                  move ->
                      ". To wait for the older move %s, add --move %d"
                          .formatted(MoveText.name(move), move.id()))
              .orElse("");
      throw new Failure("the move last asked for did not start: " + failed.get().reason() + older);
    }
  }

  @Command(
      name = "pause",
      description = "Start no more handoffs, and copy no history, until the move is resumed.")
  static final class Pause extends Stop {
    @Override
    Admin.Request request() {
      return AdminClient::pauseMove;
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
  static final class Cancel extends Stop {
    @Override
    Admin.Request request() {
      return AdminClient::cancelMove;
    }
  }

  @Command(name = "back", description = "Undo the latest wave, from any phase.")
  static final class Back extends Step {
    @Mixin final MoveOptions.Accept accept = new MoveOptions.Accept();

    @Option(names = "--dry-run", description = "Only check it, and say what it would copy.")
    boolean dryRun;

    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      if (!dryRun) {
        return super.call();
      }
      MovePlan plan = plan(target.connect());
      output.print(plan, MoveText.of(plan));
      requireUnblocked(plan);
      return ExitCode.OK;
    }

    /** A blocked plan is asked for all the same, so that the refusal is on record. */
    @Override
    void apply(Admin admin) throws AdminException, InterruptedException {
      output.commentary().println(MoveText.of(plan(admin)) + "\n");
      admin.insist(client -> client.moveBack(accept.get()));
    }

    private MovePlan plan(Admin admin) throws AdminException, InterruptedException {
      return admin.obtain(client -> client.planMoveBack(accept.get()));
    }
  }

  @Command(
      name = "release",
      description = "End the hold. The source deletes its copies, so going back must copy again.")
  static final class Release extends Step {
    @Mixin final MoveOptions.Accept accept = new MoveOptions.Accept();

    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        description = "How long to wait for every held partition to let go. Default: 2m.")
    Duration timeout = Duration.ofMinutes(2);

    @Override
    void apply(Admin admin) throws AdminException, InterruptedException {
      // A client that has just been sent on is awaited for longer than most requests are retried.
      admin.insist(client -> client.releaseMove(accept.get()), timeout);
      admin.awaitNoneHeld(Deadline.after(timeout));
    }
  }
}
