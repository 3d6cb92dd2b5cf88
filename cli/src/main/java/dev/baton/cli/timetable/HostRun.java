package dev.baton.cli.timetable;

import dev.baton.cli.console.Failure;
import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.RealmFolder;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * One host's share of a timetable. It runs the nodes that the plan puts on it, and a share of the
 * load if it is a load host. The first of those is the operator too.
 *
 * @param nodesFolder where this host's nodes keep their data and logs
 * @param out gets files that are named after the host, so all hosts' can be put in one folder
 */
public record HostRun(
    Fleet fleet,
    Timetable timetable,
    String host,
    List<String> loadHosts,
    List<String> loadOptions,
    Path nodesFolder,
    Path out,
    PrintWriter log) {

  /** Returns when the timetable is over, and throws with the first failure that this host saw. */
  public void play() throws IOException, InterruptedException {
    Failure.require(
        loadHosts.contains(host) || fleet.hasNodesOn(host),
        host + " is neither in the plan nor among --load-hosts");
    Failure.require(timetable.begin().isAfter(Instant.now()), "the time of --begin has passed");
    for (String kind : List.of("usage", "commands", "log")) {
      Failure.require(!Files.exists(file(kind)), file(kind) + " is from an earlier run");
    }
    Files.createDirectories(out);
    var cues = new Cues(timetable);
    List<Part> parts = new ArrayList<>();
    if (host.equals(loadHosts.getFirst())) {
      parts.add(new OperatorPart(this));
    }
    if (loadHosts.contains(host)) {
      parts.add(new LoadPart(this, cues));
    }
    if (fleet.hasNodesOn(host)) {
      parts.add(new NodePart(this, cues, new RealmFolder(nodesFolder)));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> part : threads.invokeAll(parts.stream().map(this::task).toList())) {
        if (part.state() == Future.State.FAILED) {
          throw new Failure(Failure.describe(part.exceptionNow()));
        }
      }
    }
    String failure = cues.failure();
    if (failure != null) {
      throw new Failure(failure);
    }
  }

  Path file(String kind) {
    return out.resolve(host + "." + kind);
  }

  void say(String event) {
    log.println(Instant.now() + " " + event);
    log.flush();
  }

  ProcessBuilder baton(List<String> words) {
    return new ProcessBuilder(
            Stream.concat(Stream.of(LocalRealm.batonCommand().toString()), words.stream()).toList())
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true);
  }

  private Callable<Void> task(Part part) {
    return () -> {
      try {
        part.play();
        return null;
      } catch (Exception failure) {
        say("failed: " + Failure.describe(failure)); // Its other parts may take long to end.
        throw failure;
      }
    };
  }
}
