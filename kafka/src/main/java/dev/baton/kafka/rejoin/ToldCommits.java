package dev.baton.kafka.rejoin;

import dev.baton.core.model.PartitionId;
import dev.baton.kafka.clients.ClientProfile;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The lowest commit that each connection has been told after a rejoin. The oldest makes room. Any
 * loop may use it.
 */
final class ToldCommits {
  private record Told(ClientProfile connection, PartitionId partition) {}

  private final long maxEntries;
  private final SequencedMap<Told, Long> commits = new LinkedHashMap<>();

  ToldCommits(long maxEntries) {
    this.maxEntries = maxEntries;
  }

  synchronized void add(ClientProfile connection, PartitionId partition, long commit) {
    var key = new Told(connection, partition);
    commits.putLast(key, Math.min(commit, commits.getOrDefault(key, commit)));
    if (commits.size() > maxEntries) {
      commits.pollFirstEntry();
    }
  }

  synchronized boolean areAbove(ClientProfile connection, PartitionId partition, long offset) {
    return offset < commits.getOrDefault(new Told(connection, partition), Long.MIN_VALUE);
  }
}
