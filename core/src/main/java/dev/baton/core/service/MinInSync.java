package dev.baton.core.service;

import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import org.jspecify.annotations.Nullable;

/**
 * A topic's {@code min.insync.replicas}, where it asks for more than the majority that every write
 * waits for. As in Kafka, it binds only producers with {@code acks=all}: their batches are refused
 * while too few members are in sync, and acknowledged only once that many have synced them.
 */
final class MinInSync {
  private final Replica replica;
  private final Leadership term;

  /** Zero if a majority is enough. */
  private int copies;

  MinInSync(Replica replica, Leadership term) {
    this.replica = replica;
    this.term = term;
  }

  void configure(int minInSyncReplicas) {
    int majority = replica.route().getLeg().getMembersCount() / 2 + 1;
    int wanted = minInSyncReplicas > majority ? minInSyncReplicas : 0;
    if (wanted != copies) {
      copies = wanted;
      term.commitAtCopies(copies);
    }
  }

  boolean exceedsMajority() {
    return copies > 0;
  }

  /** Whether enough members hold all that has been folded in. */
  boolean isMet() {
    return term.copiesOf(replica.state().index()) >= copies;
  }

  @Nullable Reply refusal() {
    int inSync = term.membersInSync();
    return inSync >= copies ? null : shortfall(Status.OVERLOADED, inSync);
  }

  /** A member may have been lost between the append and the commit. */
  Reply confirm(Reply outcome) {
    return !Replies.isOk(outcome) || isMet()
        ? outcome
        : shortfall(Status.TOO_FEW_COPIES, term.copiesOf(replica.state().index()));
  }

  private Reply shortfall(Status status, int inSync) {
    return Replies.of(
        status,
        "min.insync.replicas is %d, and %d of the partition's %d replicas are in sync"
            .formatted(copies, inSync, replica.route().getLeg().getMembersCount()));
  }
}
