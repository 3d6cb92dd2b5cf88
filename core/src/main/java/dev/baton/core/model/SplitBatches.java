package dev.baton.core.model;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.RecordsOrBuilder;
import dev.baton.core.proto.Scheduled;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Completes an idempotent batch of which a recovery has kept only the <b>rest</b>: the records that
 * had no time to wait for. A store can have those without the entry that schedules the others.
 *
 * <p>So each rest carries a name for its whole batch, where Kafka has the producer's id. Names are
 * negative, which clients take for no id. A recovery notes a rest as the batch of a <b>stand-in</b>
 * producer. A retry then becomes the batch of a second stand-in, with only what is missing, and the
 * usual rules store that once.
 *
 * <p>That leaves a gap in the real producer's sequences. So the second stand-in is named after
 * where the whole batch begins, and its next sequence is that batch's size.
 */
public final class SplitBatches {
  /** What the partition knows of producers and stand-ins. */
  public interface NextSequences {
    /** Zero for one that is not known in that epoch. */
    int of(long producer, int epoch);
  }

  /** Where a Kafka batch's header has the producer's id, and where it ends. */
  public static final int PRODUCER_AT = 43;

  public static final int HEADER_BYTES = 61;

  private static final long LEAST_STAND_IN = 1L << 62;

  private SplitBatches() {}

  /** Names are stored, so this must never change. */
  public static long name(RecordsOrBuilder whole) {
    ByteBuffer identity =
        ByteBuffer.allocate(Long.BYTES + 4 * Integer.BYTES)
            .putLong(whole.getProducerId())
            .putInt(whole.getProducerEpoch())
            .putInt(whole.getFirstSequence())
            .putInt(whole.getCount())
            .putInt(whole.getFingerprint());
    // The variant makes the first two bits one and zero.
    return UUID.nameUUIDFromBytes(identity.array()).getLeastSignificantBits();
  }

  /** The stand-in of a stored batch, if that is a rest. */
  public static OptionalLong standInOf(Batch stored) {
    ByteBuffer header = stored.getPayload().asReadOnlyByteBuffer().slice();
    return header.remaining() >= HEADER_BYTES && isName(header.getLong(PRODUCER_AT))
        ? OptionalLong.of(standIn(header.getLong(PRODUCER_AT)))
        : OptionalLong.empty();
  }

  public static boolean isName(long producerId) {
    return isStandIn(standIn(producerId));
  }

  public static boolean isStandIn(long producerId) {
    return producerId >= LEAST_STAND_IN;
  }

  public static long standIn(long name) {
    return ~name;
  }

  /**
   * The batch itself, unless a recovery has kept its rest. One that has no rest becomes a
   * stand-in's batch if a recovery has skipped it, as its producer is past its sequences.
   */
  public static Records withoutKeptRest(
      Records sent, NextSequences next, Predicate<Records> wasSkipped) {
    if (sent.getScheduledCount() == 0 || !sent.hasProducerId() || sent.hasTransactional()) {
      return sent;
    }
    long standIn = standIn(name(sent));
    int kept = next.of(standIn, 0);
    int missing = sent.getCount() - kept;
    if (missing == 0 || (kept == 0 && sent.getPayload().isEmpty() && wasSkipped.test(sent))) {
      return byStandIn(sent, standIn, 0).build();
    }
    if (kept == 0 || missing < 1 || missing > sent.getScheduledCount()) {
      return sent;
    }
    // Those whose time had passed at the first try are in the rest.
    long soonestMs =
        sent.getScheduledList().stream()
            .sorted(comparingLong(Scheduled::getDueMs))
            .toList()
            .get(sent.getScheduledCount() - missing)
            .getDueMs();
    var waiting =
        sent.getScheduledList().stream().filter(it -> it.getDueMs() >= soonestMs).toList();
    if (waiting.size() != missing) {
      return sent;
    }
    return byStandIn(sent, completerAt(sent, sent.getFirstSequence()), kept)
        .setPredecessor(Records.Predecessor.NONE)
        .setCount(missing)
        .clearPast()
        .clearPayload()
        .setChecksum(Digests.checksum(ByteString.EMPTY))
        .setMaxTimestamp(-1)
        .clearScheduled()
        .addAllScheduled(waiting)
        .build();
  }

  /** Whether stand-ins have completed all that lies between the producer's last batch and this. */
  public static boolean followsOnlyCompleted(Records sent, NextSequences next) {
    int sequence = next.of(sent.getProducerId(), sent.getProducerEpoch());
    int count;
    do {
      count = next.of(completerAt(sent, sequence), 0);
      sequence = (sequence + count) & Integer.MAX_VALUE;
    } while (count > 0 && sequence != sent.getFirstSequence());
    return count > 0;
  }

  /** No real batch has this name, as none is empty. */
  private static long completerAt(Records sent, int sequence) {
    return standIn(
        name(
            Records.newBuilder()
                .setProducerId(sent.getProducerId())
                .setProducerEpoch(sent.getProducerEpoch())
                .setFirstSequence(sequence)));
  }

  private static Records.Builder byStandIn(Records sent, long standIn, int sequence) {
    return sent.toBuilder()
        .setProducerId(standIn)
        .setProducerEpoch(0)
        .setFirstSequence(sequence)
        .clearPredecessor();
  }
}
