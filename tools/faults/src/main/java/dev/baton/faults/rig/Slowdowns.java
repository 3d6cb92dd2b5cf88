package dev.baton.faults.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Makes nodes slow, as a host does that is short of CPU or has a failing disk. */
public final class Slowdowns {
  /** Reading from a pipe that stays empty sleeps without starting a process each time. */
  private static final String DUTY_CYCLE =
      """
      trap 'kill -s CONT "$0"; exit' TERM
      while kill -s STOP "$0"; do read -rt 0.19; kill -s CONT "$0"; read -rt 0.01; done
      """;

  private final Realm realm;
  private final List<Process> starvers = new ArrayList<>();
  private final List<Path> markers = new ArrayList<>();

  public Slowdowns(Realm realm) {
    this.realm = realm;
  }

  /** Each node runs for 10 ms in every 200. */
  public void starve(List<Node> victims) throws IOException {
    for (Node node : victims.stream().filter(realm.awake()::contains).toList()) {
      starvers.add(
          new ProcessBuilder("bash", "-c", DUTY_CYCLE, Long.toString(realm.pid(node))).start());
    }
  }

  /** Each of their syncs takes 200 ms more. */
  public void delaySyncs(List<Node> victims) throws IOException {
    for (Node node : victims) {
      markers.add(Files.writeString(node.folder().resolve("slow-fsync"), ""));
    }
  }

  public void clear() throws IOException, InterruptedException {
    for (Process starver : starvers) {
      starver.toHandle().destroy();
      starver.waitFor();
    }
    for (Path marker : markers) {
      Files.deleteIfExists(marker);
    }
    starvers.clear();
    markers.clear();
  }
}
