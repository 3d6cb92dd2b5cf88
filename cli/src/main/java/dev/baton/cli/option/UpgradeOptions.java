package dev.baton.cli.option;

import dev.baton.cli.console.Failure;
import dev.baton.cli.console.ProgressDisplay;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.upgrade.Restarter;
import dev.baton.cli.upgrade.UpgradeDriver;
import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.server.AdminException;
import java.time.Duration;
import java.util.UUID;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that every rolling upgrade has, however its nodes are restarted. */
public final class UpgradeOptions {
  @Option(names = "--cluster", required = true, paramLabel = "NAME", description = "Its name.")
  public String cluster = "";

  @Option(names = "--by-zone", description = "Restart a whole zone at a time, not one node.")
  boolean byZone;

  @Option(
      names = "--step-timeout",
      paramLabel = "TIME",
      description = "Halt if one step, such as a drain or a restart, takes longer. Default: 10m.")
  public Duration stepTimeout = Duration.ofMinutes(10);

  @Mixin final MoveOptions.Accept accept = new MoveOptions.Accept();

  public UpgradeStatus run(Admin admin, String build, Restarter restarter, Output output)
      throws AdminException, InterruptedException {
    if (stepTimeout.toSeconds() < 1) {
      throw new Failure("--step-timeout must be at least 1s");
    }
    var request =
        new UpgradeRequest(
            UUID.randomUUID().toString(),
            cluster,
            build,
            byZone,
            stepTimeout.toMillis(),
            accept.get());
    try (ProgressDisplay progress = new ProgressDisplay(output.commentary())) {
      return new UpgradeDriver(admin, request, restarter).run(progress::show);
    }
  }
}
