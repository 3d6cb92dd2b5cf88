package dev.baton.kafka.shedding;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Usage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a producer without sequence numbers in order while it changes nodes. Two things would
 * reorder its batches, and no one could tell afterwards:
 *
 * <ul>
 *   <li>Its first batch to the new leader overtakes its last ones to the old, which take one hop
 *       more. So that first batch waits.
 *   <li>Its connection to the old leader is closed with several batches unread, and Java and
 *       kafka-python queue those again in reverse. So it is told to pause, and is closed in the
 *       pause.
 * </ul>
 */
public final class ProducerTraffic {
  /** The start that forwarded batches are given. The hop takes a millisecond or two. */
  private static final long HEAD_START_MS = 100;

  /** Long enough for the close, and about what a client's reconnection costs anyway. */
  private static final int PAUSE_MS = 100;

  /**
   * kafka-python throws away an answer that it reads together with the close, and sends the batch
   * again. So it gets the long silence of a fragile client, and a sweep's time on top.
   */
  private static final int FRAGILE_PAUSE_MS = 1_400;

  /** The last Produce of kafka-python, and one past that of kafkajs. */
  private static final short KAFKA_PYTHON_VERSION = 8;

  /** A shorter silence may be no more than the gap between two requests of a burst. */
  private static final long QUIET_MS = 15;

  private record Arrival(Client client, PartitionId partition) {}

  private final Broker broker;
  private final Scheduler scheduler;
  private final Redirects redirects;

  /** Bounded by the requests that a connection may have in flight. */
  private final Map<Arrival, List<Runnable>> waiting = new HashMap<>();

  /** Those that have waited. Each is forgotten once no newcomer would wait any more. */
  private final Set<Arrival> admitted = new HashSet<>();

  public ProducerTraffic(Broker broker, Redirects redirects) {
    this.broker = broker;
    this.scheduler = broker.scheduler();
    this.redirects = redirects;
  }

  /** Starts the write of a batch without sequence numbers, after the client's earlier ones. */
  public void admit(Client client, PartitionId partition, Runnable write) {
    var arrival = new Arrival(client, partition);
    List<Runnable> line = waiting.get(arrival);
    if (line != null) {
      line.add(write);
    } else if (redirects.expectsNewcomers(partition, broker.route(partition))
        && admitted.add(arrival)) {
      List<Runnable> writes = new ArrayList<>(List.of(write));
      waiting.put(arrival, writes);
      scheduler.after(HEAD_START_MS, () -> release(arrival, writes));
    } else {
      write.run();
    }
  }

  private void release(Arrival arrival, List<Runnable> writes) {
    waiting.remove(arrival);
    scheduler.after(Redirects.NEWCOMERS_MS, () -> admitted.remove(arrival));
    writes.forEach(Runnable::run);
  }

  /** Notes a producer that is due elsewhere, and cannot be told so in a response. */
  public void misdirected(Client client, short version) {
    Usage usage = client.usage();
    if (usage.misdirectedAtMs == Usage.NEVER) {
      usage.misdirectedAtMs = scheduler.nowMs();
      usage.survivesAClose &= usage.isJava || version != KAFKA_PYTHON_VERSION;
      usage.takesAPause = usage.survivesAClose || version >= KAFKA_PYTHON_VERSION;
    }
  }

  /** The throttle time for an answer. If there is one, the connection is closed during it. */
  public int pauseMs(Client client) {
    if (!client.usage().takesAPause || Shedder.overdueMs(client, scheduler.nowMs()) < 0) {
      return 0;
    }
    if (!client.usage().survivesAClose) {
      return FRAGILE_PAUSE_MS;
    }
    scheduler.after(
        2 * QUIET_MS,
        () -> {
          if (client.quietMs() > QUIET_MS) {
            client.closeIfQuiet();
          }
        });
    return PAUSE_MS;
  }
}
