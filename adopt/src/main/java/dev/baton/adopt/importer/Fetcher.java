package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Batches;
import dev.baton.adopt.importer.KafkaSource.Fetched;
import dev.baton.adopt.importer.KafkaSource.Role;
import dev.baton.adopt.importer.KafkaSource.Wanted;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Fetches, in one role and with one request at a time, all partitions that one broker leads. */
final class Fetcher {
  /** A partition that joins waits this long for its first fetch. */
  private static final int MAX_WAIT_MS = 100;

  /** Each fetch costs both sides work for every partition, and nobody waits for a consumer. */
  private static final long CONSUMER_PAUSE_MS = 200;

  /** How soon a partition that had no room for more is asked again. */
  private static final int ROOM_CHECK_MS = 10;

  /**
   * A broker answers at once if it refuses any partition, and the others' producers wait for us.
   */
  private static final long REFUSED_PAUSE_MS = 2;

  private final Context context;
  private final Takeover.Source source;
  private final long maxBufferedBytes;

  /** Kafka fills an answer in this order, so those that got records go to the back. */
  private final SequencedSet<Takeover> partitions = new LinkedHashSet<>();

  private boolean running;

  Fetcher(Context context, Takeover.Source source, long maxBufferedBytes) {
    this.context = context;
    this.source = source;
    // Kafka's producers wait for a follower in the ISR, so history must leave it room.
    this.maxBufferedBytes =
        source.role() == Role.FOLLOWER ? maxBufferedBytes : maxBufferedBytes / 2;
  }

  /** The partition leaves by itself, once it names another source. */
  void add(Takeover partition) {
    partitions.add(partition);
    if (!running) {
      running = true;
      context.scheduler.soon(this::fetch);
    }
  }

  private void fetch() {
    partitions.removeIf(it -> !source.equals(it.source()));
    var asking = new ArrayList<Takeover>();
    var reads = new ArrayList<Takeover.Read>();
    for (Takeover partition : partitions) {
      Takeover.Read read = context.bufferedBytes < maxBufferedBytes ? partition.nextRead() : null;
      if (read != null) {
        asking.add(partition);
        reads.add(read);
      }
    }
    if (partitions.isEmpty()) {
      running = false;
    } else if (reads.isEmpty()) {
      context.scheduler.after(ROOM_CHECK_MS, this::fetch);
    } else {
      context.kafka.fetch(
          source.broker(),
          source.role(),
          reads.stream().map(Takeover.Read::wanted).toList(),
          reads.size() < partitions.size() ? ROOM_CHECK_MS : MAX_WAIT_MS,
          answers -> deliver(asking, reads, answers));
    }
  }

  private void deliver(List<Takeover> asking, List<Takeover.Read> reads, List<Fetched> answers) {
    boolean gotAny = false;
    boolean hasMore = false;
    for (int i = 0; i < reads.size(); i++) {
      if (answers.get(i) instanceof Batches got) {
        if (!got.batches().isEmpty()) {
          partitions.addLast(asking.get(i));
          gotAny = true;
        }
        hasMore |= leavesSome(reads.get(i).wanted(), got);
      }
      reads.get(i).done().accept(answers.get(i));
    }
    if (gotAny && (hasMore || source.role() == Role.FOLLOWER)) {
      fetch();
    } else {
      context.scheduler.after(
          source.role() == Role.FOLLOWER ? REFUSED_PAUSE_MS : CONSUMER_PAUSE_MS, this::fetch);
    }
  }

  /** Once an answer has reached the broker's {@code fetch.max.bytes}, partitions get nothing. */
  static boolean leavesSome(Wanted wanted, Batches got) {
    long reached =
        got.batches().isEmpty()
            ? wanted.offset()
            : got.batches().getLast().getBaseOffset() + got.batches().getLast().getCount();
    return reached < got.highWatermark();
  }
}
