package dev.baton.kafka.memory;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/** Counts a node's connections, and keeps the last of them for addresses that have few. */
public final class ConnectionQuotas {
  private final int limit;
  private final Map<InetAddress, Integer> byAddress = new HashMap<>();
  private int total;

  ConnectionQuotas(long maxOpenFiles, MemoryPlan memory) {
    long byFiles = maxOpenFiles - Math.min(maxOpenFiles / 4, Limits.OTHER_OPEN_FILES);
    limit = (int) Math.min(byFiles, memory.limit(HeapShare.CONNECTIONS));
  }

  static ConnectionQuotas ofThisProcess() {
    long maxOpenFiles =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : -1;
    return new ConnectionQuotas(
        maxOpenFiles > 0 ? maxOpenFiles : Long.MAX_VALUE, ProcessMemory.PLAN);
  }

  public int limit() {
    return limit;
  }

  /** At 100, the addresses that have many connections get no more. */
  public synchronized int usedPercent() {
    return Math.ceilDiv(100 * total, unreserved());
  }

  private int unreserved() {
    return limit - limit / Limits.RESERVED_CONNECTIONS_DIVISOR;
  }

  public synchronized boolean enter(InetAddress address) {
    boolean crowded = total >= unreserved();
    if (total >= limit
        || (crowded && byAddress.getOrDefault(address, 0) >= Limits.CROWDED_ADDRESS_CONNECTIONS)) {
      return false;
    }
    total++;
    byAddress.merge(address, 1, Integer::sum);
    return true;
  }

  public synchronized void leave(InetAddress address) {
    total--;
    byAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
  }
}
