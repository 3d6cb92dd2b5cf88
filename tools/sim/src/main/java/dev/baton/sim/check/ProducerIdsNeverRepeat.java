package dev.baton.sim.check;

import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;

/** No two producers in a realm, on either cluster, get the same id. */
public final class ProducerIdsNeverRepeat {
  private final Map<Long, Integer> issuers = new HashMap<>();

  public void issued(int node, long id) {
    Integer earlier = issuers.put(id, node);
    Violation.unless(
        earlier == null && id >= 0,
        this,
        () -> "node %d issued id %d, as node %d had done".formatted(node, id, earlier));
  }
}
