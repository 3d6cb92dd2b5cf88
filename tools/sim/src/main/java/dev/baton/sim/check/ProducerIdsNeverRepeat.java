package dev.baton.sim.check;

import dev.baton.core.proto.Member;
import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;

/**
 * No two producers in a realm, on either cluster, get the same id. Nor do two runs share a block,
 * where only their clocks would keep ids apart.
 */
public final class ProducerIdsNeverRepeat {
  private static final int COUNTER_BITS = 28;

  private final Map<Long, Integer> issuers = new HashMap<>();
  private final Map<Long, Member> owners = new HashMap<>();

  public void issued(Member by, long id) {
    int node = by.getNode();
    Member owner = owners.computeIfAbsent(id >> COUNTER_BITS, _ -> by);
    Violation.unless(
        owner.equals(by),
        this,
        () -> "node %d issued id %d of another run's block".formatted(node, id));
    Integer earlier = issuers.put(id, node);
    Violation.unless(
        earlier == null && id >= 0,
        this,
        () -> "node %d issued id %d, as node %d had done".formatted(node, id, earlier));
  }
}
