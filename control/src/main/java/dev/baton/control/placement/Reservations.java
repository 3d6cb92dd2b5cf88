package dev.baton.control.placement;

import static java.util.Objects.requireNonNullElse;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The seats that a move keeps for its large partitions. Disks end up even only if the largest are
 * placed first, and the small ones fill the gaps. But the largest are the busiest, and must not be
 * the first to reach nodes that have yet to compile their code. So they are placed first, and move
 * in their usual turn.
 */
public final class Reservations {
  /** A partition is large from this part of what a node will hold. */
  private static final double LARGE = 0.02;

  /** Choosing seats looks at every node, and these are all chosen in one turn of the loop. */
  private static final int MAX_NEW_IN_A_ROUND = 250;

  /** How far above the mean a node's seats may go, to spare one that copies may have filled. */
  private static final double MAX_EXCESS = 0.1;

  /** Of a heap's spare room. The rest is for partitions whose state is above the mean. */
  private static final double HEAP_FOR_EXCESS = 0.5;

  private final NodeDirectory directory;
  private double spareHeap = Double.POSITIVE_INFINITY;
  private Map<PartitionId, List<Integer>> seats = new HashMap<>();

  public Reservations(NodeDirectory directory) {
    this.directory = directory;
  }

  /** Takes the part of its even share of the state for which each node's heap has further room. */
  public void setSpareHeap(double share) {
    spareHeap = share;
  }

  /** Enters them in a round's placer, given the partitions that the move has yet to plan. */
  public void renew(Placer placer, Collection<Survey.Item> waiting) {
    double largeBytes = LARGE * placer.loads().meanBytes();
    List<Survey.Item> large =
        waiting.stream()
            .filter(item -> placer.bytes(item) > largeBytes)
            .sorted(Comparator.comparingLong(placer::bytes).reversed())
            .toList();
    var renewed = new HashMap<PartitionId, List<Integer>>();
    for (Survey.Item item : waiting) {
      List<Integer> earlier = seats.get(item.id());
      if (earlier != null && areStillFit(earlier, item, placer)) {
        reserve(item, earlier, placer, renewed);
      }
    }
    large.stream()
        .filter(item -> !renewed.containsKey(item.id()))
        .limit(MAX_NEW_IN_A_ROUND)
        .forEach(item -> reserve(item, placer.chooseForMove(item), placer, renewed));
    seats = renewed;
  }

  /** The partition's members, reserved or not, or none if too few nodes can take it. */
  public List<Integer> take(Survey.Item item, Placer placer) {
    List<Integer> reserved = giveBack(item, placer);
    return areStillFit(reserved, item, placer) && reserved.stream().noneMatch(this::isLoopFull)
        ? reserved
        : roundFullNodes(placer.chooseForMove(item), item, placer);
  }

  /**
   * Other seats than the chosen ones, if those would wait for a full node and others can take them.
   * A partition stays with nodes that have some of its history.
   */
  private List<Integer> roundFullNodes(List<Integer> chosen, Survey.Item item, Placer placer) {
    if (chosen.stream().noneMatch(node -> Windows.isFull(directory, node))
        || chosen.stream().anyMatch(node -> Routes.names(item.route(), node))) {
      return chosen;
    }
    double maxSeats =
        chosen.stream().anyMatch(this::isLoopFull)
            ? Double.POSITIVE_INFINITY
            : (1 + MAX_EXCESS) * placer.loads().meanSeats();
    // The move's gate counts on even shares of the rest, and no seat is evened out while it waits.
    double fitsHeap =
        placer.loads().meanSeatsSoFar() + HEAP_FOR_EXCESS * spareHeap * placer.loads().meanSeats();
    List<Integer> others =
        placer.choose(
            chosen.size(),
            List.of(),
            List.of(),
            node ->
                !Windows.isFull(directory, node)
                    && (chosen.contains(node)
                        || placer.seats(node) + 1 <= Math.min(maxSeats, fitsHeap))
                    && isFit(node, item, placer));
    return others.size() < chosen.size() || placer.spread().isCrowded(others) ? chosen : others;
  }

  private boolean isLoopFull(int node) {
    return directory.usualRoom(node).isLoopFull();
  }

  private List<Integer> giveBack(Survey.Item item, Placer placer) {
    List<Integer> reserved = requireNonNullElse(seats.remove(item.id()), List.of());
    placer.reserve(item, reserved, -1);
    return reserved;
  }

  private static void reserve(
      Survey.Item item, List<Integer> nodes, Placer placer, Map<PartitionId, List<Integer>> into) {
    if (!nodes.isEmpty()) {
      into.put(item.id(), nodes);
      placer.reserve(item, nodes, 1);
    }
  }

  private boolean areStillFit(List<Integer> nodes, Survey.Item item, Placer placer) {
    return nodes.size() == placer.replicas(item.id(), item.topic().getReplicas())
        && nodes.stream().allMatch(node -> isFit(node, item, placer));
  }

  private boolean isFit(int node, Survey.Item item, Placer placer) {
    return Placer.takesSeats(directory, node, item.id())
        && !directory.isSlow(node)
        && placer.hasRoom(node, item);
  }
}
