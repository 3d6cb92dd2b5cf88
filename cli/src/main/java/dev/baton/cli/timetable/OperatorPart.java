package dev.baton.cli.timetable;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.fleet.ClusterInit;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.operate.Polling;
import dev.baton.core.api.RealmStatus;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Starts both clusters, and runs each step with the commands that an operator would type. */
final class OperatorPart implements Part {
  private static final Duration GIVING_UP_LIMIT = Duration.ofSeconds(20);

  private final HostRun run;
  private final Fleet fleet;
  private final Timetable timetable;
  private final List<String> addresses;
  private final Admin admin;
  private Instant deadline;

  OperatorPart(HostRun run) throws IOException {
    this.run = run;
    this.fleet = run.fleet();
    this.timetable = run.timetable();
    this.addresses = fleet.adminAddresses(fleet.target());
    this.admin = Admin.connect(addresses, fleet.access());
    this.deadline = timetable.begin();
  }

  @Override
  public void play() throws IOException, InterruptedException, AdminException {
    for (String cluster : List.of(fleet.source(), fleet.target())) {
      List<Integer> ids = fleet.cluster(cluster).stream().map(LocalNode::id).toList();
      Admin firstSeed = Admin.connect(fleet.adminAddresses(cluster).subList(0, 1), fleet.access());
      new ClusterInit(firstSeed.client(), ids, untilDeadline()).run();
    }
    run.say("both clusters serve");
    Part.sleepUntil(timetable.begin());
    for (Step step : timetable.steps()) {
      Instant began = Instant.now();
      deadline = began.plus(timetable.stepLimit());
      run.say("step " + step);
      boolean succeeded = false;
      try {
        take(step);
        succeeded = true;
      } finally {
        var record =
            new StepRecord(
                step.toString(), began.toEpochMilli(), System.currentTimeMillis(), succeeded);
        Files.writeString(run.file("steps"), record + "\n", CREATE, APPEND);
        if (!succeeded) {
          giveUp(step);
        }
      }
    }
  }

  private void take(Step step) throws IOException, InterruptedException, AdminException {
    boolean holds = timetable.steps().contains(Step.BACK);
    switch (step) {
      case CONTROL -> Part.sleepUntil(timetable.controlEnd());
      case MOVE -> move(holds ? List.of("--hold") : List.of());
      case BACK -> {
        require("move back");
        require("move wait");
      }
      case FORWARD -> moveThroughFaults();
      case RETIRE -> {
        require("move report", "--summary");
        if (holds) {
          require("move release");
        }
        require("retire", fleet.source(), "--wait");
        Thread.sleep(Timetable.AFTERMATH);
      }
      // Each host restarts its own nodes, when the upgrade's status names them.
      case UPGRADE ->
          require("upgrade run", "--cluster", fleet.target(), "--by-zone", "--", "true");
    }
  }

  private void move(List<String> options) throws IOException, InterruptedException {
    var words = new ArrayList<>(List.of("--from", fleet.source(), "--to", fleet.target()));
    words.addAll(options);
    require("move start", words.toArray(String[]::new));
    require("move wait");
  }

  /** The move is slowed so that every fault meets it. */
  private void moveThroughFaults() throws IOException, InterruptedException, AdminException {
    Duration faults = timetable.faultGap().multipliedBy(Fault.GAPS);
    long pace = Math.ceilDiv(admin.obtain(AdminClient::status).partitions(), faults.toSeconds());
    Instant faultsEnd = Instant.now().plus(faults);
    move(List.of("--hold", "--handoffs-per-second", Long.toString(pace)));
    Part.sleepUntil(faultsEnd);
    Polling.await(
        () -> {
          RealmStatus status = admin.client().status();
          int ailing = status.unavailable() + status.degraded();
          return ailing == 0 ? "" : ailing + " partitions have not recovered from the faults";
        },
        untilDeadline(),
        _ -> {});
  }

  /** Keeps what the realm says of itself, and gives the other hosts their cue to stop. */
  private void giveUp(Step step) throws IOException, InterruptedException {
    for (String command :
        List.of(
            step == Step.UPGRADE ? "upgrade status" : "move status",
            step == Step.UPGRADE ? "upgrade cancel" : "move pause",
            "status")) {
      deadline = Instant.now().plus(GIVING_UP_LIMIT);
      attempt(command);
    }
  }

  private void require(String command, String... arguments)
      throws IOException, InterruptedException {
    if (!attempt(command, arguments)) {
      String what = Instant.now().isBefore(deadline) ? "failed" : "outlasted --step-limit";
      throw new Failure("'baton %s' %s: see %s".formatted(command, what, run.file("commands")));
    }
  }

  private boolean attempt(String command, String... arguments)
      throws IOException, InterruptedException {
    var words = new ArrayList<>(List.of(command.split(" ", -1)));
    words.addAll(List.of("--admin", String.join(",", addresses)));
    words.addAll(List.of("--secret-file", fleet.plan().folder().secretFile().toString()));
    words.addAll(fleet.tlsOptions());
    words.addAll(List.of(arguments));
    String heading =
        "%s baton %s %s\n".formatted(Instant.now(), command, String.join(" ", arguments));
    Files.writeString(run.file("commands"), heading, CREATE, APPEND);
    Process process =
        run.baton(words).redirectOutput(Redirect.appendTo(run.file("commands").toFile())).start();
    try {
      return process.waitFor(timeLeft().toMillis(), TimeUnit.MILLISECONDS)
          && process.exitValue() == 0;
    } finally {
      process.destroyForcibly();
    }
  }

  private Duration timeLeft() {
    return Duration.between(Instant.now(), deadline);
  }

  private Deadline untilDeadline() {
    return Deadline.after(timeLeft());
  }
}
