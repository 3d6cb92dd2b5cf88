package dev.baton.control.operator;

import dev.baton.core.api.Access;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.BlockedUsers;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the users that a move's source blocks and its target does not. A block binds only its own
 * cluster until that retires, and its user could follow the partitions sooner.
 */
record BlocksLeftBehind(
    NodeDirectory directory, Access access, Move move, Map<Integer, NodeCount> counts) {
  /** The objection with its remedy, if there are any. */
  Optional<String> describe() {
    List<NodeCount> target = countsOf(move.getTo());
    if (!target.isEmpty() && target.stream().noneMatch(NodeCount::hasBlockedUsers)) {
      // An earlier build does not tell its blocks, so adding one would not end the objection.
      return Optional.empty();
    }
    var users = new TreeSet<>(newest(countsOf(move.getFrom())));
    newest(target).forEach(users::remove);
    return users.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%1$s users are blocked in %2$s, and not known to be in %3$s, such as %4$s; %5$s"
                .formatted(
                    users.size(),
                    move.getFrom(),
                    move.getTo(),
                    users.getFirst(),
                    remedy(users.getFirst())));
  }

  /** A removed user cannot be blocked anew, yet her certificate or token may still log in. */
  private String remedy(String user) {
    String form =
        access.knows(user)
            ? "run baton user block %1$s --cluster %3$s, or baton user unblock %1$s --cluster %2$s"
            : "that user has been removed, so run baton user unblock %1$s --cluster %2$s, but first deny the name in an ACL if it has a certificate or token";
    return form.formatted(user, move.getFrom(), move.getTo());
  }

  private List<NodeCount> countsOf(String cluster) {
    return directory.nodesOf(cluster).stream()
        .flatMap(node -> Stream.ofNullable(counts.get(node.getId())))
        .toList();
  }

  private static List<String> newest(List<NodeCount> ofCluster) {
    return ofCluster.stream()
        .map(NodeCount::getBlockedUsers)
        .max(Comparator.comparingLong(BlockedUsers::getVersion))
        .orElse(BlockedUsers.getDefaultInstance())
        .getNamesList();
  }
}
