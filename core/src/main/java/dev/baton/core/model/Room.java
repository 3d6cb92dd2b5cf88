package dev.baton.core.model;

import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Queues;
import java.util.Locale;
import java.util.Optional;

/**
 * What a node has to spare, as a percentage of each resource. It is 100 while nothing waits for the
 * resource, and zero once a queue stands in front of it. Each node measures its own and puts it in
 * every envelope, so all nodes see the same.
 *
 * @param loop of the protocol loop, and of the cores that it waits for
 * @param disk of its speed, not of its space
 * @param link of the node's own connection to the network, which the ways to all its peers share
 */
public record Room(int loop, int disk, int link) {
  /** That of a node that is down. */
  public static final Room NONE = new Room(0, 0, 0);

  /** With less of a resource spare, a node is full. The rest is for bursts. */
  public static final int RESERVE = 15;

  /** A loop that is this late with no work of its own waits for a core. */
  private static final int IDLE_LAG_MS = 10;

  /** How late a loop is at half of the load that it can carry. */
  private static final int HALF_FULL_LAG_MS = 2;

  // At these a node of an earlier build has no room.
  private static final int FULL_BACKLOG_PERCENT = 50;
  private static final int FULL_SYNC_MS = 100;
  private static final int FULL_ROUND_TRIP_MS = 400;

  public enum Resource {
    LOOP,
    DISK,
    LINK;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** In the last fraction of a second. Even a node at its limit has such moments with room. */
  public static Room of(NodeState node) {
    return node.hasQueues() ? of(node.getQueues()) : ofEarlierBuild(node);
  }

  /** The mean of the last few seconds, which is the one to give a node more work by. */
  public static Room usualOf(NodeState node) {
    return node.hasUsualQueues() ? of(node.getUsualQueues()) : ofEarlierBuild(node);
  }

  /**
   * How much of what its loop could carry a node carries, and over 100 if it waits for a core.
   *
   * <p>The share of time with work overstates that, as a loop with more to do gathers more in each
   * turn: it is 85% at a third of the most, and 95% at five sixths. Its fourth power is near the
   * truth. A loop that loses its core at times is fuller than that, which shows as a queue's delay
   * does. See journal/room-of-a-loop.md.
   */
  public static int loopPercent(NodeState node) {
    double occupied = Math.max(node.getBusyPercent(), node.getOccupiedPercent()) / 100.0;
    double lagMs = node.getLagMs();
    double byLag = Math.min(occupied, lagMs / (lagMs + HALF_FULL_LAG_MS));
    double late = lagMs / (IDLE_LAG_MS + node.getBusyPercent() / 3.0);
    return (int) (100 * Math.max(Math.max(StrictMath.pow(occupied, 4), byLag), late));
  }

  public int spare(Resource resource) {
    return switch (resource) {
      case LOOP -> loop;
      case DISK -> disk;
      case LINK -> link;
    };
  }

  /** What is spare of the scarcest resource. */
  public int least() {
    return spare(scarcest());
  }

  public Resource scarcest() {
    return disk <= Math.min(loop, link)
        ? Resource.DISK
        : loop <= link ? Resource.LOOP : Resource.LINK;
  }

  /** Whether work that could go elsewhere, or wait, should do so. */
  public boolean isFull() {
    return least() < RESERVE;
  }

  /**
   * Copies fill a disk or a link and then yield it, but a full loop has only less work to hope for.
   */
  public boolean isLoopFull() {
    return loop < RESERVE;
  }

  /** Whether some resource is used up, so that more work would only queue. */
  public boolean isShort() {
    return least() == 0;
  }

  public Optional<Resource> shortOf() {
    return isShort() ? Optional.of(scarcest()) : Optional.empty();
  }

  private static Room of(Queues queues) {
    return new Room(
        spare(queues.getLoopPercent()),
        spare(queues.getDiskPercent()),
        spare(queues.getLinkPercent()));
  }

  private static Room ofEarlierBuild(NodeState node) {
    // The loop times a sync, which adds up to two of its turns. It is late by half a turn.
    int syncMs = node.getSyncMs() - 4 * node.getLagMs();
    int backlog = 100 * node.getBacklogPercent() / FULL_BACKLOG_PERCENT;
    return new Room(
        spare(loopPercent(node)),
        spare(Math.max(backlog, 100L * syncMs / FULL_SYNC_MS)),
        spare(100L * node.getRoundTripMs() / FULL_ROUND_TRIP_MS));
  }

  private static int spare(long queuePercent) {
    return Math.clamp(100 - queuePercent, 0, 100);
  }
}
