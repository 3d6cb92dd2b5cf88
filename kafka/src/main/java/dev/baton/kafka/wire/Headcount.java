package dev.baton.kafka.wire;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/** Counts a node's connections, and keeps the last of them for addresses that have few. */
final class Headcount {
  private final Map<InetAddress, Integer> byAddress = new HashMap<>();
  private int total;

  synchronized boolean enter(InetAddress address) {
    boolean crowded = total >= Limits.CONNECTIONS - Limits.RESERVED_CONNECTIONS;
    if (total >= Limits.CONNECTIONS
        || (crowded && byAddress.getOrDefault(address, 0) >= Limits.CROWDED_ADDRESS_CONNECTIONS)) {
      return false;
    }
    total++;
    byAddress.merge(address, 1, Integer::sum);
    return true;
  }

  synchronized void leave(InetAddress address) {
    total--;
    byAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
  }
}
