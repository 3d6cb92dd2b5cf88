package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.BarrierRequest.FindEpochEnd;
import dev.baton.core.model.BarrierRequest.RenewReadLease;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.EpochStart;
import dev.baton.core.proto.Reply;
import dev.baton.core.state.DataContent;
import java.util.function.Consumer;

/** Tells readers where a user's partition starts and ends, and moves its start for clients. */
final class BoundsService {
  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final OtherReaders otherReaders;
  private final BoundLookups lookups;

  BoundsService(Host host, Replica replica, Leadership term, LookupBudget lookupBudget) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.otherReaders = new OtherReaders(host.scheduler());
    this.lookups = new BoundLookups(lookupBudget, host.scheduler().nowMs());
    term.whenEnded(lookups::forget);
  }

  void confirm(BarrierRequest asked, Consumer<Reply> done) {
    term.barrier(reply -> done.accept(Replies.isOk(reply) ? answer(asked, reply) : reply));
  }

  void renewLease(RenewReadLease lease, Consumer<Reply> done) {
    term.noteReadReplica(lease.node());
    otherReaders.onLeaseAsked();
    confirm(lease, done);
  }

  void deleteRecords(Entry trim, Consumer<Reply> done) {
    Consumer<Reply> trimmed = reply -> otherReaders.outlast(() -> done.accept(reply));
    term.propose(trim.toBuilder(), Replies.then(trimmed, done));
  }

  private Reply answer(BarrierRequest asked, Reply passed) {
    return lookups.onAnswer(asked, withBounds(passed, asked), host.scheduler().nowMs());
  }

  private Reply withBounds(Reply reply, BarrierRequest asked) {
    DataContent data = replica.state().data();
    long nextOffset = data.records().nextOffset();
    Reply.Builder bounds =
        reply.toBuilder()
            .setStartOffset(data.startOffset())
            .setOffset(data.endOffset())
            .setNextOffset(nextOffset);
    if (data.stableOffset() < data.endOffset()) {
      bounds.setStableOffset(data.stableOffset());
    }
    if (asked instanceof FindEpochEnd(int epoch)) {
      EpochStart next = data.epochStarts().after(epoch);
      bounds
          .setEndedEpoch(data.epochStarts().floor(epoch))
          .setEpochEndOffset(
              next == null ? nextOffset : Math.max(next.getOffset(), data.startOffset()));
    }
    return bounds.build();
  }
}
