package dev.baton.core.leg;

import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.NodeState;

/**
 * A member whose disk is full counts as down for records, and as up for everything else.
 *
 * <p>While the others make a quorum, the leader sends it only what has committed without it. So it
 * is in no record's quorum, and may fold the record in without storing it ({@link Follower}). Once
 * they do not, the leader refuses records and sends it everything again, since the Trim or the
 * deletion that would free its disk then needs its vote.
 */
public final class FullDisks {
  private FullDisks() {}

  public static boolean isFull(NodeDirectory directory, int node) {
    NodeState state = directory.nodeState(node);
    return state != null && state.getDiskFull();
  }

  /** A member for whose full disk the leader must refuse records, or zero. */
  public static int refusingMember(NodeDirectory directory, Leg leg, int leader) {
    int full = directory.memberWithFullDisk(leg);
    if (full != 0 && isFull(directory, leader)) {
      return leader;
    }
    return full == 0 || hasQuorumWithRoom(directory, leg) ? 0 : full;
  }

  /** Whether the member is to be sent only what has committed. */
  static boolean isBypassed(NodeDirectory directory, Leg leg, int member) {
    return directory.memberWithFullDisk(leg) != 0
        && isFull(directory, member)
        && hasQuorumWithRoom(directory, leg);
  }

  /** Whether a member that folds the entry and stores nothing then lacks records. */
  static boolean leavesAHole(Entry entry) {
    return switch (entry.getBodyCase()) {
      case RECORDS, DELIVER, MARKER, UPSTREAM -> true;
      case COMPACT -> entry.getCompact().hasSwap() || entry.getCompact().hasRebuild();
      default -> false;
    };
  }

  /** Zero for a disk with room, one if it is low, and two if it is full. */
  static int shortage(NodeDirectory directory, int node) {
    NodeState state = directory.nodeState(node);
    return state == null ? 0 : state.getDiskFull() ? 2 : state.getDiskLow() ? 1 : 0;
  }

  /**
   * Whether a leader that is short of space should hand over to the heir. Even disks run low within
   * seconds of each other, so one that is only low needs an heir that is not filling up.
   */
  static boolean relieves(NodeDirectory directory, int heir, int leader) {
    NodeState state = directory.nodeState(heir);
    return shortage(directory, heir) < shortage(directory, leader)
        && (isFull(directory, leader) || (state != null && !state.getDiskFilling()));
  }

  private static boolean hasQuorumWithRoom(NodeDirectory directory, Leg leg) {
    return Quorum.isReached(
        leg, node -> isFull(directory, node) ? null : directory.incarnation(node));
  }
}
