package dev.baton.core.state;

import dev.baton.core.model.ProducerOwners;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Producer;
import dev.baton.core.proto.Refusal;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.state.IdleProducers.Idle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One producer's next sequence on a partition, and the batches that it may yet send again.
 *
 * <p>A client has at most five batches unanswered <em>on each connection</em>. When a leader
 * changes, five can be stuck at the old one while any number are acknowledged by the new. So the
 * last five are kept for each node that the producer has recently sent to, not just the last five
 * of all.
 *
 * <p>A table keeps each producer as a packed <b>row</b> of some 50 bytes. Each thread has one
 * object of this class, into which it unpacks a row, and from which it packs it back in place. Rows
 * are also a stored format:
 *
 * <pre>
 * row    length (2 bytes), epoch, next sequence, week, node, 2 x size + resumed, if resumed: start,
 *        the batches from the newest, and if the length has its highest bit set: owner (4 bytes)
 * batch  2 x count + irregular, offset, second, fingerprint (4 bytes), if irregular: sequence, node
 * </pre>
 *
 * A batch gives its offset, second, sequence and node by how they differ from the batch after it.
 */
final class Sequences {
  static final byte[] NO_ROW = {};

  private static final int BATCHES_PER_NODE = 5;
  private static final int MAX_BATCHES = 3 * BATCHES_PER_NODE;

  /**
   * Twice the longest that Java or librdkafka retries a batch by default. Idempotent kafkajs
   * retries for ever, and its later retries are searched for in the log.
   */
  private static final int OLD_NODE_SECONDS = 600;

  /** Sequences wrap, so those within half the range count as ahead and the others as behind. */
  private static final int HALF_RANGE = 1 << 30;

  /** Of a batch that release 0.1.0 received or folded, or that a recovery found. It matches any. */
  private static final int NO_FINGERPRINT = 0;

  private static final int LENGTH_BYTES = 2;

  /** In the length's second byte. It is set only from feature level 11. */
  private static final int OWNED = 0x80;

  /** An array takes a 12-byte header and is padded to 8, so lengths of 4, 12, 20... waste none. */
  private static final int ALIGNMENT = 8;

  private static final ThreadLocal<Sequences> OF_THREAD = ThreadLocal.withInitial(Sequences::new);

  private static final class Batch {
    long offset;
    int first;
    int count;
    int fingerprint;
    int node;
    int second;
  }

  private final Varints cursor = new Varints();
  private final byte[] packed = new byte[(1 + MAX_BATCHES) * 6 * Varints.MAX_BYTES];

  /** Oldest first. Those from {@code size} on are spare. */
  private final Batch[] batches = new Batch[MAX_BATCHES];

  private int size;
  private int epoch;
  private int next;
  private int week;

  /**
   * From this sequence on, none is missing. It is zero unless the producer came from a deleted
   * topic, or went on after batches that were lost.
   */
  private int start;

  private Sequences() {
    Arrays.setAll(batches, _ -> new Batch());
  }

  /** A producer with no batch yet. Like each of these, it is good until the thread's next. */
  static Sequences startingAt(int epoch, int sequence) {
    Sequences it = OF_THREAD.get();
    it.epoch = epoch;
    it.next = sequence;
    it.start = sequence;
    it.week = 0;
    it.size = 0;
    return it;
  }

  static Sequences of(byte[] row) {
    return OF_THREAD.get().unpack(row);
  }

  static Sequences of(Producer stored) {
    Sequences it = startingAt(stored.getEpoch(), 0);
    it.next = stored.getNextSequence();
    it.week = stored.getWeek();
    it.size = stored.getBatchesCount() / 3;
    for (int i = 0; i < it.size; i++) {
      Batch batch = it.batches[i];
      batch.offset = stored.getBatches(3 * i);
      batch.first = (int) (stored.getBatches(3 * i + 1) >>> 32);
      batch.count = (int) stored.getBatches(3 * i + 1);
      batch.node = (int) (stored.getBatches(3 * i + 2) >>> 32);
      batch.second = (int) stored.getBatches(3 * i + 2);
      batch.fingerprint = i < stored.getFingerprintsCount() ? stored.getFingerprints(i) : 0;
    }
    return it;
  }

  /** It unpacks nothing else. */
  static int epochOf(byte[] row) {
    return OF_THREAD.get().cursor.at(row, LENGTH_BYTES).readInt();
  }

  /** Whether a batch lies before the row's next sequence in its epoch. It unpacks nothing. */
  static boolean isBehind(byte[] row, int epoch, int first) {
    Varints in = OF_THREAD.get().cursor.at(row, LENGTH_BYTES);
    return in.readInt() == epoch && precedes(first, in.readInt());
  }

  /** Sequences wrap. */
  static boolean precedes(int sequence, int other) {
    return wrap(sequence - other) >= HALF_RANGE;
  }

