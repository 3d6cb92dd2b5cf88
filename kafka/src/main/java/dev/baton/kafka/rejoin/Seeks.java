package dev.baton.kafka.rejoin;

import dev.baton.core.model.PartitionId;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Client;
import java.util.Map;
import org.apache.kafka.common.message.OffsetCommitRequestData;

/**
 * Tells a kafkajs member's seek back from a position that it mixed up as it rejoined, which is
 * never below the commit that it was told then.
 *
 * <p>Nothing tells a seek from the repeat of an old commit, as no node knows which of its answers
 * have arrived. So the guard refuses both, and this only decides how.
 */
public final class Seeks {
  private final MetadataCache metadataCache;
  private final ToldCommits commits;

  Seeks(MetadataCache metadataCache, ToldCommits commits) {
    this.metadataCache = metadataCache;
    this.commits = commits;
  }

  /** A member that has rejoined is about to be told these commits, which are negative if none. */
  void beforeTelling(Client client, Map<PartitionId, Long> told) {
    told.forEach((partition, commit) -> commits.add(client.profile(), partition, commit));
  }

  public boolean isSeekOrRepeat(Client client, OffsetCommitRequestData commit) {
    if (commit.topics().size() != 1 || commit.topics().getFirst().partitions().size() != 1) {
      return false;
    }
    var topic = commit.topics().getFirst();
    var asked = topic.partitions().getFirst();
    PartitionId partition =
        MetadataCache.partition(metadataCache.topic(topic.name()), asked.partitionIndex());
    return partition != null
        && commits.areAbove(client.profile(), partition, asked.committedOffset());
  }
}
