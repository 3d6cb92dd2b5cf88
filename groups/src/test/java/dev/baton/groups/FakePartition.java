package dev.baton.groups;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** The part of a data partition's fold that concerns coordinators. */
final class FakePartition {
  private static final Comparator<Token> ORDER =
      Comparator.comparingInt(Token::getShardEpoch).thenComparingLong(Token::getCounter);

  final FakeTransactions transactions = new FakeTransactions();
  final Map<String, Commit> commits = new HashMap<>();
  private final Map<Integer, Integer> fences = new HashMap<>();

  Reply apply(Request request) {
    if (request.hasListCommits()) {
      return list(request.getListCommits());
    } else if (request.getWrite().hasBegin()) {
      return Replies.of(transactions.begin(request.getWrite().getBegin().getTransaction()));
    } else if (request.getWrite().hasMarker()) {
      return transactions.mark(request.getWrite().getMarker());
    }
    return request.hasReadCommit()
        ? read(request.getReadCommit())
        : Replies.of(store(request.getWrite().getCommit()));
  }

  /** A page has one commit. */
  private Reply list(Request.ListCommits page) {
    var reply = Reply.newBuilder();
    commits.values().stream()
        .filter(it -> it.getToken().getShard() == page.getShard())
        .filter(it -> it.getGroup().compareTo(page.getAfterGroup()) > 0)
        .min(Comparator.comparing(Commit::getGroup))
        .ifPresent(reply::addCommits);
    return reply.build();
  }

  private Reply read(Request.ReadCommit read) {
    Fence fence = read.getFence();
    if (fences.merge(fence.getShard(), fence.getShardEpoch(), Math::max) > fence.getShardEpoch()) {
      return Replies.of(Status.FENCED);
    }
    Commit stored = commits.get(read.getGroup());
    return stored == null ? Replies.OK : Reply.newBuilder().setCommit(stored).build();
  }

  private Status store(Commit commit) {
    Token token = commit.getToken();
    Commit stored = commits.getOrDefault(commit.getGroup(), Commit.getDefaultInstance());
    if (commit.getDrop()) {
      if (commit.getGroupCreation() == stored.getGroupCreation()) {
        commits.remove(commit.getGroup());
      }
      return Status.OK;
    } else if (ORDER.compare(token, stored.getToken()) < 0) {
      return Status.SUPERSEDED;
    } else if (token.getShardEpoch() < fences.getOrDefault(token.getShard(), 0)
        && !commit.getDecided()) {
      return Status.FENCED;
    } else if (commit.getForbidRewind()
        && commit.getCommitter() == stored.getCommitter()
        && commit.getGroupCreation() == stored.getGroupCreation()
        && commit.getOffset() < stored.getOffset()) {
      return Status.REWIND;
    }
    commits.put(commit.getGroup(), commit);
    fences.put(token.getShard(), token.getShardEpoch());
    return Status.OK;
  }
}
