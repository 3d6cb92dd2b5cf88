package dev.baton.control.placement;

import dev.baton.core.proto.NodeInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Int2IntCounterMap;

/**
 * One measure of how much each node keeps, from its seats and its bytes, in units of a seat.
 *
 * <p>It is what a partition would add to the sum, over all nodes, of the squares of their seats and
 * of their disks' shares. So a large partition goes by bytes, and a small one by seats, which evens
 * out both. A step that lowers that sum cannot be part of a cycle.
 */
final class Loads {
  /** For a partition of mean size, how much more bytes count than seats. */
  private static final double WEIGHT_OF_BYTES = 16;

  private final List<NodeInfo> nodes;
  private final DiskLedger disks;
  private final Int2IntCounterMap seats = new Int2IntCounterMap(0);
  private long comingSeats;
  private long comingBytes;

  // Worked out when first needed, as the routes have all been counted by then.
  private double meanSeats;
  private double bytesPerSeat;

  /** What a partition that is seated here adds to a node's counts. */
  private int step = 1;

  Loads(List<NodeInfo> nodes, DiskLedger disks) {
    this.nodes = nodes;
    this.disks = disks;
  }

  int seats(int node) {
    return seats.get(node);
  }

  int step() {
    return step;
  }

  void count(Collection<Integer> members, int change) {
    members.forEach(node -> seats.addAndGet(node, change));
  }

  /** Notes a partition that a move has yet to bring, so that loads are judged by their end. */
  void expect(int replicas, long bytes) {
    comingSeats += replicas;
    comingBytes += replicas * bytes;
    bytesPerSeat = 0;
  }

  /** See {@link Placer#dealEvenly}. */
  void dealEvenly() {
    replaceByRanks(nodes, seats);
    step = nodes.size();
  }

  /** The node's load, as it counts for a partition of that size that it does not have. */
  double ofTaker(int node, long bytes) {
    return mix(Math.floorDiv(seats.get(node), step), shareInSeats(node, bytes / 2.0), bytes);
  }

  /** Whether the partition's seat is better on the taker. */
  boolean evensOut(int giver, int taker, long bytes) {
    return ofTaker(taker, bytes)
        < mix(seats.get(giver) - 1, shareInSeats(giver, -bytes / 2.0), bytes);
  }

  /** A difference in load: so many seats for a small partition, and a part of the mean load. */
  double margin(double leastSeats, double partOfMean, long bytes) {
    measure();
    return mix(Math.max(leastSeats, partOfMean * meanSeats), partOfMean * meanSeats, bytes);
  }

  /** How many seats a node will have on average. */
  double meanSeats() {
    measure();
    return meanSeats;
  }

  /** The same without the seats that a move has yet to bring. */
  double meanSeatsSoFar() {
    return nodes.stream().mapToInt(node -> seats.get(node.getId())).average().orElse(0);
  }

  /** What a node will hold on average, or what is negligible if that is more. */
  double meanBytes() {
    measure();
    return bytesPerSeat * meanSeats;
  }

  static void replaceByRanks(List<NodeInfo> nodes, Int2IntCounterMap counts) {
    List<Integer> ascending =
        nodes.stream().map(NodeInfo::getId).sorted(Comparator.comparingInt(counts::get)).toList();
    counts.clear();
    for (int rank = 0; rank < ascending.size(); rank++) {
      counts.addAndGet(ascending.get(rank), rank);
    }
  }

  private double shareInSeats(int node, double moreBytes) {
    measure();
    return moreBytes == 0 ? 0 : disks.share(node, moreBytes) / bytesPerSeat;
  }

  private double mix(double bySeats, double byBytes, long bytes) {
    double weight = WEIGHT_OF_BYTES * bytes / bytesPerSeat;
    return (bySeats + weight * byBytes) / (1 + weight);
  }

  /** Bytes fade out of the measure while the disks are all but empty. */
  private void measure() {
    if (bytesPerSeat == 0) {
      long allSeats = comingSeats;
      long allBytes = comingBytes;
      for (NodeInfo node : nodes) {
        allSeats += seats.get(node.getId()) / step;
        allBytes += disks.bytes(node.getId());
      }
      double count = Math.max(1, nodes.size());
      meanSeats = Math.max(1, allSeats / count);
      bytesPerSeat =
          Math.max(1, Math.max(allBytes / count, (double) disks.negligibleBytes()) / meanSeats);
    }
  }
}
