package dev.baton.core.service;

import dev.baton.core.call.Service;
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
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Import;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands before the {@link DataService} of a partition that is being adopted from Apache Kafka. It
 * appends the steps of the adoption, and keeps producers' batches out while Kafka takes the writes.
 *
 * <p>Between the two writers it holds batches, as a refused producer would only back off and come
 * back. The fold refuses them too. Only against an operator's unclean election in Kafka, which no
 * log can fence, does a held partition also need a lease from the importer.
 */
final class UpstreamService implements Service {
  /** A cut takes about a third of this. A longer hold would delay a client that is just stale. */
  static final long MAX_HOLD_MS = 500;

  private static final long MAX_HELD_BYTES = 8 << 20;

  private record Held(Request request, Consumer<Reply> done) {}

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final Service data;
  private final MemberClocks clocks;
  private final Retention retention;
  private final WriteBudget.Account writes;
  private final PacedQueue history;
  private final KafkaTopicChecks topicChecks;
  private final List<Held> held = new ArrayList<>();
  private long heldBytes;
  private Scheduler.@Nullable Timer holdEnd;
  private int returnsUnderWay;
  private long leaseEndMs = Long.MIN_VALUE;

  UpstreamService(
      Host host,
      Replica replica,
      Leadership term,
      Service data,
      MemberClocks clocks,
      Retention retention,
      WriteBudget.Account writes,
      PacedQueue history,
      KafkaTopicChecks topicChecks) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.data = data;
    this.clocks = clocks;
    this.retention = retention;
    this.writes = writes;
    this.history = history;
    this.topicChecks = topicChecks;
    // An Adopt may be among the entries that the term has inherited.
    term.whenOpen(this::releaseIfSettled);
    term.whenEnded(() -> takeHeld().forEach(it -> it.done().accept(Replies.of(Status.NO_LEADER))));
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    if (request.getWrite().hasUpstream()) {
      admit(request.getWrite().getUpstream(), done);
    } else if (request.hasBarrier()) {
      data.handle(request, bounds -> done.accept(withOpenEnd(bounds)));
    } else if (request.getWrite().hasCommit() || request.hasReadCommit()) {
      // A deleted topic's offsets would make a group skip the records of its successor.
      topicChecks.guardOffset(replica.id().topic(), it -> data.handle(request, it), done);
    } else if (!needsWriter(request)) {
      data.handle(request, done);
    } else if (isClosed() && isBetweenWriters() && heldBytes < MAX_HELD_BYTES) {
      hold(new Held(request, done));
    } else {
      serveOrRefuse(request, done);
    }
  }

  @Override
  public boolean takesForked(Request request) {
    return !topicChecks.areNeeded() && !isClosed() && data.takesForked(request);
  }

  private static boolean needsWriter(Request request) {
    Entry write = request.getWrite();
    return write.hasRecords() || write.hasBegin() || write.hasTrim() || request.hasFindRetry();
  }

  private void serveOrRefuse(Request request, Consumer<Reply> done) {
    if (isClosed()) {
      done.accept(Replies.LED_BY_KAFKA);
    } else if (Adoptions.isUnreleased(replica.route()) && cannotGoBack(request.getWrite())) {
      done.accept(
          Replies.refused(
              "a partition takes no transactions or scheduled messages while it can go back to"
                  + " Kafka: run `baton move release` first"));
    } else {
      data.handle(request, topicChecks.guard(replica.id().topic(), done));
    }
  }

  /** Kafka would get neither a pending message nor the coordinator of an open transaction. */
  private static boolean cannotGoBack(Entry write) {
    Records batch = write.getRecords();
    return write.hasBegin() || batch.hasTransactional() || batch.getScheduledCount() > 0;
  }

  /** Kafka's log is ahead of this copy, so no offset may be called out of range. */
  private Reply withOpenEnd(Reply bounds) {
    return Replies.isOk(bounds) && Routes.isOnKafka(replica.route())
        ? bounds.toBuilder().setNextOffset(Long.MAX_VALUE).setLedByKafka(true).build()
        : bounds;
  }

  private void admit(UpstreamChange change, Consumer<Reply> done) {
    int bytes = change.getSerializedSize();
    Reply tooLarge =
        refusalForSize(change.hasProve() ? change.getProve().getTail() : change.getImport());
    if (change.hasLease()) {
      done.accept(takeLease(change.getLease()));
    } else if (tooLarge != null) {
      done.accept(tooLarge);
    } else if (!change.hasImport()) {
      propose(change, done);
    } else if (change.getImport().getIsHistory()) {
      history.add(bytes, spent -> copy(change, done.andThen(_ -> spent.accept(bytes))));
    } else {
      copy(change, done);
    }
  }

  private Reply takeLease(UpstreamChange.Lease lease) {
    if (lease.getNode() != host.node()) {
      return Replies.refused("the lease is by another node's clock");
    }
    leaseEndMs = lease.getUntilMs();
    releaseIfSettled();
    return Replies.OK;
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
    int returns = change.hasReturn() ? 1 : 0;
    returnsUnderWay += returns;
    term.propose(
        Entry.newBuilder().setUpstream(stamped).setFeatureLevel(featureLevel()),
        reply -> {
          returnsUnderWay -= returns;
          releaseIfSettled();
          retention.onAppended();
          done.accept(reply);
        });
  }

  private void stamp(Import.Builder batches) {
    batches
        .setTombstoneMs(Long.MIN_VALUE)
        .setAppendTimeMs(clocks.appendMs())
        .setChunkBytes(retention.chunkBytes())
        .setChunkMs(retention.chunkMs());
    if (featureLevel() == FeatureLevel.EXACT_IMPORTS) {
      batches.setFeatureLevel(FeatureLevel.EXACT_IMPORTS);
    } else {
      batches.clearProducersAsOf();
    }
    if (host.directory().nodeState().getFeatureLevel() < FeatureLevel.IMPORTED_FINGERPRINTS) {
      batches.getBatchesBuilderList().forEach(KafkaBatch.Builder::clearFingerprint);
    }
  }

  private int featureLevel() {
    return Math.clamp(
        host.directory().nodeState().getFeatureLevel(),
        FeatureLevel.ADOPTION,
        FeatureLevel.EXACT_IMPORTS);
  }

  private void hold(Held call) {
    held.add(call);
    heldBytes += call.request().getSerializedSize();
    if (holdEnd == null) {
      holdEnd = host.scheduler().after(MAX_HOLD_MS, this::release);
    }
  }

  private void releaseIfSettled() {
    if (term.takesWrites() && !(isClosed() && isBetweenWriters())) {
      release();
    }
  }

  private void release() {
    takeHeld().forEach(it -> serveOrRefuse(it.request(), it.done()));
  }

  private List<Held> takeHeld() {
    List<Held> all = List.copyOf(held);
    held.clear();
    heldBytes = 0;
    if (holdEnd != null) {
      holdEnd.cancel();
      holdEnd = null;
    }
    return all;
  }

  private boolean isClosed() {
    return returnsUnderWay > 0
        || topicChecks.doubts(replica.id().topic())
        || Routes.isOnKafka(replica.route())
        || (Adoptions.isUnreleased(replica.route()) && host.scheduler().nowMs() >= leaseEndMs);
  }

  /** Clients can hear that Kafka has elected this node before the node itself does. */
  private boolean isBetweenWriters() {
    Upstream upstream = replica.route().getUpstream();
    return switch (upstream.getPhase()) {
      case SHADOWING -> upstream.getCaughtUp() && upstream.getWish().getOnBaton();
      case PROVED, ADOPTED, RETURNED -> true;
      case BROKEN, UNRECOGNIZED -> false;
    };
  }
}
