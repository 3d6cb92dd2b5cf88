package dev.baton.faults.trial;

import dev.baton.faults.rig.Disks.FileKind;
import dev.baton.faults.rig.Node;
import java.util.List;
import java.util.Locale;

/** A way to break nodes. It lasts until {@link Trial#heal}. */
public enum Fault {
  KILL,
  FREEZE,
  /** Cut off from all other nodes, while clients still reach them. */
  ISOLATE,
  /** They hear the other nodes, and are not heard. */
  MUTE,
  /** They are heard, and hear nothing. */
  DEAFEN,
  /** Silent to clients too, with no connection reset. */
  UNPLUG,
  SLOW_CPU,
  SLOW_DISK,
  LOSSY_LINK,
  FAIL_FSYNC,
  FILL_DISK,
  WIPE,
  /** The disk goes back to its latest backup. */
  RESTORE,
  FLIP_IDENTITY,
  FLIP_MANIFEST,
  FLIP_JOURNAL,
  FLIP_STORE;

  public static final List<Fault> SLOWDOWNS = List.of(SLOW_CPU, SLOW_DISK, LOSSY_LINK);

  /** Whether acknowledged data may vanish from the disk, which the fault bound limits. */
  public boolean damagesDisk() {
    return switch (this) {
      case WIPE, RESTORE, FLIP_IDENTITY, FLIP_MANIFEST, FLIP_JOURNAL, FLIP_STORE -> true;
      default -> false;
    };
  }

  boolean isCut() {
    return this == ISOLATE
        || this == MUTE
        || this == DEAFEN
        || this == UNPLUG
        || this == LOSSY_LINK;
  }

  void inject(Trial trial, List<Node> victims) throws Exception {
    List<Node> others = trial.realm.nodes().stream().filter(n -> !victims.contains(n)).toList();
    switch (this) {
      case KILL -> trial.realm.kill(victims);
      case FREEZE -> trial.realm.freeze(victims);
      case ISOLATE -> trial.firewall.cut(victims, others);
      case MUTE -> trial.firewall.cutOneWay(victims, others);
      case DEAFEN -> trial.firewall.cutOneWay(others, victims);
      case UNPLUG -> trial.firewall.unplug(victims);
      case SLOW_CPU -> trial.slowdowns.starve(victims);
      case SLOW_DISK -> trial.slowdowns.delaySyncs(victims);
      case LOSSY_LINK -> trial.firewall.spoil(victims);
      case FAIL_FSYNC -> trial.damage.failFsync(victims);
      case FILL_DISK -> trial.damage.fill(victims);
      case WIPE -> trial.damage.wipe(victims);
      case RESTORE -> trial.damage.restore(victims);
      case FLIP_IDENTITY -> trial.damage.flipIdentity(victims);
      case FLIP_MANIFEST -> trial.damage.flip(victims, FileKind.MANIFEST);
      case FLIP_JOURNAL -> trial.damage.flip(victims, FileKind.JOURNAL);
      case FLIP_STORE -> trial.damage.flip(victims, FileKind.STORE);
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
