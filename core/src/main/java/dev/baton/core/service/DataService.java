package dev.baton.core.service;

import dev.baton.core.call.Service;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Replies;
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

  private final int node;
  private final Replica replica;
  private final Leadership term;
  private final LogService log;
  private final Retention retention;
  private final Overtakers overtakers;
  private final Courier courier;
  private final Scales scales;
  private final ScheduleBudget scheduleBudget;

  DataService(
      Host host,
      Replica replica,
      Leadership term,
      Retention retention,
      Courier courier,
      ScheduleBudget scheduleBudget) {
    this.courier = courier;
    this.scheduleBudget = scheduleBudget;
    this.node = host.node();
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
    if (request.getWrite().hasRecords()) {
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
    Records.Builder stamped = retention.stamp(records);
    term.propose(
        Entry.newBuilder()
            .setRecords(records.getReceivedBy() == 0 ? stamped.setReceivedBy(node) : stamped),
        reply -> {
          overtakers.answerOrPark(records, reply, done);
          retention.onAppended();
          if (records.getScheduledCount() > 0) {
            courier.onScheduled(records);
            scheduleBudget.recountSoon();
          }
        });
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
