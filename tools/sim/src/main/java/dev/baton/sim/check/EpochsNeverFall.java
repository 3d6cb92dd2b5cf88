package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.sim.world.Trace;
import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Leader epochs only rise: in the routes that a process gives out, with the version of a route, and
 * along the log. Each epoch has one leader.
 */
public final class EpochsNeverFall {
  private record View(Member node, long partition) {}

  private final Map<View, Integer> published = new HashMap<>();
  private final Map<Long, TreeMap<Long, Integer>> byVersion = new HashMap<>();
  private final Map<Long, Map<Integer, Integer>> leaders = new HashMap<>();
  private final Map<PartitionId, TreeMap<Long, Integer>> byOffset = new HashMap<>();

  public void published(Member node, PartitionId id, @Nullable Route route) {
    if (route == null) {
      throw new Violation("EpochsNeverFall", "node " + node.getNode() + " has no route for " + id);
    }
    long partition = route.getPartition();
    int epoch = route.getLeaderEpoch();
    Integer last = published.put(new View(node, partition), epoch);
    var versions = byVersion.computeIfAbsent(partition, _ -> new TreeMap<>());
    int leader =
        leaders
            .computeIfAbsent(partition, _ -> new HashMap<>())
            .computeIfAbsent(epoch, _ -> route.getLeader());
    Violation.unless(
        (last == null || last <= epoch)
            && fits(versions, route.getVersion(), epoch)
            && leader == route.getLeader(),
        this,
        () ->
            "node %d gives %s as {%s} after epoch %d. Node %d led it; epochs by version are %s"
                .formatted(node.getNode(), id, Trace.text(route), last, leader, versions));
  }

  void read(PartitionId partition, Batch batch) {
    var epochs = byOffset.computeIfAbsent(partition, _ -> new TreeMap<>());
    Violation.unless(
        fits(epochs, batch.getBaseOffset(), batch.getLeaderEpoch()),
        this,
        () ->
            "%s has {%s}; epochs by offset are %s".formatted(partition, Trace.text(batch), epochs));
  }

  /** Adds a point to a curve, and tells whether the curve still never falls. */
  private static boolean fits(NavigableMap<Long, Integer> curve, long at, int epoch) {
    var before = curve.floorEntry(at);
    var after = curve.ceilingEntry(at);
    curve.putIfAbsent(at, epoch);
    return (before == null || before.getValue() <= epoch)
        && (after == null || epoch <= after.getValue());
  }
}
