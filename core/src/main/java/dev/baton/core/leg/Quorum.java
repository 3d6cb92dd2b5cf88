package dev.baton.core.leg;

import dev.baton.core.model.Hot;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import dev.baton.core.route.DiskRollback;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for votes, commits and read barriers.
 *
 * <p>A restarted node may have an old or empty disk and cannot know it. Say that A and B stored an
 * entry, and B restarts from a backup: if B still counted, B and C could elect C without the entry.
 * So a majority counts only in the incarnations that the leg names. The alternative, every member
 * with most on their named disks, restarts a leg after a total power loss.
 */
public final class Quorum {
  /**
   * Each member's node, disk and incarnation, side by side, as a leader reads them for each entry.
   */
  @Hot private final long[] named;

  public Quorum(Leg leg) {
    named = new long[3 * leg.getMembersCount()];
    for (int i = 0; i < size(); i++) {
      Member member = leg.getMembers(i);
      named[3 * i] = member.getNode();
      named[3 * i + 1] = member.getDisk();
      named[3 * i + 2] = member.getIncarnation();
    }
  }

  /** {@code agreeing} gives, for a member's node, the incarnation that agreed, if any did. */
  public static boolean isReached(Leg leg, IntFunction<@Nullable Member> agreeing) {
    return new Quorum(leg).isReached(agreeing);
  }

  /** Whether the nodes that are up could go on with the leg. */
  public static boolean isUp(Leg leg, NodeDirectory directory) {
    return isReached(leg, directory::incarnation) && !isTurnedBack(leg, directory);
  }

  /**
   * Whether most members are on other disks, or on ones that a peer has seen further on. Those have
   * their named ids, but may lack what they had acknowledged just the same.
   */
  static boolean isTurnedBack(Leg leg, NodeDirectory directory) {
    int count = 0;
    for (Member named : leg.getMembersList()) {
      Member actual = directory.incarnation(named.getNode());
      NodeState state = directory.nodeState(named.getNode());
      if (actual != null
          && state != null
          && named.getDisk() != 0
          && (actual.getDisk() != named.getDisk() || DiskRollback.isBefore(named, state))) {
        count++;
      }
    }
    return count > leg.getMembersCount() / 2;
  }

  public int size() {
    return named.length / 3;
  }

  public int node(int place) {
    return (int) named[3 * place];
  }

  boolean isReached(IntFunction<@Nullable Member> agreeing) {
    int present = 0;
    int namedDisks = 0;
    int namedIncarnations = 0;
    for (int i = 0; i < size(); i++) {
      Member actual = agreeing.apply(node(i));
      if (actual != null) {
        long disk = named[3 * i + 1];
        present++;
        // A member that was down when it was named has no disk to lose, and is in no majority.
        namedDisks += disk == 0 || actual.getDisk() == disk ? 1 : 0;
        namedIncarnations += actual.getIncarnation() == named[3 * i + 2] ? 1 : 0;
      }
    }
    int majority = size() / 2 + 1;
    return namedIncarnations >= majority || (present == size() && namedDisks >= majority);
  }
}
