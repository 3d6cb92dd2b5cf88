package dev.baton.kafka.shedding;

import java.net.InetAddress;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * What shedding knows across client loops, since a client's next connection may land on another.
 * Any of them may use it.
 */
public final class SharedByLoops {
  final int loops;
  final LagMonitors monitors;

  /** For {@link EarlyReconnects}: the producers that have just been closed, by address. */
  final Map<InetAddress, Integer> expectedBack = new ConcurrentHashMap<>();

  /** For {@link Rebootstrap}. */
  final Map<ClientName, Queue<Rebootstrap.Attempt>> awaitingSpare = new ConcurrentHashMap<>();

  public SharedByLoops(int loops, LongSupplier nowMs) {
    this.loops = loops;
    this.monitors = new LagMonitors(nowMs);
  }

  public int loops() {
    return loops;
  }

  public LagMonitors monitors() {
    return monitors;
  }
}
