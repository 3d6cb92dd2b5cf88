package dev.baton.groups.offsets;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.TransactionRows;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.proto.OffsetsRow;
import dev.baton.groups.proto.OffsetsRow.Offset;
import dev.baton.groups.proto.OffsetsRow.Pending;
import dev.baton.groups.shard.ShardLog;
import dev.baton.groups.transactions.OwedCalls;
import dev.baton.groups.transactions.RowTable;
import dev.baton.groups.transactions.ServedClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The offsets that open transactions hold for a shard's groups. They wait in the shard's own log,
 * so whichever coordinator gives their partitions to another member knows of them.
 *
 * <p>The shard takes part in a transaction as a data partition does. On a commit marker it stores
 * the offsets with the tokens that they got on arrival, despite any fence since. So a repeat
 * changes nothing, and only a commit that was validated later replaces them.
 */
public final class PendingOffsets {
  /** What has become of a transaction's pending offsets. */
  enum Outcome {
    SETTLED,
    OPEN,
    UNKNOWN
  }

  /** Notes a transactional id's markers while a request waits for its enrolment. */
  final class Watch {
    private final String id;
    private final Set<Transaction> marked = new HashSet<>();

    private Watch(String id) {
      this.id = id;
    }

    /** Returns the transactions that have ended meanwhile. */
    Set<Transaction> close() {
      requireNonNull(watches.get(id)).remove(this);
      watches.remove(id, List.of());
      return marked;
    }
  }

  /** Its coordinator is asked about a transaction that has been open this long, and as often. */
  private static final long ASK_AFTER_MS = 5_000;

  private static final RowTable.Kind<OffsetsRow> ROWS =
      new RowTable.Kind<>(
          TransactionRows.COMMITTERS,
          TransactionRows.COMMITTERS_PREFIX,
          OffsetsRow.parser(),
          row -> row.getPendingCount() > 0,
          OffsetsRow::getWrittenMs,
          (row, ms) -> row.toBuilder().setWrittenMs(ms).build());

  private static final Comparator<Token> TOKEN_ORDER =
      Comparator.comparingInt(Token::getShardEpoch).thenComparingLong(Token::getCounter);

  private final Broker broker;
  private final PartitionId self;
  private final ShardLog log;
  private final GroupTopicIndex topicIndex;
  private final Committers committers;
  private final ServedClock clock;
  private final RowTable<OffsetsRow> rows;
  private final OwedCalls calls;

  /** By transactional id. A connection has at most one. */
  private final Map<String, List<Watch>> watches = new HashMap<>();

  /** This term began after a recovery, which may have taken markers that the shard had applied. */
  private final boolean isRebuilt;

  private long askAtMs;

  public PendingOffsets(
      GroupShard shard,
      ShardLog log,
      ServedClock clock,
      GroupTopicIndex topicIndex,
      Committers committers) {
    this.broker = shard.broker();
    this.log = log;
    this.topicIndex = topicIndex;
    this.committers = committers;
    this.clock = clock;
    self = new PartitionId(PartitionId.GROUPS_TOPIC, shard.index());
    rows = new RowTable<>(ROWS, shard, log, clock);
    calls = new OwedCalls(broker, log);
    isRebuilt = shard.state().containsKey(GroupShard.REBUILT_KEY);
    clock.onTick(this::askAboutOld);
  }

  /**
   * Later terms will not know of a recovery, so the rows must. Call it before the commits are
   * collected.
   */
  public void start() {
    if (isRebuilt) {
      rows.busyRows()
          .forEach(
              (id, row) -> {
                OffsetsRow.Builder marked = row.toBuilder();
                marked.getPendingBuilderList().forEach(it -> it.setBeforeLoss(true));
                rows.put(id, marked.build());
              });
    }
  }

  RowTable<OffsetsRow> rows() {
    return rows;
  }

  Watch watch(String id) {
    var watch = new Watch(id);
    watches.computeIfAbsent(id, _ -> new ArrayList<>()).add(watch);
    return watch;
  }

  /** Whether a transaction may yet commit an offset of the group. */
  public boolean hasAny(String group) {
    return !of(group).isEmpty();
  }

  /** The partitions on which each transaction has an offset of the group pending. */
  Map<Transaction, List<PartitionId>> of(String group) {
    var found = new LinkedHashMap<Transaction, List<PartitionId>>();
    for (Pending pending : all()) {
      for (Offset offset : pending.getOffsetsList()) {
        if (offset.getCommit().getGroup().equals(group) && counts(offset.getCommit())) {
          found
              .computeIfAbsent(pending.getTransaction(), _ -> new ArrayList<>())
              .add(PartitionId.unpack(offset.getPartition()));
        }
      }
    }
    return found;
  }

  private List<Pending> all() {
    return rows.busyRows().values().stream().flatMap(row -> row.getPendingList().stream()).toList();
  }