  /** The length of the row that begins there, without the slack of its array. */
  static int rowLength(byte[] bytes, int at) {
    return (bytes[at] & 0xFF) | (bytes[at + 1] & (OWNED - 1)) << 8;
  }

  /** See {@link ProducerOwners}. It unpacks nothing. */
  static int ownerOf(byte[] row) {
    return row.length == 0 || (row[1] & OWNED) == 0
        ? ProducerOwners.NONE
        : OF_THREAD.get().cursor.at(row, rowLength(row, 0) - Integer.BYTES).readFixed();
  }

  /** Writes over the old row and returns it, unless that is a poor fit. Its owner stays. */
  byte[] pack(byte[] old) {
    return pack(old, ownerOf(old));
  }

  byte[] pack(byte[] old, int owner) {
    Varints out = cursor.at(packed, LENGTH_BYTES);
    out.write(epoch);
    out.write(next);
    out.write(week);
    int node = size == 0 ? 0 : batches[size - 1].node;
    out.write(node);
    out.write(2L * size + (start == 0 ? 0 : 1));
    if (start != 0) {
      out.write(start);
    }
    long offset = 0;
    int first = next;
    int second = 0;
    for (int i = size - 1; i >= 0; i--) {
      Batch batch = batches[i];
      int gap = batch.first + batch.count - first;
      boolean irregular = gap != 0 || batch.node != node;
      out.write(2L * batch.count + (irregular ? 1 : 0));
      out.write(batch.offset - offset);
      out.write(batch.second - second);
      out.writeFixed(batch.fingerprint);
      if (irregular) {
        out.write(gap);
        out.write(batch.node - node);
      }
      offset = batch.offset;
      first = batch.first;
      node = batch.node;
      second = batch.second;
    }
    if (owner != ProducerOwners.NONE) {
      out.writeFixed(owner);
    }
    int length = out.position();
    packed[0] = (byte) length;
    packed[1] = (byte) (length >>> 8 | (owner == ProducerOwners.NONE ? 0 : OWNED));
    boolean fits = length <= old.length && old.length - length < 2 * ALIGNMENT;
    byte[] row = fits ? old : new byte[length + Math.floorMod(ALIGNMENT / 2 - length, ALIGNMENT)];
    System.arraycopy(packed, 0, row, 0, length);
    return row;
  }

  private Sequences unpack(byte[] row) {
    Varints in = cursor.at(row, LENGTH_BYTES);
    epoch = in.readInt();
    next = in.readInt();
    week = in.readInt();
    int node = in.readInt();
    int sizeAndFlag = in.readInt();
    size = sizeAndFlag >> 1;
    start = (sizeAndFlag & 1) == 0 ? 0 : in.readInt();
    long offset = 0;
    int first = next;
    int second = 0;
    for (int i = size - 1; i >= 0; i--) {
      Batch batch = batches[i];
      long countAndFlag = in.read();
      batch.count = (int) (countAndFlag >> 1);
      first -= batch.count;
      offset += in.read();
      second += in.readInt();
      batch.fingerprint = in.readFixed();
      if ((countAndFlag & 1) != 0) {
        first += in.readInt();
        node += in.readInt();
      }
      batch.offset = offset;
      batch.first = first;
      batch.node = node;
      batch.second = second;
    }
    return this;
  }

  /** The form that release 0.1.0 reads. */
  Producer.Builder stored() {
    var stored = Producer.newBuilder().setEpoch(epoch).setWeek(week).setNextSequence(next);
    for (int i = 0; i < size; i++) {
      Batch batch = batches[i];
      stored.addBatches(batch.offset);
      stored.addBatches(join(batch.first, batch.count)).addBatches(join(batch.node, batch.second));
      stored.addFingerprints(batch.fingerprint);
    }
    return stored;
  }

  int epoch() {
    return epoch;
  }

  int week() {
    return week;
  }

  int next() {
    return next;
  }

  boolean hasBatchFrom(long offset) {
    return Arrays.stream(batches, 0, size).anyMatch(batch -> batch.offset >= offset);
  }

  KafkaBatch.@Nullable Builder lastBatchIn(long from, long to) {
    Batch last = batches[size - 1];
    return last.offset >= 0 && last.offset < to && last.offset + last.count > from
        ? KafkaBatch.newBuilder()
            .setBaseOffset(last.offset)
            .setCount(last.count)
            .setProducerEpoch(epoch)
            .setFirstSequence(last.first)
        : null;
  }

  static Idle idleOf(long id, byte[] row, @Nullable Refusal refusal) {
    int owner = ownerOf(row);
    Sequences it = of(row);
    Batch last = it.batches[it.size - 1];
    return new Idle(
        id, owner, it.epoch, it.start, it.next, last.count, last.offset, last.fingerprint, refusal);
  }

  /** The row of a producer that is active again. */
  static byte[] rowOf(Idle idle, int week, int second) {
    Sequences it = startingAt(idle.epoch(), wrap(idle.next() - idle.count()));
    it.add(idle.offset(), idle.count(), idle.fingerprint(), 0, week, second);
    it.start = idle.start();
    return it.pack(NO_ROW, idle.owner());
  }

