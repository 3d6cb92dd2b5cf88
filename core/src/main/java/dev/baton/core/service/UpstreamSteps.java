package dev.baton.core.service;

import dev.baton.core.codec.Payloads;
import dev.baton.core.history.PacedQueue;
import dev.baton.core.leg.FullDisks;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.FrontChange;
import dev.baton.core.proto.Import;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.UpstreamChange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends the steps of a partition's adoption. Batches first wait for room and for their pace. */
record UpstreamSteps(
    Host host,
    Replica replica,
    Leadership term,
    MemberClocks clocks,
    Retention retention,
    WriteBudget.Account writes,
    PacedQueue history) {
  void admit(UpstreamChange change, Consumer<Reply> done) {
    int bytes = change.getSerializedSize();
    Reply tooLarge =
        refusalForSize(change.hasProve() ? change.getProve().getTail() : change.getImport());
    if (tooLarge != null) {
      done.accept(tooLarge);
    } else if (!change.hasImport() && !change.getFront().hasForward()) {
      propose(change, done);
    } else if (change.getImport().getIsHistory()) {
      history.add(bytes, spent -> copy(change, done.andThen(_ -> spent.accept(bytes))));
    } else {
      copy(change, done);
    }
  }

  private @Nullable Reply refusalForSize(Import batches) {
    for (KafkaBatch batch : batches.getBatchesList()) {
      int bytes = batch.getPayload().size();
      long limit =
          bytes > BatchLimit.MIN_BYTES
              ? Shares.leastOfAll(host, replica.route(), NodeState::getLargestBatch)
              : Long.MAX_VALUE;
      if (bytes > limit) {
        return Replies.refused(Adoptions.tooLarge(batch.getBaseOffset(), bytes, limit)).toBuilder()
            .setTooLarge(true)
            .build();
      }
    }
    return null;
  }

  private void copy(UpstreamChange change, Consumer<Reply> done) {
    int bytes = change.getSerializedSize();
    int full = FullDisks.refusingMember(host.directory(), replica.route().getLeg(), host.node());
    if (full != 0 || bytes > writes.diskRoomBytes()) {
      done.accept(Replies.of(Status.DISK_FULL, "a member's disk has no room for Kafka's records"));
    } else if (host.journal().isOverrun()) {
      done.accept(Replies.of(Status.OVERLOADED, "the journal is behind"));
    } else {
      writes.whenRoomFor(
          bytes,
          () -> {
            writes.take(bytes);
            propose(change, done.andThen(_ -> writes.giveBack(bytes)));
          },
          () -> done.accept(Replies.of(Status.NO_LEADER)));
    }
  }

  private void propose(UpstreamChange change, Consumer<Reply> done) {
    if (!Payloads.areIntact(change)) {
      done.accept(Replies.of(Status.OVERLOADED, "a batch was damaged on its way from Kafka"));
      return;
    }
    UpstreamChange.Builder stamped = change.toBuilder();
    if (change.hasImport()) {
      stamp(stamped.getImportBuilder());
    } else if (change.hasProve()) {
      stamp(stamped.getProveBuilder().getTailBuilder());
    }
    term.propose(
        Entry.newBuilder().setUpstream(stamped).setFeatureLevel(levelOf(change)),
        reply -> {
          retention.onAppended();
          done.accept(reply);
        });
  }

  private void stamp(Import.Builder batches) {
    batches
        .setTombstoneMs(Long.MIN_VALUE)
        .setAppendTimeMs(clocks.appendMs())
        .setChunkBytes(retention.chunkBytes())
        .setChunkMs(retention.chunkMs())
        .setFeatureLevel(FeatureLevel.EXACT_IMPORTS);
    if (host.directory().nodeState().getFeatureLevel() < FeatureLevel.IMPORTED_FINGERPRINTS) {
      batches.getBatchesBuilderList().forEach(KafkaBatch.Builder::clearFingerprint);
    }
  }

  private int levelOf(UpstreamChange change) {
    FrontChange step = change.getFront();
    if (step.hasForward()
        || step.hasDropForwarded()
        || step.getDiverge().hasSameEpoch()
        || change.getImport().getDeletedCount() > 0) {
      return FeatureLevel.LOGGED_FORWARDS;
    }
    return replica.route().getUpstream().getFronted()
        ? FeatureLevel.CLIENT_ADOPTION
        : FeatureLevel.EXACT_IMPORTS;
  }
}
