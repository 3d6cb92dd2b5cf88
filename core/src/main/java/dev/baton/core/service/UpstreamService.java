package dev.baton.core.service;

import dev.baton.core.call.Service;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Entry;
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
  private final UpstreamSteps steps;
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
      UpstreamSteps steps,
      KafkaTopicChecks topicChecks) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.data = data;
    this.steps = steps;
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
  static boolean cannotGoBack(Entry write) {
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
    if (change.hasLease()) {
      done.accept(takeLease(change.getLease()));
      return;
    }
    int returns = change.hasReturn() ? 1 : 0;
    returnsUnderWay += returns;
    steps.admit(
        change,
        reply -> {
          returnsUnderWay -= returns;
          releaseIfSettled();
          done.accept(reply);
        });
  }

  private Reply takeLease(UpstreamChange.Lease lease) {
    if (lease.getNode() != host.node()) {
      return Replies.refused("the lease is by another node's clock");
    }
    leaseEndMs = lease.getUntilMs();
    releaseIfSettled();
    return Replies.OK;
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
