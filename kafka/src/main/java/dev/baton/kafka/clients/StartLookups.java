package dev.baton.kafka.clients;

import dev.baton.core.model.PartitionId;
import dev.baton.groups.shard.StartingPoints;
import org.agrona.collections.LongHashSet;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.jspecify.annotations.Nullable;

/** What a connection shows of how its consumer finds its first positions. */
public final class StartLookups {
  /** Where a consumer starts on any further ones stays unknown. */
  private static final int MAX_PARTITIONS = 1_024;

  private boolean isKafkajsMember;

  /** The partitions whose bounds it has asked for, and has not fetched since. Null if none. */
  private @Nullable LongHashSet unfetched;

  public void onJoin(JoinGroupRequestData join) {
    isKafkajsMember = join.protocols().find(StartingPoints.KAFKAJS_ASSIGNOR) != null;
  }

  public boolean isKafkajsMember() {
    return isKafkajsMember;
  }

  public void onLookup(PartitionId partition) {
    if (unfetched == null) {
      unfetched = new LongHashSet();
    }
    if (unfetched.size() < MAX_PARTITIONS) {
      unfetched.add(partition.packed());
    }
  }

  public boolean awaitsFetch() {
    return unfetched != null;
  }

  /** Returns whether it is the first since a look-up. */
  public boolean onFetch(PartitionId partition) {
    if (unfetched == null || !unfetched.remove(partition.packed())) {
      return false;
    }
    unfetched = unfetched.isEmpty() ? null : unfetched;
    return true;
  }
}
