package dev.baton.control.salvage;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.RouteTable;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Holdings.Copy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/** All that the nodes hold, as they said in one poll. */
public final class Inventory {
  /** By Raft's rule, so the best has every entry that any of the others knows to have committed. */
  private static final Comparator<Copy> BEST_LAST =
      Comparator.<Copy>comparingLong(copy -> copy.getLast().getLeg())
          .thenComparingLong(copy -> copy.getLast().getTerm())
          .thenComparingLong(copy -> copy.getLast().getIndex())
          .thenComparingLong(Copy::getIndex)
          .thenComparing(copy -> Routes.member(copy.getRoute().getLeg(), copy.getNode()) != null);

  private final List<Holdings> holdings;
  private final Map<PartitionId, List<Copy>> copies = new HashMap<>();

  /** A partition with no leader has nobody to announce its route, so the table learns it here. */
  public Inventory(List<Holdings> holdings, RouteTable routes) {
    this.holdings = holdings;
    for (Holdings held : holdings) {
      held.getDepartedList().forEach(routes::offer);
      for (Copy copy : held.getCopiesList()) {
        routes.offer(copy.getRoute());
        copies.computeIfAbsent(Routes.partition(copy.getRoute()), _ -> new ArrayList<>()).add(copy);
      }
    }
  }

  public List<Copy> copies(PartitionId partition) {
    return copies.getOrDefault(partition, List.of());
  }

  public Optional<Copy> best(PartitionId partition) {
    return copies(partition).stream().max(BEST_LAST);
  }

  /** Each node's floor, or zero where that is not above the leg that the node knows. */
  public LongStream floors(PartitionId partition) {
    return holdings.stream().mapToLong(held -> held.getFloorsOrDefault(partition.packed(), 0));
  }
}
