package dev.baton.adopt.importer;

import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaWriter;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaProducer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Kafka, as the importer needs it. Its metadata may be old, but never goes back. Each callback runs
 * once, later, on the protocol loop, and gets nothing if Kafka refused or did not answer.
 */
interface KafkaSource {
  /** Who a fetch says it is. */
  enum Role {
    /** Gets only what is below the high watermark, and Kafka takes no note of it. */
    CONSUMER,
    /** Gets all of the leader's log. Kafka adds it to the ISR, and then waits for it. */
    FOLLOWER,
    /** The same in the name of the first replica of one partition, which may be another node. */
    FIRST_REPLICA,
    /** Gets all of any replica's log, as a broker does when it copies between its own disks. */
    LOCAL_COPY
  }

  /** One end of a replica's log. */
  enum Bound {
    START,
    END
  }

  /**
   * Where to read a partition. A broker refuses unless it is in the partition's leader epoch.
   *
   * @param lastEpoch of the batch before the offset, or -1
   * @param logStartOffset DeleteRecords waits until every follower has named the new one
   */
  record Wanted(KafkaPartition partition, long offset, int lastEpoch, long logStartOffset) {}

  /** One partition's part of a fetch. */
  sealed interface Fetched {}

  /** Whole batches, from the one that holds the offset. */
  record Batches(List<KafkaBatch> batches, long logStartOffset, long highWatermark)
      implements Fetched {}

  /** Why there are none. */
  enum Refusal implements Fetched {
    OUT_OF_RANGE,
    /** The broker's log does not have that epoch at that offset. */
    DIVERGED,
    TRY_AGAIN
  }

  @Nullable KafkaPartition partition(PartitionId id);

  /** Metadata that is read after this call has all that had committed so long ago. */
  long metadataAgeMs();

  /** Why the partition could not be read, if that takes more than a retry, until it has been. */
  Optional<String> complaint(KafkaPartition partition);

  boolean isBaton(int broker);

  /** The epoch of the broker's registration, unless it is fenced. Each restart gets a new one. */
  OptionalLong liveEpoch(int broker);

  boolean allowsUncleanElection(KafkaPartition partition);

  int minInSync(KafkaPartition partition);

  /** Gives one result for each partition, in their order. */
  void fetch(
      int broker, Role role, List<Wanted> wanted, int maxWaitMs, Consumer<List<Fetched>> done);

  /** Any replica answers, but only while it is in the partition's leader epoch. */
  void offset(int broker, KafkaPartition partition, Bound bound, Consumer<Optional<Long>> done);

  /** Whether the broker has ceased to coordinate the groups of that part of its offsets topic. */
  void hasResigned(int broker, KafkaPartition partition, Consumer<Boolean> done);

  /** Those that any replica remembers. */
  void producers(
      int broker, KafkaPartition partition, Consumer<Optional<List<KafkaProducer>>> done);

  /** The transactional ids of the producers that are {@link KafkaWriter#isActiveSince} then. */
  void transactionalIds(
      KafkaPartition partition, long sinceMs, Consumer<Optional<List<String>>> done);

  /** Kafka refuses if the partition has changed since it was seen. */
  void setIsr(KafkaPartition seen, List<Integer> isr, Consumer<Boolean> done);
}
