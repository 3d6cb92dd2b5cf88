package dev.baton.core.history;

import dev.baton.core.model.Digests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.LagSample;
import dev.baton.core.proto.Route;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A digest for each node of the terms that it leads, among users' partitions with copies on another
 * cluster. A node's {@link LagSample} speaks for a partition only if it has measured the very terms
 * that the reader's routes give it. A list of them would not fit in every envelope.
 */
public final class LedTerms {
  private final Map<Integer, Integer> digests = new HashMap<>();

  /** Takes any route, and ignores those that are not measured. */
  public void add(Route route) {
    if (Routes.partition(route).isData() && !route.getDeleted() && !farNodes(route).isEmpty()) {
      byte[] term =
          ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
              .putLong(route.getPartition())
              .putLong(route.getLeg().getNumber())
              .putInt(route.getLeaderEpoch())
              .array();
      digests.merge(route.getLeader(), Digests.checksum(term, term.length), Integer::sum);
    }
  }

  int digest(int leader) {
    return digests.getOrDefault(leader, 0);
  }

  public boolean areMeasuredIn(LagSample sample, int leader) {
    return sample.getAtMs() != 0 && sample.getLedTerms() == digest(leader);
  }

  /** The nodes outside the leg's cluster that follow its log. */
  static List<Integer> farNodes(Route route) {
    if (!route.hasPlanned() && !route.hasStandbys() && route.getFormerCount() == 0) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(route.getPlanned(), route.getStandbys()), route.getFormerList().stream())
        .filter(seats -> !seats.getCluster().equals(route.getLeg().getCluster()))
        .flatMap(seats -> seats.getNodesList().stream())
        .toList();
  }
}
