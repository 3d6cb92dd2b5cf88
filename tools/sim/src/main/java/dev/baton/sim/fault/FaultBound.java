package dev.baton.sim.fault;

import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says which disks may lose their contents. A minority of each leg may, so each cluster of three or
 * more has one victim. It changes only after the realm has fully recovered, and never after a
 * flipped bit or a garbled record, which may still lie hidden. Beyond the bound any disk may be
 * wiped, but none may be restored or corrupted.
 */
public final class FaultBound {
  private static final int SMALLEST_CLUSTER_WITH_A_MINORITY = 3;

  private final Realm realm;
  private final Dice dice;
  private final boolean beyond;
  private final List<Machine> victims = new ArrayList<>();
  private final Map<Integer, List<MemoryDisk>> backups = new HashMap<>();

  public FaultBound(Realm realm, Dice dice, boolean beyond) {
    this.realm = realm;
    this.dice = dice;
    this.beyond = beyond;
  }

  /** Call this only while every partition is renewed and released. */
  public void onRecovered() {
    victims.clear();
  }

  void chooseVictims() {
    if (!victims.isEmpty()) {
      realm.trace().count("run: a storm comes before the last one's repairs end");
      return;
    }
    for (String name : List.of(Layout.OLD, Layout.NEW)) {
      List<Machine> cluster = realm.cluster(name);
      if (cluster.size() >= SMALLEST_CLUSTER_WITH_A_MINORITY) {
        var corrupt =
            cluster.stream().filter(machine -> machine.drive().mayHideDamage()).findFirst();
        victims.add(corrupt.orElseGet(() -> dice.pick(cluster)));
      }
    }
  }

  boolean isBeyond() {
    return beyond;
  }

  List<Machine> mayBeWiped() {
    return beyond ? realm.machines() : victims;
  }

  List<Machine> mayBeAltered() {
    return beyond ? List.of() : victims;
  }

  /** A machine's backups, from this storm and earlier ones. */
  List<MemoryDisk> backupsOf(Machine machine) {
    return backups.computeIfAbsent(machine.id(), _ -> new ArrayList<>());
  }
}
