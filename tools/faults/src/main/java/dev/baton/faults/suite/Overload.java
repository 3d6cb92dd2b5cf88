package dev.baton.faults.suite;

import dev.baton.bench.load.Backlog;
import dev.baton.bench.load.Light;
import dev.baton.bench.load.Load;
import dev.baton.bench.load.Scheduling;
import dev.baton.bench.report.Limits;
import dev.baton.bench.report.Report;
import dev.baton.bench.run.Bench;
import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Node;
import dev.baton.faults.rig.Realm;
import dev.baton.faults.trial.Fault;
import dev.baton.faults.trial.Setup;
import dev.baton.faults.trial.Trial;
import dev.baton.faults.trial.Watch.Gap;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * More writes than a node takes at once, beside the bench's load. It asserts that the node holds
 * some back and that every answer is right, and not how fast anything is.
 */
public final class Overload {
  private static final int PRODUCERS = 4_000;
  private static final int PIPELINE = 5;
  private static final Duration SPELL = Duration.ofSeconds(3);

  private static final Load FLOOD =
      new Load(
          new Load.Topics(1, 1, Load.Topics.DEFAULT_REPLICAS),
          Load.Keys.DEFAULT,
          new Load.Producers(PRODUCERS, 200_000, 100, 100, "none", 0),
          new Load.Groups(1, 1, 0, Load.Protocol.CLASSIC, Load.CommitStyle.SYNC, 1_000),
          Duration.ZERO,
          1,
          Map.of(),
          Scheduling.NONE,
          Backlog.NONE,
          new Light(1, 0, 1, 0, 0, 0, 0, 0, 0, 0, PIPELINE, 1));

  private Overload() {}

  public static Scenario scenario() {
    return new Scenario(
        "overload",
        "4,000 connections flood one partition on slow disks, and then all reconnect and retry",
        Setup.SMALL,
        Overload::play);
  }

  private static void play(Trial trial) throws Exception {
    List<Node> nodes = trial.realm.cluster(Realm.OLD);
    try (Bench flood = Bench.start(FLOOD, Realm.bootstrap(nodes))) {
      // Otherwise a fast machine would keep up.
      for (Node node : nodes) {
        trial.strike.at(Fault.SLOW_DISK, node);
      }
      trial.watch.await("a node holds requests back", () -> untilDeferred(trial, nodes));
      flood.awaitWarm();
      trial.watch.sleep(SPELL);
      flood.storm();
      trial.watch.sleep(SPELL);
      trial.heal();
      Report report = flood.finish();
      if (!report.failures(Limits.NONE).isEmpty() || report.traffic().failed() > 0) {
        throw new Broken("the flood: " + report.failures(Limits.NONE) + ", " + report.traffic());
      }
      trial.log.note("the flood is checked: " + report.traffic());
    }
  }

  private static Gap untilDeferred(Trial trial, List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      if (trial.realm.metric(node, "baton_requests_deferred_total") >= PRODUCERS) {
        return Gap.NONE;
      }
    }
    return new Gap(1, "all keep up");
  }
}
