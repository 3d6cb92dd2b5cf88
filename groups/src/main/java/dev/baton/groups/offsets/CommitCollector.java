package dev.baton.groups.offsets;

import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;

/**
 * Rebuilds the {@link GroupTopicIndex} of a shard that {@code abandon} or {@code recover} has left
 * empty or out of date. The commits themselves are in the data partitions, but count only under the
 * creation id that the index has. Without it they would read as none, and their groups would skip.
 *
 * <p>So every partition is asked for the shard's commits, and each group takes the creation id of
 * its newest. Until then no answer about offsets is true. A group that was deleted just before the
 * loss can come back, if its commits had yet to be dropped.
 */
public final class CommitCollector {
  private static final int CALLS_AT_A_TIME = 32;
  private static final long RETRY_MS = 500;

  private static final Comparator<Token> ORDER =
      Comparator.comparingInt(Token::getShardEpoch).thenComparingLong(Token::getCounter);

  /** The commits of one creation of a group. */
  private static final class Found {
    final Set<Integer> topics = new TreeSet<>();
    Token newest = Token.getDefaultInstance();
  }

  private final GroupShard shard;
  private final Broker broker;
  private final ShardLog log;
  private final GroupTopicIndex topicIndex;
  private final Runnable onDelay;
  private final Runnable onDone;
  private final Queue<PartitionId> unasked = new ArrayDeque<>(0);

  /** By group and creation id. */
  private final Map<String, Map<Long, Found>> found = new LinkedHashMap<>();

  private int calls;

  /**
   * @param onDelay runs whenever the catalog or a partition has failed to answer
   */
  public CommitCollector(
      GroupShard shard,
      ShardLog log,
      GroupTopicIndex topicIndex,
      Runnable onDelay,
      Runnable onDone) {
    this.shard = shard;
    this.broker = shard.broker();
    this.log = log;
    this.topicIndex = topicIndex;
    this.onDelay = onDelay;
    this.onDone = onDone;
  }

  /** It is done at once unless the shard has been rebuilt. */
  public void start() {
    if (!shard.state().containsKey(GroupShard.REBUILT_KEY)) {
      onDone.run();
      return;
    }
    broker
        .topics()
        .confirm(
            reply -> {
              if (!Replies.isOk(reply) || log.isCatalogBehind()) {
                retry(this::start);
                return;
              }
              broker
                  .catalog()
                  .topics()
                  .forEach(it -> unasked.addAll(GroupTopicIndex.partitions(it)));
              askMore();
            });
  }

  private void askMore() {
    while (calls < CALLS_AT_A_TIME && !unasked.isEmpty()) {
      calls++;
      PartitionId partition = unasked.remove();
      broker.scheduler().soon(() -> ask(partition, Request.ListCommits.newBuilder()));
    }
    if (calls == 0) {
      found.forEach(this::adopt);
      found.clear();
      var write = KeyedWrite.newBuilder();
      write.addPairsBuilder().setKey(GroupShard.REBUILT_KEY);
      log.append(write, onDone);
    }
  }

  private void ask(PartitionId partition, Request.ListCommits.Builder page) {
    if (!log.isEnded()) {
      broker.call(
          partition,
          Request.newBuilder().setListCommits(page.setShard(shard.index())).build(),
          reply -> take(partition, page, reply));
    }
  }

  private void take(PartitionId partition, Request.ListCommits.Builder page, Reply reply) {
    boolean isDeleted =
        reply.getStatus() == Status.NOT_FOUND || broker.catalog().topic(partition.topic()) == null;
    if (isDeleted || (Replies.isOk(reply) && reply.getCommitsCount() == 0)) {
      calls--;
      askMore();
    } else if (Replies.isOk(reply)) {
      reply.getCommitsList().forEach(commit -> note(partition, commit));
      ask(partition, page.setAfterGroup(reply.getCommitsList().getLast().getGroup()));
    } else {
      retry(() -> ask(partition, page));
    }
  }

  private void note(PartitionId partition, Commit commit) {
    if (OffsetCleaner.isDeleted(shard, commit.getGroup(), commit.getGroupCreation())) {
      return;
    }
    Found own =
        found
            .computeIfAbsent(commit.getGroup(), _ -> new HashMap<>())
            .computeIfAbsent(commit.getGroupCreation(), _ -> new Found());
    own.topics.add(partition.topic());
    if (ORDER.compare(commit.getToken(), own.newest) > 0) {
      own.newest = commit.getToken();
    }
  }

  private void adopt(String group, Map<Long, Found> creations) {
    var latest =
        creations.entrySet().stream()
            .max(Comparator.comparing(it -> it.getValue().newest, ORDER))
            .orElseThrow();
    Token newest = latest.getValue().newest;
    Set<Integer> topics = latest.getValue().topics;
    GroupTopics known = topicIndex.of(group);
    var knownSince =
        Token.newBuilder()
            .setShardEpoch(known.getDeletedByEpoch())
            .setCounter(known.getDeletedByCounter())
            .build();
    if (known.getCreation() == latest.getKey()) {
      topics.addAll(known.getTopicsList());
      topicIndex.put(group, known.toBuilder().clearTopics().addAllTopics(topics).build());
    } else if (ORDER.compare(newest, knownSince) > 0) {
      topicIndex.put(
          group,
          GroupTopics.newBuilder()
              .setCreation(latest.getKey())
              .addAllTopics(topics)
              .setDeletedByEpoch(newest.getShardEpoch())
              .setDeletedByCounter(newest.getCounter())
              .build());
    }
  }

  private void retry(Runnable step) {
    if (!log.isEnded()) {
      onDelay.run();
      broker.scheduler().after(RETRY_MS, step);
    }
  }
}
