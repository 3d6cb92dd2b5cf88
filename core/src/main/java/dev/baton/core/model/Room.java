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
    Headroom room = Headroom.of(node);
    return new Room(room.cpu(), room.disk(), room.link());
  }

  private static int spare(int queuePercent) {
    return Math.clamp(100 - queuePercent, 0, 100);
  }
}
