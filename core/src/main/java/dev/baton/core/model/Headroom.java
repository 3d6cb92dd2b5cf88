package dev.baton.core.model;

import dev.baton.core.proto.NodeState;

/**
 * How much more work a node can take: the percentage of each resource that is free. It follows from
 * the state that the node puts in every envelope, so all nodes see the same.
 *
 * @param cpu of the protocol loop
 * @param disk of its speed, not of its space
 * @param link of the way to most of its neighbours
 * @param connections of those that its Kafka port allows
 */
public record Headroom(int cpu, int disk, int link, int connections) {
  /** That of a node that is down. */
  public static final Headroom NONE = new Headroom(0, 0, 0, 0);

  /** Kept free for bursts, so work that could go elsewhere, or wait, must leave this much. */
  public static final int RESERVE = 15;

  /** A disk whose syncs take this long, or a link whose round trips do, has no room. */
  private static final int FULL_SYNC_MS = 100;

  private static final int FULL_ROUND_TRIP_MS = 400;

  /** From here on the Kafka port holds back a good part of the writes. */
  private static final int FULL_BACKLOG_PERCENT = 50;

  /** A loop that is this late with no work of its own waits for a CPU. */
  private static final int IDLE_LAG_MS = 10;

  public static Headroom of(NodeState node) {
    return new Headroom(
        isLate(node) ? 0 : free(Math.max(node.getBusyPercent(), node.getOccupiedPercent()), 100),
        Math.min(
            free(node.getBacklogPercent(), FULL_BACKLOG_PERCENT),
            free(realSyncMs(node), FULL_SYNC_MS)),
        free(node.getRoundTripMs(), FULL_ROUND_TRIP_MS),
        free(node.getConnectionsPercent(), 100));
  }

  /** The room in the scarcest resource. */
  public int least() {
    return Math.min(Math.min(cpu, disk), Math.min(link, connections));
  }

  /** Whether the node may be given work that could go elsewhere, or wait. */
  public boolean hasRoom() {
    return least() > RESERVE;
  }

  /** Whether some resource is used up, so that more work would only queue. */
  public boolean isFull() {
    return least() == 0;
  }

  /**
   * A loop that must wait to be woken may seem idle, and only its lateness shows that it is full. A
   * busy loop's own turns also make it somewhat late.
   */
  private static boolean isLate(NodeState node) {
    return node.getLagMs() >= IDLE_LAG_MS + node.getBusyPercent() / 3;
  }

  /** The loop times a sync, which adds up to two of its turns. It is late by half a turn. */
  private static int realSyncMs(NodeState node) {
    return node.getSyncMs() - 4 * node.getLagMs();
  }

  private static int free(long used, int full) {
    return Math.clamp(100 - 100 * used / full, 0, 100);
  }
}