  /** As in Kafka, deleting a group deletes its pending offsets. */
  private boolean counts(Commit commit) {
    return topicIndex.of(commit.getGroup()).getCreation() == commit.getGroupCreation();
  }

  /** Answers {@code OK} once no term of this shard will need the marker again. */
  public void mark(Marker marker, Consumer<Reply> done) {
    Transaction name = marker.getTransaction();
    watches.getOrDefault(name.getId(), List.of()).forEach(watch -> watch.marked.add(name));
    OffsetsRow row = rows.get(name.getId());
    int index = row == null ? -1 : indexOf(row, name);
    if (row == null || index < 0) {
      // A later term may have offsets of which this one has never heard.
      log.replyProven(Replies.OK, done);
      return;
    }
    List<Offset> offsets = marker.getCommit() ? row.getPending(index).getOffsetsList() : List.of();
    // No fence stops these, so a term must not store what it has failed to log.
    log.replyAfterWrites(Replies.OK, Replies.then(_ -> store(name, offsets, done), done));
  }

  private void store(Transaction name, List<Offset> offsets, Consumer<Reply> done) {
    var gather = new Gather();
    var outcomes = new HashSet<Boolean>();
    for (Offset offset : offsets) {
      if (counts(offset.getCommit())) {
        PartitionId partition = PartitionId.unpack(offset.getPartition());
        committers.onTransactionalCommit(partition, offset.getCommit());
        var entry =
            Entry.newBuilder()
                .setFeatureLevel(FeatureLevel.WHOLE_TRANSACTIONS)
                .setCommit(offset.getCommit().toBuilder().setDecided(true));
        calls.attempt(partition, Requests.write(entry), gather.part(outcomes::add));
      }
    }
    gather.then(
        () -> {
          if (outcomes.contains(false)) {
            done.accept(Replies.of(Status.NOT_YET, "a partition has yet to store its offset"));
          } else {
            remove(name);
            log.replyAfterWrites(Replies.OK, done);
          }
        });
  }

  /**
   * Drops the offsets that these stored deletions have superseded. No commit could bring them back,
   * so the group need not wait for them.
   */
  void onDeleted(String group, Map<PartitionId, Token> deletions) {
    rows.busyRows()
        .forEach(
            (id, row) -> {
              var next = row.toBuilder();
              for (Pending.Builder pending : next.getPendingBuilderList()) {
                List<Offset> kept =
                    pending.getOffsetsList().stream()
                        .filter(offset -> !isDeleted(offset, group, deletions))
                        .toList();
                pending.clearOffsets().addAllOffsets(kept);
              }
              if (!next.build().equals(row)) {
                rows.put(id, next.build());
              }
            });
  }

  private static boolean isDeleted(Offset offset, String group, Map<PartitionId, Token> deletions) {
    Token deletion = deletions.get(PartitionId.unpack(offset.getPartition()));
    return deletion != null
        && offset.getCommit().getGroup().equals(group)
        && TOKEN_ORDER.compare(offset.getCommit().getToken(), deletion) < 0;
  }

  private void remove(Transaction name) {
    OffsetsRow row = rows.get(name.getId());
    int index = row == null ? -1 : indexOf(row, name);
    if (row != null && index >= 0) {
      rows.put(name.getId(), row.toBuilder().removePending(index).build());
    }
  }

  static int indexOf(OffsetsRow row, Transaction name) {
    for (int i = 0; i < row.getPendingCount(); i++) {
      if (row.getPending(i).getTransaction().equals(name)) {
        return i;
      }
    }
    return -1;
  }

  /** Asks the transaction's coordinator, and carries its decision out if it has made one. */
  void settle(Transaction name, Consumer<Outcome> done) {
    OffsetsRow row = rows.get(name.getId());
    var question =
        Request.Resolve.newBuilder()
            .setTransaction(name)
            .setPartition(self.packed())
            .setBeforeLoss(
                isRebuilt
                    || (row != null
                        && row.getPendingList().stream()
                            .anyMatch(
                                it -> it.getBeforeLoss() && it.getTransaction().equals(name))));
    broker.call(
        PartitionId.shardOf(name.getId()),
        Request.newBuilder().setResolve(question).build(),
        reply -> {
          if (reply.hasMarker()) {
            mark(
                reply.getMarker(),
                marked -> done.accept(Replies.isOk(marked) ? Outcome.SETTLED : Outcome.UNKNOWN));
          } else {
            done.accept(Replies.isOk(reply) ? Outcome.OPEN : Outcome.UNKNOWN);
          }
        });
  }

  /** Offsets whose enrolment was lost would get no marker. */
  private void askAboutOld() {
    long nowMs = clock.nowMs();
    if (nowMs >= askAtMs) {
      askAtMs = nowMs + ASK_AFTER_MS;
      for (Pending pending : all()) {
        if (nowMs - pending.getSinceMs() >= ASK_AFTER_MS) {
          settle(pending.getTransaction(), _ -> {});
        }
      }
    }
  }
}
