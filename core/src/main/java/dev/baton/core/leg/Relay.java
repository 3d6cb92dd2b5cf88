package dev.baton.core.leg;

import dev.baton.core.codec.AppendMessage;
import dev.baton.core.model.Ballot;
import dev.baton.core.model.Hot;
import dev.baton.core.proto.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * Remembers which shadows a replica has been asked to feed.
 *
 * <p>Each such <em>assignment</em> stands until its giver changes it, their link is reset or its
 * leg ends. While a tree of relays is rearranged, a node may hold several, and a former giver's
 * last word may come after the new one's. So all are kept, and the one heard last is followed.
 * Following them all could let two relays keep each other's assignments alive for ever.
 */
final class Relay {
  /** The giver's term is zero if it is a relay too. */
  record Assignment(Member giver, Ballot ballot, List<Integer> shadows) {
    boolean isFromLeader() {
      return ballot.term() != 0;
    }
  }

  private final Replica replica;

  /** At most one from each node, in the order in which they were last heard. */
  @Hot private final List<Assignment> assignments = new ArrayList<>(0);

  Relay(Replica replica) {
    this.replica = replica;
  }

  List<Assignment> assignments() {
    return assignments;
  }

  List<Integer> shadows() {
    assignments.removeIf(
        assignment -> assignment.ballot().leg() < replica.persistent().legNumber());
    return assignments.isEmpty() ? List.of() : assignments.getLast().shadows();
  }

  /** A shadow may relay for a leader, and to nodes, that its own state does not name yet. */
  boolean concerns(int node) {
    for (int i = 0; i < assignments.size(); i++) {
      if (assignments.get(i).giver().getNode() == node
          || assignments.get(i).shadows().contains(node)) {
        return true;
      }
    }
    return false;
  }

  void onReset(int node) {
    assignments.removeIf(assignment -> assignment.giver().getNode() == node);
  }

  /** Whether the append is sure to leave the shadows as they are. */
  boolean isUnchangedBy(AppendMessage append) {
    return append.relayTo.isEmpty() ? assignments.isEmpty() : append.relayTo.equals(shadows());
  }

  void onAppend(Member from, AppendMessage append) {
    if (assignments.isEmpty() && append.relayTo.isEmpty()) {
      return;
    }
    var sender = new Ballot(append.leg, append.term);
    if (!isHeeded(sender, append)) {
      return;
    }
    var heard = new Assignment(from, sender, append.relayTo);
    List<Integer> before = shadows();
    assignments.removeIf(
        assignment ->
            assignment.giver().equals(from) || (assignment.isFromLeader() && heard.isFromLeader()));
    if (!heard.shadows().isEmpty()) {
      assignments.add(heard);
    }
    if (!shadows().equals(before)) {
      replica.retarget();
    }
  }

  private boolean isHeeded(Ballot sender, AppendMessage append) {
    boolean inTree = ReplicationTargets.isEveryone(replica.id());
    // Facts that were asked for have no round, and a snapshot may have been overtaken.
    if (append.relayTo.isEmpty() && (append.round == 0 || (inTree && append.snapshot != null))) {
      return false;
    }
    if (sender.term() == 0) {
      return inTree;
    }
    for (Assignment assignment : assignments) {
      if (assignment.isFromLeader() && assignment.ballot().compareTo(sender) > 0) {
        return false;
      }
    }
    return true;
  }
}
