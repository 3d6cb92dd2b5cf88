package dev.baton.core.service;

import dev.baton.core.call.Service;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.state.CommitTable;
import dev.baton.core.state.DataContent;
import java.util.function.Consumer;

/** Serves a user's partition: records, offsets and groups' commits. */
final class DataService implements Service {
  private static final long MAX_UNCOMMITTED_BYTES = 64 << 20;

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final LogService log;
  private final Retention retention;
  private final Overtakers overtakers;
  private final Courier courier;
  private final Scales scales;
  private final ScheduleBudget scheduleBudget;
  private long timedAtMs;

  DataService(
      Host host,
      Replica replica,
      Leadership term,
      Retention retention,
      Courier courier,
      ScheduleBudget scheduleBudget) {
    this.courier = courier;
    this.scheduleBudget = scheduleBudget;
    this.host = host;
    this.timedAtMs = host.scheduler().nowMs();
    this.replica = replica;
    this.term = term;
    this.retention = retention;
    this.log = new LogService(term);
    this.scales = new Scales(host, replica, term);
    this.overtakers = new Overtakers(host, replica.id(), this::append);
    term.whenEnded(overtakers::unparkAll);
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    if (Requests.isProduce(request)) {
      produce(request.getWrite().getRecords(), done);
    } else if (request.hasBarrier()) {
      term.barrier(reply -> done.accept(Replies.isOk(reply) ? withBounds(reply) : reply));
    } else if (request.hasReadCommit()) {
      readCommit(request.getReadCommit(), done);
    } else {
      log.handle(request, done);
    }
  }

  private void produce(Records records, Consumer<Reply> done) {
    scales.onProduced(records.getPayload().size());
    Reply stored = replica.state().data().acknowledgeRetry(records);
    if (stored != null) {
      done.accept(stored);
    } else if (term.uncommittedBytes() > MAX_UNCOMMITTED_BYTES) {
      done.accept(Replies.of(Status.OVERLOADED, "the partition's members cannot keep up"));
    } else if (records.getScheduledCount() > 0 && !scheduleBudget.hasRoom(replica)) {
      done.accept(Replies.of(Status.OVERLOADED, "too many scheduled messages are pending"));
    } else {
      append(records, done);
    }
  }

  private void append(Records records, Consumer<Reply> done) {
    term.propose(
        entryOf(records),
        reply -> {
          overtakers.answerOrPark(records, reply, done);
          retention.onAppended();
          if (records.getScheduledCount() > 0) {
            courier.onScheduled(records);
            scheduleBudget.recountSoon();
          }
        });
  }

  private Entry.Builder entryOf(Records records) {
    Entry.Builder entry = Entry.newBuilder();
    Records.Builder stamped = retention.stamp(records);
    if (records.getReceivedBy() == 0) {
      stamped.setReceivedBy(host.node());
    }
    if (records.hasProducerId()
        && host.directory().standing().getFeatureLevel() >= FeatureLevel.STEADY_AGES) {
      long nowMs = host.scheduler().nowMs();
      stamped.setElapsedMs(nowMs - timedAtMs);
      timedAtMs = nowMs;
      entry.setFeatureLevel(FeatureLevel.STEADY_AGES);
    }
    return entry.setRecords(stamped);
  }

  private Reply withBounds(Reply reply) {
    DataContent data = replica.state().data();
    return reply.toBuilder().setStartOffset(data.startOffset()).setOffset(data.endOffset()).build();
  }

  /** After this read, no earlier coordinator's commit can land and contradict it. */
  private void readCommit(Request.ReadCommit read, Consumer<Reply> done) {
    Fence fence = read.getFence();
    Consumer<Reply> answer =
        reply -> {
          CommitTable commits = replica.state().data().commits();
          Commit commit = commits.of(read.getGroup());
          if (!Replies.isOk(reply)) {
            done.accept(reply);
          } else if (commits.fence(fence.getShard()) > fence.getShardEpoch()) {
            done.accept(Replies.of(Status.FENCED));
          } else {
            done.accept(commit == null ? Replies.OK : Reply.newBuilder().setCommit(commit).build());
          }
        };
    if (replica.state().data().commits().fence(fence.getShard()) < fence.getShardEpoch()) {
      term.propose(Entry.newBuilder().setFence(fence), answer);
    } else {
      term.barrier(answer);
    }
  }
}
