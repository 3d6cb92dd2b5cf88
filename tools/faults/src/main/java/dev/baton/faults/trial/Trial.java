package dev.baton.faults.trial;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;

import ch.qos.logback.classic.LoggerContext;
import dev.baton.bench.client.Count;
import dev.baton.bench.report.Limits;
import dev.baton.bench.report.Report;
import dev.baton.bench.run.Bench;
import dev.baton.bench.run.BenchException;
import dev.baton.bench.run.ClientLog;
import dev.baton.core.api.Operator.MoveLimits;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Disks;
import dev.baton.faults.rig.EventLog;
import dev.baton.faults.rig.Firewall;
import dev.baton.faults.rig.Node;
import dev.baton.faults.rig.Realm;
import dev.baton.faults.rig.Slowdowns;
import dev.baton.faults.trial.Setup.Storage;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A fresh realm under the bench's load, for a script to break. It passes if no node stops by
 * itself, the move ends and status comes clean without help, and the bench, reading everything
 * back, finds no violation.
 */
public final class Trial {
  private static final int BUSY_CHECKPOINT_BYTES = 1 << 20;

  /** What happens to the realm once the load is warm. */
  public interface Script {
    void play(Trial trial) throws Exception;
  }

  /** The trial passed if there are no failures. The report is missing if the bench never ended. */
  public record Verdict(List<String> failures, @Nullable Report report) {}

  public final Setup setup;
  public final Realm realm;
  public final Firewall firewall = new Firewall("baton_faults");
  public final Watch watch;
  public final EventLog log;
  public final RandomGenerator random;
  public final Striker strike;
  final Slowdowns slowdowns;
  final Damage damage = new Damage(this);

  private final Path folder;
  private final Scout scout = new Scout(this);
  private final List<Node> mounted = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private @Nullable Bench bench;
  private @Nullable Report report;
  private String source = Realm.OLD;
  private boolean hasMoved;

  public Trial(Path folder, Setup setup, long seed, EventLog log)
      throws IOException, InterruptedException {
    this.folder = folder;
    this.setup = setup;
    this.log = log;
    strike = new Striker(this, scout);
    random = new SplittableRandom(seed);
    realm = new Realm(folder.resolve("realm"));
    slowdowns = new Slowdowns(realm);
    watch = new Watch(realm, () -> bench != null && bench.progress().violations() > 0);
  }

  /** Always stops the nodes. Deletes the trial's folder, unless it failed. */
  public Verdict run(Script script) throws IOException, InterruptedException {
    try {
      Bench load = begin();
      script.play(this);
      heal();
      settle();
      log.note("status is clean (" + watch.phases() + "); reading back");
      judge(
          setup.keepsAllRecords() ? load.readBack(Realm.bootstrap(realm.nodes())) : load.finish());
      realm.requireNoCrash();
    } catch (Exception e) {
      failures.add(e instanceof Broken ? String.valueOf(e.getMessage()) : e.toString());
      log.note("broken: " + failures.getLast());
      keepEvidence();
    } finally {
      end();
    }
    return new Verdict(List.copyOf(failures), report);
  }

  /** The cluster that the latest move leaves. */
  public String source() {
    return source;
  }

  public String target() {
    return source.equals(Realm.OLD) ? Realm.NEW : Realm.OLD;
  }

  /** Moves everything off a cluster. A rate of zero leaves the pace to Baton. */
  public void moveFrom(String cluster, int handoffsPerSecond, long copyBytesPerSecond)
      throws IOException, InterruptedException {
    source = cluster;
    hasMoved = true;
    log.note(
        "move to %s, at %d handoffs and %d bytes a second"
            .formatted(target(), handoffsPerSecond, copyBytesPerSecond));
    var request =
        new MoveRequest(source, target(), List.of(), handoffsPerSecond, copyBytesPerSecond);
    watch.insist("the move", () -> realm.admin(realm.awake()).startMove(request));
  }

  /** Resumes the latest move, and raises its limits to what Baton would allow by itself. */
  public void hurry() throws IOException, InterruptedException {
    moveFrom(source, 0, 0);
    var defaults = new MoveLimits(400, 100_000_000, 0);
    watch.insist("the limits", () -> realm.admin(realm.awake()).limitMove(defaults));
  }

