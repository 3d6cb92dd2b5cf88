package dev.baton.kafka.clients;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.groups.request.RefusedCommits;
import org.agrona.collections.LongHashSet;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The partitions on which a connection's member has been told that it has no commit, and has made
 * none since. It would lose its position there if it rejoined its group.
 */
public final class UncommittedPartitions {
  /** A member with more counts as having some until its next join. */
  private static final int MAX_PARTITIONS = 1_024;

  /** Hashes of their names. Null if they are unknown, as on a connection that has just reopened. */
  private @Nullable LongHashSet partitions;

  private boolean tooMany;
  private boolean wasTold;
  private final StartLookups lookups = new StartLookups();

  public StartLookups lookups() {
    return lookups;
  }

  /** False unless that is known. */
  public boolean isEmpty() {
    return partitions != null && partitions.isEmpty() && !tooMany;
  }

  /**
   * The same, but false too for a member that has yet to ask for its commits on this connection.
   */
  boolean isSurelyEmpty() {
    return wasTold && isEmpty();
  }

  /** The member asks for all its commits again after this. */
  public void onJoin() {
    partitions = new LongHashSet();
    tooMany = false;
    wasTold = false;
  }

  public void onTold(OffsetFetchResponseData commits) {
    wasTold = true;
    for (var topic : commits.topics()) {
      topic
          .partitions()
          .forEach(it -> note(topic.name(), it.partitionIndex(), it.committedOffset()));
    }
    for (var topic : commits.groups().stream().flatMap(it -> it.topics().stream()).toList()) {
      topic
          .partitions()
          .forEach(it -> note(topic.name(), it.partitionIndex(), it.committedOffset()));
    }
  }

  /** A negative offset is a seek to the partition's start or end, and leaves no commit. */
  public void onCommitted(OffsetCommitRequestData request, OffsetCommitResponseData response) {
    if (partitions == null || RefusedCommits.anyHas(response, code -> code != Errors.NONE.code())) {
      return;
    }
    for (var topic : request.topics()) {
      topic
          .partitions()
          .forEach(it -> note(topic.name(), it.partitionIndex(), it.committedOffset()));
    }
  }

  private void note(String topic, int index, long commit) {
    if (partitions == null) {
      partitions = new LongHashSet();
    }
    if (commit >= 0 && partitions.isEmpty()) {
      return;
    }
    long name = Hashing.xxh3_64().hashStream().putString(topic).putInt(index).getAsLong();
    if (commit >= 0) {
      partitions.remove(name);
    } else if (partitions.size() < MAX_PARTITIONS) {
      partitions.add(name);
    } else {
      tooMany = true;
    }
  }
}
