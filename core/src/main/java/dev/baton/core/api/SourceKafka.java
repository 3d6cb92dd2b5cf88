package dev.baton.core.api;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.KafkaBatch;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A Kafka cluster that is adopted with a client's credentials, as a partition's leader needs it.
 * The rules are in journal/adopting-as-a-client.md.
 *
 * <p>It is called on the protocol loop. Each callback runs there, once, later, and within some
 * seconds. An implementation finds the partition's leader, and may put many calls into one request.
 * It need keep no order among calls, and need retry none. A call for a topic that Kafka has deleted
 * fails, even if another has its name.
 */
public interface SourceKafka {
  /** For {@link #endOfEpoch}: that of the partition's present leader. */
  int PRESENT_EPOCH = -1;

  /** What came of {@link #append}. */
  sealed interface Appended {}

  /** What came of {@link #fetch}. */
  sealed interface Fetched {}

  /** What came of {@link #end} or {@link #endOfEpoch}. */
  sealed interface Measured {}

  /** All in-sync replicas have the batch, from this call or an earlier one. */
  record Stored(long offset) implements Appended {}

  /**
   * The batch itself is unfit, as for its size or its timestamps, and this call stored nothing. An
   * error about Baton's rights is {@link Failed}.
   */
  record Rejected(String reason, boolean isTooLarge) implements Appended {}

  /** By its sequence or its producer's epoch, Kafka expects another batch, and stored nothing. */
  record OutOfSequence(String cause) implements Appended {}

  /**
   * Whole batches below the high watermark, from the one that holds the offset. There are none if
   * the offset lies before the log's start. The batches of producers that have their ids from Baton
   * carry fingerprints.
   */
  record Batches(List<KafkaBatch> batches, long logStartOffset, long highWatermark)
      implements Fetched {}

  /**
   * The partition's present leader does not have that epoch at that offset, or ends before it.
   *
   * @param epoch the last that it has, up to that one
   * @param endOffset where this ends in its log
   */
  record Truncated(int epoch, long endOffset) implements Fetched {
    public static final Truncated UNTOLD = new Truncated(-1, 0);
  }

  record End(long offset) implements Measured {}

  /** Kafka has deleted the topic. */
  record Deleted() implements Measured {}

  /** Any other error, or no answer. An append may have taken effect, or may yet. */
  record Failed(String cause) implements Appended, Fetched, Measured {}

  /** One batch with the records of so many, and at least one. */
  record Merged(ByteString batch, int batches) {}

  /** Merges the first of the batches, for {@link #append}. It asks nothing of Kafka. */
  void merge(List<ByteString> batches, Consumer<Merged> done);

  /**
   * Produces one batch with {@code acks=all}. It always has a producer id, and its header may have
   * any base offset and leader epoch.
   */
  void append(PartitionId partition, ByteString batch, Consumer<Appended> done);

  /**
   * Reads about a megabyte, as a consumer of uncommitted records does. With nothing to read it
   * waits, for half a second at most. A partition's leader calls it again and again, and each
   * forwarded batch waits for it, so it must not wait long for other partitions' fetches.
   *
   * @param lastEpoch Kafka's leader epoch of the batch before the offset, or -1
   */
  void fetch(PartitionId partition, long offset, int lastEpoch, Consumer<Fetched> done);

  /** The high watermark. It lies past every batch that a consumer had read before the call. */
  void end(PartitionId partition, Consumer<Measured> done);

  /**
   * Where the leader's log leaves that leader epoch, or zero if it has lost all of the epoch. For
   * the present one that is the log's very end, past batches that a follower has yet to fetch.
   */
  void endOfEpoch(PartitionId partition, int epoch, Consumer<Measured> done);

  /** Compares the copy with Kafka's log by what they mean, while the answer is wanted. */
  void compare(PartitionId partition, BooleanSupplier isWanted, Consumer<Compared> done);

  /** For how long a copy must have shown no direct writer to count as quiet. */
  long quietMs();
}