  /** Waits for the move's end and a clean status. Returns the cluster that has the partitions. */
  public String settle() throws IOException, InterruptedException {
    watch.awaitMoveEnd();
    watch.awaitClean();
    return hasMoved ? target() : source;
  }

  /** Fails if every try of a fault met an idle node or an empty store, and so tested nothing. */
  public void requireFelt(Fault fault) {
    if (!(fault.isCut() ? firewall.hasDropped() : damage.wasFelt(fault))) {
      throw new Broken(fault + " never took effect");
    }
  }

  /** Ends every cut and pause, and starts every stopped node. */
  public void heal() throws IOException, InterruptedException {
    firewall.clear();
    slowdowns.clear();
    realm.thaw();
    realm.start(realm.stopped());
    log.note("healed");
  }

  /** Restarts a node on a disk of this size. */
  public void shrinkDisk(Node node, long bytes) throws IOException, InterruptedException {
    realm.kill(List.of(node));
    Disks.mount(node, bytes);
    mounted.add(node);
    realm.start(List.of(node));
    watch.awaitClean();
  }

  /** Copies the disks of running nodes, as snapshots of their volumes would. */
  public void backUp(List<Node> nodes) throws IOException, InterruptedException {
    log.note("back up " + nodes);
    for (Node node : nodes) {
      realm.freeze(List.of(node));
      Disks.backUp(node);
      realm.thaw();
    }
  }

  private Bench begin() throws Exception {
    realm.create(setup.oldNodes(), setup.newNodes(), setup.zones());
    if (setup.storage() != Storage.DEFAULT) {
      realm.kill(realm.nodes());
      for (Node node : realm.nodes()) {
        String setting = "checkpoint.bytes=" + BUSY_CHECKPOINT_BYTES + "\n";
        Files.writeString(node.folder().resolve("node.properties"), setting, APPEND);
        if (setup.storage() == Storage.FILLABLE) {
          Disks.mount(node);
          mounted.add(node);
        }
      }
      realm.start(realm.nodes());
    }
    watch.awaitClean();
    ((LoggerContext) LoggerFactory.getILoggerFactory()).reset(); // Closes the last trial's log.
    ClientLog.writeTo(folder.resolve("clients.log"));
    Bench load = Bench.start(setup.load(), Realm.bootstrap(realm.cluster(Realm.OLD)));
    bench = load;
    load.awaitWarm();
    scout.findGroups();
    log.note("the load is warm: " + setup);
    return load;
  }

  private void judge(Report found) throws IOException {
    report = found;
    failures.addAll(found.failures(Limits.NONE));
    if (setup.compacts() && found.counts().getOrDefault(Count.COMPACTED.key, 0L) == 0) {
      failures.add("no reader found that compaction had removed anything");
    }
    if (found.traffic().failed() > 0) {
      // No fault lasts as long as a stock producer keeps trying.
      List<String> causes =
          found.incidents().stream()
              .filter(incident -> incident.kind().startsWith("send"))
              .map(incident -> incident.kind() + ", first on " + incident.firstDetail())
              .toList();
      failures.add(found.traffic().failed() + " sends failed: " + causes);
    }
    Files.writeString(folder.resolve("report.json"), found.toJson(Limits.NONE));
  }

  /** Saves each node's view, and lets the bench name the violations that it has seen. */
  private void keepEvidence() throws IOException, InterruptedException {
    for (Node node : realm.awake()) {
      String view;
      try {
        var admin = realm.admin(List.of(node));
        view = admin.status() + "\n" + admin.moveStatus();
        view += admin.partitions().stream().map(each -> "\n" + each).collect(joining());
      } catch (AdminException e) {
        view = e.toString();
      }
      Files.writeString(node.folder().resolve("status.txt"), view + "\n");
    }
    if (bench != null && report == null && bench.progress().violations() > 0) {
      heal();
      try {
        judge(bench.finish());
      } catch (BenchException e) {
        failures.add(e.toString());
      }
    }
  }

  private void end() throws IOException, InterruptedException {
    if (bench != null) {
      bench.close();
    }
    firewall.clear();
    slowdowns.clear();
    realm.killAll();
    for (Node node : mounted) {
      Disks.unmount(node);
    }
    if (failures.isEmpty()) {
      Disks.delete(folder);
    }
  }
}
