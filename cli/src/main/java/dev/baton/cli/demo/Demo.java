package dev.baton.cli.demo;

import dev.baton.bench.load.Load;
import dev.baton.bench.load.Preset;
import dev.baton.bench.report.Progress;
import dev.baton.bench.report.Report;
import dev.baton.bench.run.Bench;
import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.ProgressDisplay;
import dev.baton.cli.local.ClusterSpec;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.ScratchRealm;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.operate.MovePhase;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** Moves a loaded cluster to one with another store format, destroys the first, and checks. */
public final class Demo {
  private static final int STEPS = 7;
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STEADY_TIME = Duration.ofSeconds(3);

  /** Nine cold JVMs share these, so the load and the move keep to what they can carry. */
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private static final int MESSAGES_PER_CORE_SECOND = 50;
  private static final int HANDOFFS_PER_CORE_SECOND = 3;

  /**
   * With cores to spare, the move still takes a few seconds, so that there is something to watch.
   */
  private static final int MIN_MOVE_SECONDS = 2;

  private final Load load;
  private final ScratchRealm scratch;
  private final LocalRealm realm;
  private final PrintWriter out;
  private final long startNs = System.nanoTime();

  private int step;

  private Demo(Load load, ScratchRealm scratch, PrintWriter out) {
    this.load = load;
    this.scratch = scratch;
    this.realm = scratch.realm();
    this.out = out;
  }

  /** The bench's small load, slowed down on a machine with few cores. */
  public static Load smallLoad() {
    Load small = Preset.SMALL.load();
    int rate = Math.min(small.producers().messagesPerSecond(), CORES * MESSAGES_PER_CORE_SECOND);
    return small.with(Load.Producers.usual(small.producers().count(), rate));
  }

  /** Tells the story on {@code out}, and leaves nothing running however it ends. */
  public static Report run(Load load, boolean keepsFolder, PrintWriter out)
      throws IOException, InterruptedException, AdminException {
    try (ScratchRealm scratch = new ScratchRealm("baton-demo-", keepsFolder)) {
      return new Demo(load, scratch, out).play();
    }
  }

  private Report play() throws IOException, InterruptedException, AdminException {
    announce("Starting cluster old, 3 nodes storing segments, in " + realm.folder().path());
    List<LocalNode> source = realm.up(scratch.spec("old", 3, "segments", null), deadline());

    announce("Starting cluster new, 5 nodes storing packs");
    ClusterSpec targetSpec = scratch.spec("new", 5, "packs", "old");
    List<LocalNode> target = realm.up(targetSpec, deadline());
    Admin admin =
        Admin.connect(target.stream().map(LocalNode::admin).toList(), realm.folder().access());

    announce(
        "Starting stock Kafka clients on old: %d producers, %,d messages/s, %d groups, %d far behind"
            .formatted(
                load.producers().count(),
                load.producers().messagesPerSecond(),
                load.groups().count() + load.groups().lagging(),
                load.groups().lagging()));
    try (Bench bench = Bench.start(load, LocalNode.bootstrap(source))) {
      bench.awaitWarm();
      watch(bench);

      announce("Moving everything from old to new");
      move(admin, bench);

      announce("Retiring old, stopping its nodes and deleting their disks");
      destroy(source, admin, bench);
      watch(bench);

      announce("Letting every group finish, then killing all of new and starting it cold");
      bench.finish();
      realm.kill(target);
      realm.up(targetSpec, deadline());

      announce("Reading every message and commit back");
      return bench.readBack(LocalNode.bootstrap(target));
    }
  }

  private void move(Admin admin, Bench bench) throws AdminException, InterruptedException {
    int handoffsPerSecond =
        Math.min(CORES * HANDOFFS_PER_CORE_SECOND, load.topics().partitions() / MIN_MOVE_SECONDS);
    admin.insist(
        client -> client.startMove(new MoveRequest("old", "new", List.of(), handoffsPerSecond, 0)));
    try (ProgressDisplay display = new ProgressDisplay(out)) {
      admin.awaitPhase(
          MovePhase.RELEASED,
          OptionalLong.empty(),
          deadline(),
          phases -> display.show("  " + phases, traffic(bench)));
    }
  }

  private void destroy(List<LocalNode> source, Admin admin, Bench bench)
      throws IOException, AdminException, InterruptedException {
    try (ProgressDisplay display = new ProgressDisplay(out)) {
      admin.awaitRetired(
          "old", List.of(), deadline(), reason -> display.show("  " + reason, traffic(bench)));
    }
    realm.stop(source);
    for (LocalNode node : source) {
      ScratchRealm.deleteTree(node.data());
    }
  }

  private void watch(Bench bench) throws InterruptedException {
    try (ProgressDisplay display = new ProgressDisplay(out)) {
      for (Deadline end = Deadline.after(STEADY_TIME); !end.hasPassed(); Thread.sleep(100)) {
        display.show(traffic(bench));
      }
    }
  }

  private static String traffic(Bench bench) {
    Progress now = bench.progress();
    return "  %,d acknowledged, %,d read, %,d behind, worst wait %.0f ms, %d violations"
        .formatted(now.acknowledged(), now.read(), now.lag(), now.worstWaitMs(), now.violations());
  }

  private void announce(String what) {
    long seconds = Duration.ofNanos(System.nanoTime() - startNs).toSeconds();
    out.printf("[%d/%d, %d s] %s%n", ++step, STEPS, seconds, what).flush();
  }

  private static Deadline deadline() {
    return Deadline.after(STEP_TIMEOUT);
  }
}
