package dev.baton.bench.light;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;

/**
 * What one broker remembers of one member's fetches, by the rules of the stock client's {@code
 * FetchSessionHandler}: after the first, a request names only what has changed. FetchSessionTest
 * holds it to that class, and to the generated one for version 18 of the request.
 */
final class FetchSession {
  /** More than a request takes besides its partitions, and than each of those with its topic. */
  private static final int SLACK_BYTES = 64;

  /** A partition as it was last asked for. */
  static final class Entry {
    final FetchAnswer.Key key;
    final Route route;
    long offset = Position.UNKNOWN;
    private int epoch;
    private boolean wanted;

    private Entry(FetchAnswer.Key key, Route route) {
      this.key = key;
      this.route = route;
    }
  }

  private final Map<FetchAnswer.Key, Entry> entries = new HashMap<>(4);
  private final List<Entry> named = new ArrayList<>(2);
  private FetchMetadata next = FetchMetadata.INITIAL;

  /** Puts a partition in the next request. Those that are left out are forgotten. */
  void want(Position position) {
    Route route = position.route;
    FetchAnswer.Key key = new FetchAnswer.Key(route.topicId, route.name().partition());
    Entry entry = entries.get(key);
    if (entry == null) {
      entry = new Entry(key, route);
      entries.put(key, entry);
    }
    if (next.isFull() || entry.offset != position.next || entry.epoch != route.epoch) {
      named.add(entry);
    }
    entry.offset = position.next;
    entry.epoch = route.epoch;
    entry.wanted = true;
  }

  int maxBytes() {
    return SLACK_BYTES * (1 + entries.size());
  }

  void write(ByteBuffer out) {
    out.putInt(Stock.FETCH_WAIT_MS).putInt(Stock.FETCH_MIN_BYTES).putInt(Stock.FETCH_BYTES);
    out.put((byte) 0).putInt(next.sessionId()).putInt(next.epoch()); // Read uncommitted.
    Wire.putByTopic(out, named, entry -> entry.key.topicId(), entry -> write(out, entry));
    named.clear();
    Wire.putByTopic(out, forget(), FetchAnswer.Key::topicId, key -> out.putInt(key.partition()));
    Wire.putLength(out, 0); // No rack.
    out.put(Wire.NO_TAGS);
  }

  /** Returns whether the answer is to be used. If not, the next request is a full one. */
  boolean accept(FetchAnswer answer) {
    if (answer.error() == Errors.FETCH_SESSION_ID_NOT_FOUND) {
      next = FetchMetadata.INITIAL;
      return false;
    }
    if (answer.error() != Errors.NONE) {
      lost();
      return false;
    }
    if (!fits(answer)) {
      next = next.isFull() ? FetchMetadata.INITIAL : next.nextCloseExistingAttemptNew();
      return false;
    }
    if (answer.sessionId() == FetchMetadata.INVALID_SESSION_ID) {
      next = FetchMetadata.INITIAL;
    } else {
      next =
          next.isFull() ? FetchMetadata.newIncremental(answer.sessionId()) : next.nextIncremental();
    }
    return true;
  }

  /** The request or its answer was lost. */
  void lost() {
    next = next.nextCloseExistingAttemptNew();
  }

  /** For a part of an answer that was accepted. */
  Entry entryOf(FetchAnswer.Part part) {
    return requireNonNull(entries.get(part.key()));
  }

  private boolean fits(FetchAnswer answer) {
    for (FetchAnswer.Part part : answer.parts()) {
      if (!entries.containsKey(part.key())) {
        return false;
      }
    }
    return !next.isFull()
        || answer.parts().stream().map(FetchAnswer.Part::key).distinct().count() == entries.size();
  }

  /** Drops what is no longer wanted, and returns what the broker must be told to forget. */
  private List<FetchAnswer.Key> forget() {
    List<FetchAnswer.Key> forgotten = new ArrayList<>(0);
    for (Entry entry : entries.values()) {
      if (!entry.wanted) {
        forgotten.add(entry.key);
      }
      entry.wanted = false;
    }
    forgotten.forEach(entries::remove);
    forgotten.sort((one, other) -> one.topicId().compareTo(other.topicId()));
    return next.isFull() ? List.of() : forgotten;
  }

  private static void write(ByteBuffer out, Entry entry) {
    out.putInt(entry.key.partition()).putInt(entry.epoch).putLong(entry.offset);
    out.putInt(RecordBatch.NO_PARTITION_LEADER_EPOCH); // Of the last batch fetched.
    out.putLong(FetchRequest.INVALID_LOG_START_OFFSET).putInt(Stock.PARTITION_FETCH_BYTES);
    out.put(Wire.NO_TAGS);
  }
}