  /** Orders producers by the week, and then the second, of their last batches. */
  long lastActive() {
    return activeAt(week, batches[size - 1].second);
  }

  static long activeAt(int week, int second) {
    return ((long) week << 32) + second;
  }

  /** The answer for a batch that is not the next, or null if it is. */
  @Nullable Reply judge(int first, int count, int fingerprint) {
    int ahead = wrap(first - next);
    if (ahead == 0) {
      return null;
    }
    return ahead < HALF_RANGE
        ? Replies.of(Status.SEQUENCE_GAP, "expected sequence " + next + ", not " + first)
        : original(first, count, fingerprint);
  }

  void add(long offset, int count, int fingerprint, int node, int inWeek, int second) {
    int needless = needless(node);
    if (needless >= 0) {
      remove(needless);
      // One more goes if it can, or the row would never shrink after a handoff.
      if (size >= BATCHES_PER_NODE
          && batches[0].node != node
          && second - batches[0].second > OLD_NODE_SECONDS) {
        remove(0);
      }
    }
    Batch batch = batches[size++];
    batch.offset = offset;
    batch.first = next;
    batch.count = count;
    batch.fingerprint = fingerprint;
    batch.node = node;
    batch.second = second;
    week = inWeek;
    next = wrap(next + count);
    if (wrap(next - start) >= HALF_RANGE) {
      start = 0;
    }
  }

  /** Goes on after sequences that were stored elsewhere, so their retries are acknowledged. */
  Sequences skipStoredTo(int sequence) {
    next = sequence;
    return this;
  }

  /** Goes on after sequences that were lost. The batches before them stay known. */
  Sequences resumingAt(int sequence) {
    next = sequence;
    start = sequence;
    return this;
  }

  /** Whether these sequences lie in a gap before a batch that a recovery found in a store. */
  boolean wasSkippedByRecovery(int first, int count) {
    if (!isBeforeStart(first)) {
      return false;
    }
    for (int i = 0; i < size; i++) {
      Batch batch = batches[i];
      if (wrap(first - batch.first) < batch.count) {
        return false;
      } else if (wrap(batch.first - first) < HALF_RANGE) {
        return wrap(batch.first - first) >= count && batch.fingerprint == NO_FINGERPRINT;
      }
    }
    return false;
  }

  Sequences shrunkToLastBatch() {
    while (size > 1) {
      remove(0);
    }
    return this;
  }

  /** After a failed send, clients give its sequences to other records. So those must match too. */
  private Reply original(int first, int count, int fingerprint) {
    long storedBefore = 0;
    for (int i = size - 1; i >= 0; i--) {
      Batch batch = batches[i];
      if (batch.first == first && batch.count == count && matches(batch, fingerprint)) {
        return Reply.newBuilder().setOffset(batch.offset).build();
      }
      if (wrap(first - batch.first) < batch.count || wrap(batch.first - first) < count) {
        return Replies.of(
            Status.OUT_OF_SEQUENCE,
            "other records are stored under sequence " + first + ", and the next is " + next);
      }
      if (wrap(batch.first - first) < HALF_RANGE && batch.offset >= 0) {
        storedBefore = batch.offset;
      }
    }
    if (isBeforeStart(first)) {
      return Replies.of(
          Status.OUT_OF_SEQUENCE,
          "the producer began here at sequence " + start + ", not " + first);
    }
    // Sequences have no gaps, so it is stored. An error would make the client store it again.
    return Reply.newBuilder()
        .setOffset(DataContent.NO_OFFSET)
        .setStoredBefore(storedBefore)
        .setPresumedRetry(true)
        .build();
  }

  private boolean isBeforeStart(int first) {
    return start != 0 && wrap(next - first) > wrap(next - start);
  }

  private static boolean matches(Batch batch, int fingerprint) {
    return batch.fingerprint == fingerprint
        || batch.fingerprint == NO_FINGERPRINT
        || fingerprint == NO_FINGERPRINT;
  }

  /** The batch that one more from this node makes needless, or -1. */
  private int needless(int node) {
    int oldest = -1;
    int fromNode = 0;
    for (int i = size - 1; i >= 0; i--) {
      if (batches[i].node == node) {
        oldest = i;
        fromNode++;
      }
    }
    return fromNode == BATCHES_PER_NODE ? oldest : size == MAX_BATCHES ? 0 : -1;
  }

  private void remove(int index) {
    Batch spare = batches[index];
    System.arraycopy(batches, index + 1, batches, index, --size - index);
    batches[size] = spare;
  }

  private static long join(int high, int low) {
    return (long) high << 32 | Integer.toUnsignedLong(low);
  }

  private static int wrap(int sequence) {
    return sequence & Integer.MAX_VALUE;
  }
}
