package dev.baton.faults.trial;

import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Disks;
import dev.baton.faults.rig.Disks.FileKind;
import dev.baton.faults.rig.Node;
import dev.baton.faults.rig.Realm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The faults of disks. Each leaves its victims stopped. */
final class Damage {
  /** How long a node gets to run into a fault of its disk. An idle one may never do so. */
  private static final Duration EXPOSURE = Duration.ofSeconds(15);

  private final Trial trial;

  /** By cluster, the node whose store may hold damage that status cannot show until it is read. */
  private final Map<String, Node> suspects = new HashMap<>();

  /** The faults that can miss, and have yet to hit. */
  private final Set<Fault> unfelt = EnumSet.of(Fault.FAIL_FSYNC, Fault.FILL_DISK, Fault.FLIP_STORE);

  Damage(Trial trial) {
    this.trial = trial;
  }

  /** At most one node of each cluster, so that no leg has more than one damaged member. */
  List<Node> withinBound(List<Node> victims) {
    Map<String, Node> chosen = new HashMap<>();
    victims.forEach(n -> chosen.putIfAbsent(n.cluster(), suspects.getOrDefault(n.cluster(), n)));
    return List.copyOf(chosen.values());
  }

  boolean wasFelt(Fault fault) {
    return !unfelt.contains(fault);
  }

  void wipe(List<Node> victims) throws IOException, InterruptedException {
    trial.realm.kill(victims);
    for (Node node : victims) {
      Disks.wipe(node);
      if (suspects.remove(node.cluster(), node)) {
        Disks.delete(Disks.backup(node));
      }
    }
  }

  /** A node with no backup gets one that is a few seconds old. */
  void restore(List<Node> victims) throws IOException, InterruptedException {
    for (Node node : victims) {
      if (!Files.exists(Disks.backup(node))) {
        trial.backUp(List.of(node));
        trial.watch.sleep(Duration.ofSeconds(3));
        trial.watch.awaitClean();
      }
    }
    trial.realm.kill(victims);
    for (Node node : victims) {
      Disks.restore(node);
    }
  }

  /** Flips one bit in every file of a kind. */
  void flip(List<Node> victims, FileKind kind) throws IOException, InterruptedException {
    trial.realm.kill(victims);
    for (Node node : victims) {
      List<Path> files = Disks.files(node.data(), kind);
      for (Path file : files) {
        Disks.flipBit(file, trial.random);
      }
      if (files.isEmpty() && kind != FileKind.STORE) {
        throw new Broken("node " + node + " has no file of the kind " + kind);
      }
      trial.log.note("flipped a bit in each of %d files of %s".formatted(files.size(), node));
      if (kind == FileKind.STORE && !files.isEmpty()) {
        unfelt.remove(Fault.FLIP_STORE);
        suspects.put(node.cluster(), node);
      }
    }
  }

  /** A node that cannot tell whose disk it has must refuse it. An operator then wipes it. */
  void flipIdentity(List<Node> victims) throws IOException, InterruptedException {
    flip(victims, FileKind.IDENTITY);
    trial.realm.start(victims);
    for (Node node : victims) {
      if (!halts(node)) {
        throw new Broken("node " + node + " runs on a disk whose identity is damaged");
      }
    }
    wipe(victims);
  }

  void failFsync(List<Node> victims) throws IOException, InterruptedException {
    for (Node node : victims) {
      Files.createFile(Realm.fsyncTrap(node));
    }
    for (Node node : victims) {
      halts(node);
      boolean sprung = !Files.deleteIfExists(Realm.fsyncTrap(node));
      if (sprung) {
        unfelt.remove(Fault.FAIL_FSYNC);
        if (trial.realm.isAlive(node) && !halts(node)) {
          throw new Broken("node " + node + " runs on after a failed fsync");
        }
      }
    }
    trial.realm.kill(victims);
  }

  /** A node whose reserve is taken from it refuses writes, and halts if it must write even so. */
  void fill(List<Node> victims) throws Exception {
    for (Node node : victims) {
      try (var _ = Disks.fill(node)) {
        if (halts(node) || trial.watch.ask(trial.watch::fullDisks).contains("node " + node)) {
          unfelt.remove(Fault.FILL_DISK);
        }
        trial.realm.kill(List.of(node));
      }
    }
  }

  private boolean halts(Node node) throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + EXPOSURE.toNanos();
    while (trial.realm.isAlive(node)) {
      if (System.nanoTime() > endNanos) {
        trial.log.note(node + " is still running");
        return false;
      }
      Thread.sleep(20);
    }
    trial.log.note(node + " halted: " + trial.realm.lastWords(node));
    return true;
  }
}
