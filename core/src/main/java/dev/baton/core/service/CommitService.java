package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CommitTable;
import java.util.function.Consumer;

/** Serves the offsets that groups commit in a user's partition. */
final class CommitService {
  /** Of commits, which are too small and too urgent to wait behind records. */
  private static final long MAX_UNCOMMITTED_BYTES = 64 << 20;

  private final Replica replica;
  private final Leadership term;
  private final LogService log;
  private final WriteBudget.Account writes;
  private final GroupBudget groupBudget;
  private final CommitEpochs epochs;

  CommitService(
      Host host,
      Replica replica,
      Leadership term,
      MemberClocks clocks,
      WriteBudget.Account writes,
      GroupBudget groupBudget) {
    this.replica = replica;
    this.term = term;
    this.writes = writes;
    this.groupBudget = groupBudget;
    this.log = new LogService(term);
    this.epochs = new CommitEpochs(host, replica, clocks);
    term.whenEnded(() -> groupBudget.forgetPromises(replica.id()));
  }

  void configure(Topic topic) {
    epochs.configure(topic);
  }

  void commit(Request request, Consumer<Reply> done) {
    Commit commit = request.getWrite().getCommit();
    if (!commit.getDecided() && epochs.isOfDeletedTopic(commit)) {
      refuseAsOfDeletedTopic(done);
      return;
    }
    Reply refusal =
        term.uncommittedBytes() - writes.bytesHeld() > MAX_UNCOMMITTED_BYTES
            ? BatchService.CANNOT_KEEP_UP
            : groupBudget.admit(replica, commit);
    if (refusal != null) {
      done.accept(refusal);
    } else if (epochs.isCopied(commit, request.getEpochIsUnread())) {
      Entry.Builder bare =
          request.getWrite().toBuilder().setCommit(commit.toBuilder().setLeaderEpoch(-1));
      log.handle(request.toBuilder().setWrite(bare).build(), done);
    } else {
      log.handle(request, done);
    }
  }

  /** A transaction's offset is judged now, as nothing may refuse it after the decision. */
  void promise(Commit pending, Consumer<Reply> done) {
    if (epochs.isOfDeletedTopic(pending)) {
      refuseAsOfDeletedTopic(done);
    } else {
      done.accept(groupBudget.promise(replica, pending));
    }
  }

  /** Only a leader that has not been deposed knows the latest epoch. */
  private void refuseAsOfDeletedTopic(Consumer<Reply> done) {
    Reply refusal = Replies.refused("the offset was read from a deleted topic of this name");
    term.barrier(Replies.then(_ -> done.accept(refusal), done));
  }

  /** After this read, no earlier coordinator's commit can land and contradict it. */
  void read(Request.ReadCommit read, Consumer<Reply> done) {
    Fence fence = read.getFence();
    Consumer<Reply> answer =
        reply -> {
          CommitTable commits = replica.state().data().commits();
          Commit commit = commits.of(read.getGroup());
          if (!Replies.isOk(reply)) {
            done.accept(reply);
          } else if (commits.fence(fence.getShard()) > fence.getShardEpoch()) {
            done.accept(Replies.of(Status.FENCED));
          } else if (commit != null && epochs.misleads(commit)) {
            done.accept(
                Reply.newBuilder().setCommit(commit.toBuilder().setLeaderEpoch(-1)).build());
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

  void list(Request.ListCommits list, Consumer<Reply> done) {
    term.barrier(Replies.then(_ -> done.accept(replica.state().data().commits().list(list)), done));
  }
}
