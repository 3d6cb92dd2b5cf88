package dev.baton.core.leg;

import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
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
  private Quorum() {}

  /** {@code agreeing} gives, for a member's node, the incarnation that agreed, if any did. */
  public static boolean isReached(Leg leg, IntFunction<@Nullable Member> agreeing) {
    int present = 0;
    int namedDisks = 0;
    int namedIncarnations = 0;
    for (int i = 0; i < leg.getMembersCount(); i++) {
      Member named = leg.getMembers(i);
      Member actual = agreeing.apply(named.getNode());
      if (actual != null) {
        present++;
        // A member that was down when it was named has no disk to lose, and is in no majority.
        namedDisks += named.getDisk() == 0 || actual.getDisk() == named.getDisk() ? 1 : 0;
        namedIncarnations += actual.getIncarnation() == named.getIncarnation() ? 1 : 0;
      }
    }
    int majority = leg.getMembersCount() / 2 + 1;
    return namedIncarnations >= majority
        || (present == leg.getMembersCount() && namedDisks >= majority);
  }
}
