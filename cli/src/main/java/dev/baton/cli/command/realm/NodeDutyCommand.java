package dev.baton.cli.command.realm;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.console.ProgressDisplay;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.operate.NodeDuties;
import dev.baton.cli.option.MoveOptions;
import dev.baton.core.api.Maintenance.StopCheck;
import dev.baton.server.AdminException;
import dev.baton.server.MaintenanceClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that take nodes out of service and put them back. */
public abstract class NodeDutyCommand extends RealmCommand {
  record Result(List<Integer> nodes, String state) {}

  @Parameters(arity = "1..*", paramLabel = "NODE", description = "Node ids.")
  List<Integer> nodes = new ArrayList<>();

  abstract void run(Admin admin) throws IOException, AdminException, InterruptedException;

  @Override
  public Integer call() throws IOException, AdminException, InterruptedException {
    run(target.connect());
    return ExitCode.OK;
  }

  void report(String state) throws IOException {
    output.print(new Result(nodes, state), "Nodes " + nodes + " are " + state + ".");
  }

  @Command(
      name = "drain",
      description = "Hand over all that nodes lead, and wait until they are safe to stop.")
  public static final class Drain extends NodeDutyCommand {
    @Option(names = "--no-wait", description = "Return once the drain has begun.")
    boolean noWait;

    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        description = "Give up waiting after this long. The drain goes on. Default: 10m.")
    Duration timeout = Duration.ofMinutes(10);

    @Mixin final MoveOptions.Accept accept = new MoveOptions.Accept();

    @Override
    void run(Admin admin) throws IOException, AdminException, InterruptedException {
      admin.insist(client -> new MaintenanceClient(client).drain(nodes, accept.get()));
      if (!noWait) {
        try (ProgressDisplay progress = new ProgressDisplay(output.commentary())) {
          new NodeDuties(admin, Deadline.after(timeout), progress::show).awaitSafeToStop(nodes);
        }
      }
      report(noWait ? "draining" : "drained, and safe to stop");
    }
  }

  @Command(name = "undrain", description = "Put nodes back in service. Load returns gradually.")
  public static final class Undrain extends NodeDutyCommand {
    @Override
    void run(Admin admin) throws IOException, AdminException, InterruptedException {
      admin.insist(client -> new MaintenanceClient(client).undrain(nodes));
      report("in service");
    }
  }

  @Command(
      name = "safe-to-stop",
      description = "Succeed only if nodes may be stopped together now. Otherwise say why not.")
  public static final class SafeToStop extends NodeDutyCommand {
    @Override
    void run(Admin admin) throws IOException, AdminException {
      StopCheck check = new MaintenanceClient(admin.client()).checkStop(nodes);
      output.print(
          check,
          check.safe()
              ? "Nodes " + nodes + " are safe to stop."
              : String.join("\n", check.reasons()));
      if (!check.safe()) {
        throw new Failure("nodes " + nodes + " are not safe to stop");
      }
    }
  }

  @Command(
      name = "decommission",
      description = "Move everything off nodes, and wait until they may be switched off for good.")
  public static final class Decommission extends NodeDutyCommand {
    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        description = "Give up waiting after this long. The copying goes on. Default: never.")
    @Nullable Duration timeout;

    @Mixin final MoveOptions.Accept accept = new MoveOptions.Accept();

    @Override
    void run(Admin admin) throws IOException, AdminException, InterruptedException {
      try (ProgressDisplay progress = new ProgressDisplay(output.commentary())) {
        new NodeDuties(admin, Deadline.after(timeout), progress::show)
            .decommission(nodes, accept.get());
      }
      report("removed, and may be switched off");
    }
  }
}
