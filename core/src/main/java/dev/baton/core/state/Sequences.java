package dev.baton.core.state;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Producer;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One producer's next sequence on a partition, and the batches that it may yet send again.
 *
 * <p>A client has at most five batches unanswered <em>on each connection</em>. When a leader
 * changes, five can be stuck at the old one while any number are acknowledged by the new. So the
 * last five are kept for each node that the producer has recently sent to, not just the last five
 * of all.
 */
final class Sequences {
  private static final int BATCHES_PER_NODE = 5;
  private static final int MAX_BATCHES = 3 * BATCHES_PER_NODE;

  /** Twice the longest that a stock client retries a batch by default. */
  private static final long OLD_NODE_MS = 600_000;

  /** Sequences wrap, so those within half the range count as ahead and the others as behind. */
  private static final int HALF_RANGE = 1 << 30;

  // Each batch takes three slots, oldest first: its offset, its sequences, and its node and time.
  private static final int SLOTS = 3;

  final int epoch;
  int week;
  private int next;
  private long[] batches;

  Sequences(int epoch) {
    this.epoch = epoch;
    batches = new long[0];
  }

  Sequences(Producer stored) {
    epoch = stored.getEpoch();
    week = stored.getWeek();
    next = stored.getNextSequence();
    batches = stored.getBatchesList().stream().mapToLong(Long::longValue).toArray();
  }

  /** Reads what {@link #compress} wrote. */
  Sequences(byte[] compressed) {
    var in = new Varints(compressed);
    epoch = in.readInt();
    week = in.readInt();
    next = in.readInt();
    batches = new long[in.readInt() * SLOTS];
    long offset = 0;
    int first = next;
    int node = 0;
    int second = 0;
    for (int at = batches.length - SLOTS; at >= 0; at -= SLOTS) {
      int count = in.readInt();
      offset += in.read();
      first += in.readInt() - count;
      node += in.readInt();
      second += in.readInt();
      batches[at] = offset;
      batches[at + 1] = pack(first, count);
      batches[at + 2] = pack(node, second);
    }
  }

  /**
   * The form in which a table keeps it, written over {@code old} if that fits. Each batch is given
   * by how it differs from the one after it, which mostly takes a byte for each number.
   */
  byte[] compress(byte[] old) {
    var out = new Varints(old);
    out.write(epoch);
    out.write(week);
    out.write(next);
    out.write(size());
    long offset = 0;
    int first = next;
    int node = 0;
    int second = 0;
    for (int i = size() - 1; i >= 0; i--) {
      out.write(count(i));
      out.write(batches[i * SLOTS] - offset);
      out.write(firstSequence(i) + count(i) - (long) first);
      out.write(node(i) - (long) node);
      out.write(second(i) - (long) second);
      offset = batches[i * SLOTS];
      first = firstSequence(i);
      node = node(i);
      second = second(i);
    }
    return out.written();
  }

  Producer.Builder stored() {
    var stored = Producer.newBuilder().setEpoch(epoch).setWeek(week).setNextSequence(next);
    Arrays.stream(batches).forEach(stored::addBatches);
    return stored;
  }

  /** The answer for a batch that is not the next, or null if it is. */
  @Nullable Reply judge(Records batch) {
    int ahead = wrap(batch.getFirstSequence() - next);
    if (ahead == 0) {
      return null;
    }
    return ahead < HALF_RANGE ? mismatch(Status.SEQUENCE_GAP, batch) : original(batch);
  }

  /** The answer for a batch that is stored already, or null if it is not. */
  @Nullable Reply acknowledgement(Records batch) {
    Reply verdict = wrap(batch.getFirstSequence() - next) < HALF_RANGE ? null : original(batch);
    return verdict != null && Replies.isOk(verdict) ? verdict : null;
  }

  void add(Records batch, long offset, long nowMs) {
    int second = (int) (nowMs / 1000);
    int index = needless(batch.getReceivedBy());
    if (index < 0) {
      batches = Arrays.copyOf(batches, batches.length + SLOTS);
    } else {
      remove(index);
      // One more goes if it can, or the array would never shrink after a handoff.
      if (size() > BATCHES_PER_NODE && isFromOldNode(0, batch.getReceivedBy(), second)) {
        batches = Arrays.copyOfRange(batches, SLOTS, batches.length);
      }
    }
    int at = batches.length - SLOTS;
    batches[at] = offset;
    batches[at + 1] = pack(next, batch.getCount());
    batches[at + 2] = pack(batch.getReceivedBy(), second);
    next = wrap(next + batch.getCount());
  }

  /** Orders producers by the week, and then the second, of their last batches. */
  long lastActive() {
    return ((long) week << 32) + second(size() - 1);
  }

  void shrinkToLastBatch() {
    batches = Arrays.copyOfRange(batches, batches.length - SLOTS, batches.length);
  }

  /** Clients reuse a first sequence for a batch of another size, so both must match. */
  private Reply original(Records retry) {
    int first = retry.getFirstSequence();
    for (int i = 0; i < size(); i++) {
      if (firstSequence(i) == first && count(i) == retry.getCount()) {
        return Reply.newBuilder().setOffset(batches[i * SLOTS]).build();
      }
      if (wrap(first - firstSequence(i)) < count(i)
          || wrap(firstSequence(i) - first) < retry.getCount()) {
        return mismatch(Status.OUT_OF_SEQUENCE, retry);
      }
    }
    // Sequences have no gaps, so it is stored. An error would make the client store it again.
    return Reply.newBuilder().setOffset(DataContent.NO_OFFSET).build();
  }

  /** The batch that one more from this node makes needless, or -1. */
  private int needless(int node) {
    int oldest = -1;
    int fromNode = 0;
    for (int i = size() - 1; i >= 0; i--) {
      if (node(i) == node) {
        oldest = i;
        fromNode++;
      }
    }
    return fromNode == BATCHES_PER_NODE ? oldest : size() == MAX_BATCHES ? 0 : -1;
  }

  /** Moves the later batches down, and leaves the last slots to be overwritten. */
  private void remove(int index) {
    int from = (index + 1) * SLOTS;
    System.arraycopy(batches, from, batches, index * SLOTS, batches.length - from);
  }

  private boolean isFromOldNode(int index, int node, int second) {
    return node(index) != node && second - second(index) > OLD_NODE_MS / 1000;
  }

  private int size() {
    return batches.length / SLOTS;
  }

  private int firstSequence(int index) {
    return (int) (batches[index * SLOTS + 1] >>> 32);
  }

  private int count(int index) {
    return (int) batches[index * SLOTS + 1];
  }

  private int node(int index) {
    return (int) (batches[index * SLOTS + 2] >>> 32);
  }

  private int second(int index) {
    return (int) batches[index * SLOTS + 2];
  }

  private Reply mismatch(Status status, Records batch) {
    return Replies.of(status, "expected sequence " + next + ", not " + batch.getFirstSequence());
  }

  private static long pack(int high, int low) {
    return (long) high << 32 | Integer.toUnsignedLong(low);
  }

  private static int wrap(int sequence) {
    return sequence & Integer.MAX_VALUE;
  }
}
