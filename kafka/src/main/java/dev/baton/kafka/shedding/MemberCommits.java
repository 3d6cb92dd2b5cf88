package dev.baton.kafka.shedding;

import dev.baton.core.model.PartitionId;
import dev.baton.kafka.wire.CommitOutcomes;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/** What {@link Seeks} keeps of members' commits. The oldest makes room. Any loop may use it. */
final class MemberCommits {
  /** No offset, which is what an earlier release gives for any question. */
  static final long VOUCHED = -1;

  private record Told(CommitOutcomes connection, PartitionId partition) {}

  private final LongSupplier nowMs;
  private final long maxEntries;

  /** Where each member has last sent a heartbeat, by a hash of its id. */
  private final SequencedMap<Long, CommitOutcomes> connections = new LinkedHashMap<>();

  /** The lowest commit that each connection has been told after a rejoin. */
  private final SequencedMap<Told, Long> commits = new LinkedHashMap<>();

  MemberCommits(LongSupplier nowMs, long maxEntries) {
    this.nowMs = nowMs;
    this.maxEntries = maxEntries;
  }

  synchronized void heard(long member, CommitOutcomes connection) {
    put(connections, member, connection);
  }

  /** Present if the member cannot be repeating a commit that it made before it left this node. */
  synchronized OptionalLong vouch(long member) {
    CommitOutcomes connection = connections.get(member);
    return connection != null && connection.areAllSettled(nowMs.getAsLong())
        ? OptionalLong.of(VOUCHED)
        : OptionalLong.empty();
  }

  synchronized void told(CommitOutcomes connection, PartitionId partition, long commit) {
    var key = new Told(connection, partition);
    put(commits, key, Math.min(commit, commits.getOrDefault(key, commit)));
  }

  synchronized boolean isBelowAllTold(
      CommitOutcomes connection, PartitionId partition, long offset) {
    return offset < commits.getOrDefault(new Told(connection, partition), Long.MIN_VALUE);
  }

  private <K, V> void put(SequencedMap<K, V> map, K key, V value) {
    map.putLast(key, value);
    if (map.size() > maxEntries) {
      map.pollFirstEntry();
    }
  }
}
