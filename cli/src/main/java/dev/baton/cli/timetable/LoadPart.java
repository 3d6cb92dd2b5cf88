package dev.baton.cli.timetable;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.operate.Polling;
import dev.baton.cli.usage.NodeMetrics;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Runs this host's share of the load, with a storm in the control and one in the first move. */
final class LoadPart implements Part {
  private static final double STORM_AT_SHARE = 0.2;
  private static final Duration CUE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CUE_TIMEOUT = Duration.ofSeconds(5);

  private final HostRun run;
  private final Cues cues;
  private final Timetable timetable;
  private final AdminClient realm;

  LoadPart(HostRun run, Cues cues) throws IOException {
    this.run = run;
    this.cues = cues;
    this.timetable = run.timetable();
    // A scrape looks at every partition, so each host begins its search at another node.
    var addresses = new ArrayList<>(run.fleet().adminAddresses(run.fleet().target()));
    Collections.rotate(addresses, -run.loadHosts().indexOf(run.host()));
    this.realm = new AdminClient(addresses, run.fleet().access(), CUE_TIMEOUT);
  }

  @Override
  public void play() throws IOException, InterruptedException, AdminException {
    awaitAllNodes();
    Process load = run.baton(loadCommand()).redirectOutput(run.file("log").toFile()).start();
    boolean wasWarm;
    try {
      Part.sleepUntil(timetable.begin());
      wasWarm = Files.exists(run.file("ready"));
      Files.createFile(run.file("start"));
      followCues(load);
    } finally {
      Files.write(run.file("stop"), new byte[0]);
      Files.write(run.file("start"), new byte[0]);
      load.waitFor();
    }
    Failure.require(load.exitValue() == 0, "the load failed: see " + run.file("log"));
    // Told only now, as the other hosts go on, and this one's load still counts from when it is
    // warm.
    Failure.require(wasWarm, "the load was not warm at the time of --begin");
  }

  private void awaitAllNodes() throws AdminException, InterruptedException {
    Polling.await(
        () -> {
          long serving =
              realm.status().clusters().stream()
                  .flatMap(cluster -> cluster.nodes().stream())
                  .filter(node -> node.stage().equals("serving"))
                  .count();
          return serving == run.fleet().nodes().size() ? "" : "only " + serving + " nodes serve";
        },
        Deadline.after(Duration.between(Instant.now(), timetable.begin())),
        _ -> {});
  }

  private List<String> loadCommand() {
    var words =
        new ArrayList<>(List.of("fleet", "load", run.fleet().plan().folder().path().toString()));
    words.addAll(List.of("--host", run.host(), "--hosts", String.join(",", run.loadHosts())));
    words.addAll(List.of("--results", run.file("results").toString()));
    for (String signal : List.of("ready", "start", "storm", "stop")) {
      words.addAll(List.of("--" + signal + "-file", run.file(signal).toString()));
    }
    words.addAll(run.fleet().tlsOptions());
    words.addAll(run.loadOptions());
    return words;
  }

  /** A small move can end between two looks. Its storm then comes late, and the log says so. */
  private boolean isMoveUnderWay() {
    return cues.cutOver() >= STORM_AT_SHARE || cues.step().compareTo(Step.MOVE) > 0;
  }

  private void followCues(Process load) throws IOException, InterruptedException {
    int storms = 0;
    while (load.isAlive() && !cues.isOver(Instant.now())) {
      cues.observe(Instant.now(), NodeMetrics.scrape(realm));
      boolean stormIsDue =
          storms == 0
              ? !Instant.now().isBefore(timetable.controlStorm())
              : storms == 1 && isMoveUnderWay();
      if (stormIsDue) {
        storms++;
        run.say("storm in the step " + cues.step());
        Files.write(run.file("storm"), new byte[0]);
      }
      Thread.sleep(CUE_INTERVAL.toMillis() - System.currentTimeMillis() % CUE_INTERVAL.toMillis());
    }
  }
}
