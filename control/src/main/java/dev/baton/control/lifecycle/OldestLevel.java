package dev.baton.control.lifecycle;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.state.MaintenanceTable;
import java.util.List;
import java.util.Optional;

/**
 * What a realm on the disks of an earlier release waits for. Until its catalog has {@link
 * FeatureLevel#OLDEST}, its nodes elect leaders and repair copies, but take no client, run no
 * controller and serve only control and the catalog. So no other code asks for a lower level.
 */
public final class OldestLevel {

  private OldestLevel() {}

  /** Why the catalog would refuse the raise, with the remedy. */
  static Optional<String> obstacle(MaintenanceTable table) {
    List<Integer> behind =
        table.activeNodes().stream()
            .filter(it -> it.getMaxFeatureLevel() < FeatureLevel.OLDEST)
            .map(NodeInfo::getId)
            .toList();
    if (!behind.isEmpty()) {
      return Optional.of(
          ("nodes %s last ran a build that is too old: start them with this one, on empty disks if"
                  + " theirs are lost, or run 'baton abandon' if their whole cluster is")
              .formatted(behind));
    }
    return table.isUpgrading()
        ? Optional.of("an upgrade is under way: run 'baton upgrade cancel'")
        : Optional.empty();
  }

  /** For a node that has yet to reach the level. */
  public static String whyAwaited(MaintenanceTable table) {
    return "the realm must first rise from feature level %d to %d, but %s"
        .formatted(
            table.featureLevel(),
            FeatureLevel.OLDEST,
            obstacle(table).orElse("that has yet to be heard from the catalog's leader"));
  }
}
