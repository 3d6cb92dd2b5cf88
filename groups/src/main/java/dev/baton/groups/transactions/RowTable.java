package dev.baton.groups.transactions;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.TransactionRows;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.shard.ShardLog;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A shard's rows of one kind, by transactional id. They run ahead of the log, as all of a term's
 * memory does. Flink can use a new id for each checkpoint, so idle rows expire.
 */
public final class RowTable<R extends MessageLite> {
  /**
   * What differs between kinds of rows.
   *
   * @param isBusy whether a transaction depends on the row, which then never expires
   */
  public record Kind<R>(
      TransactionRows room,
      ByteString prefix,
      Parser<R> parser,
      Predicate<R> isBusy,
      ToLongFunction<R> writtenMs,
      BiFunction<R, Long, R> withWrittenMs) {}

  private static final int MAX_ROWS = 20_000;
  static final long IDLE_MS = Duration.ofDays(7).toMillis();
  private static final long IDLE_IF_CROWDED_MS = Duration.ofHours(1).toMillis();
  private static final int EXPIRED_PER_WRITE = 1_000;

  /** What a row's objects take, and how much more than in the log its contents do. */
  private static final int BYTES_PER_ROW = 500;

  private static final int BYTES_PER_LOGGED_BYTE = 3;

  private final Kind<R> kind;
  private final ShardLog log;
  private final GroupShard shard;
  private final ServedClock clock;

  /** In order of last write. */
  private final Map<String, R> rows = new LinkedHashMap<>();

  private final Set<String> busy = new LinkedHashSet<>();
  private final Set<String> unlogged = new LinkedHashSet<>();

  public RowTable(Kind<R> kind, GroupShard shard, ShardLog log, ServedClock clock) {
    this.kind = kind;
    this.log = log;
    this.shard = shard;
    this.clock = clock;
    ShardLog.forEachUnder(
        shard,
        kind.prefix(),
        (id, value) -> {
          R row = ShardLog.parse(kind.parser(), value);
          clock.onLoaded(kind.writtenMs().applyAsLong(row));
          keep(id, row);
        });
    clock.onTick(this::tick);
  }

  public @Nullable R get(String id) {
    return rows.get(id);
  }

  /** A copy. */
  public List<String> ids() {
    return List.copyOf(rows.keySet());
  }

  /** A copy. */
  public Map<String, R> busyRows() {
    var copy = new LinkedHashMap<String, R>();
    busy.forEach(id -> copy.put(id, requireNonNull(rows.get(id))));
    return copy;
  }

  public void put(String id, R row) {
    R stamped = kind.withWrittenMs().apply(row, clock.nowMs());
    forget(id);
    keep(id, stamped);
    var write = KeyedWrite.newBuilder();
    write.addPairsBuilder().setKey(keyOf(id)).setValue(stamped.toByteString());
    log.append(write, () -> {});
  }

  /** For a change that may be lost. It is logged with the row's next, or at the next tick. */
  public void putLazily(String id, R row) {
    forget(id);
    keep(id, row);
    unlogged.add(id);
    clock.tickWithin(ServedClock.BUSY_TICK_MS);
  }

  /** Whether one more row fits, if need be in place of idle ones. */
  public boolean makeRoom() {
    if (isFull()) {
      expire(IDLE_IF_CROWDED_MS);
    }
    return !isFull();
  }

  /** Whether a transaction may begin or grow. If not, room comes as others complete. */
  public boolean hasRoomToGrow() {
    return shard.hasRoomFor(TransactionRows.BUSY);
  }

  private boolean isFull() {
    return rows.size() >= MAX_ROWS || !shard.hasRoomFor(kind.room());
  }

  private void tick() {
    List.copyOf(unlogged).forEach(id -> put(id, requireNonNull(rows.get(id))));
    boolean hasMore = expire(isFull() ? IDLE_IF_CROWDED_MS : IDLE_MS);
    if (hasMore || !busy.isEmpty()) {
      clock.tickWithin(ServedClock.BUSY_TICK_MS);
    } else if (!rows.isEmpty()) {
      clock.tickWithin(ServedClock.IDLE_TICK_MS);
    }
  }

  /** Returns whether it may have left some. */
  private boolean expire(long idleMs) {
    long beforeMs = clock.nowMs() - idleMs;
    List<String> expired =
        rows.entrySet().stream()
            .takeWhile(row -> kind.writtenMs().applyAsLong(row.getValue()) <= beforeMs)
            .map(Map.Entry::getKey)
            .filter(id -> !busy.contains(id) && !unlogged.contains(id))
            .limit(EXPIRED_PER_WRITE)
            .toList();
    if (!expired.isEmpty()) {
      var write = KeyedWrite.newBuilder();
      for (String id : expired) {
        forget(id);
        write.addPairsBuilder().setKey(keyOf(id));
      }
      log.append(write, () -> {});
    }
    return expired.size() == EXPIRED_PER_WRITE;
  }

  private void keep(String id, R row) {
    rows.put(id, row);
    shard.addRowBytes(kind.room(), bytesOf(id, row));
    boolean isBusy = kind.isBusy().test(row);
    if (isBusy) {
      busy.add(id);
      shard.addRowBytes(TransactionRows.BUSY, bytesOf(id, row));
    }
    clock.tickWithin(isBusy ? ServedClock.BUSY_TICK_MS : ServedClock.IDLE_TICK_MS);
  }

  private void forget(String id) {
    R row = rows.remove(id);
    if (row != null) {
      shard.addRowBytes(kind.room(), -bytesOf(id, row));
      if (busy.remove(id)) {
        shard.addRowBytes(TransactionRows.BUSY, -bytesOf(id, row));
      }
      unlogged.remove(id);
    }
  }

  private long bytesOf(String id, R row) {
    return BYTES_PER_ROW + id.length() + (long) row.getSerializedSize() * BYTES_PER_LOGGED_BYTE;
  }

  private ByteString keyOf(String id) {
    return kind.prefix().concat(ByteString.copyFromUtf8(id));
  }
}
