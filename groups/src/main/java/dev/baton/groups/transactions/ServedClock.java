package dev.baton.groups.transactions;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.proto.ServedTime;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.List;

/**
 * The time by which transactions and idle transactional ids expire. It passes only while the shard
 * has a coordinator, so neither an outage nor a wrong wall clock aborts a transaction that its
 * producer had no chance to commit.
 *
 * <p>It is logged at each tick. What a term has not logged counts in the producers' favour.
 */
public final class ServedClock {
  static final long BUSY_TICK_MS = 1_000;
  static final long IDLE_TICK_MS = 300_000;

  private final Scheduler scheduler;
  private final ShardLog log;
  private final List<Runnable> listeners = new ArrayList<>();
  private final long termBeganMs;
  private long servedBeforeMs;
  private Scheduler.Timer timer = () -> {};
  private long tickAtMs = Long.MAX_VALUE;

  public ServedClock(GroupShard shard, ShardLog log) {
    this.log = log;
    scheduler = shard.broker().scheduler();
    termBeganMs = scheduler.nowMs();
    ByteString logged = shard.state().get(ShardLog.TRANSACTION_CLOCK_KEY);
    servedBeforeMs = logged == null ? 0 : ShardLog.parse(ServedTime.parser(), logged).getMs();
  }

  public long nowMs() {
    return servedBeforeMs + scheduler.nowMs() - termBeganMs;
  }

  public void onTick(Runnable listener) {
    listeners.add(listener);
  }

  public void close() {
    timer.cancel();
  }

  /** Takes a time that an earlier term has logged in a row. */
  void onLoaded(long servedMs) {
    servedBeforeMs = Math.max(servedBeforeMs, servedMs);
  }

  void tickWithin(long delayMs) {
    long atMs = scheduler.nowMs() + delayMs;
    if (atMs < tickAtMs && !log.isEnded()) {
      tickAtMs = atMs;
      timer.cancel();
      timer = scheduler.after(delayMs, this::tick);
    }
  }

  private void tick() {
    tickAtMs = Long.MAX_VALUE;
    var write = KeyedWrite.newBuilder();
    var served = ServedTime.newBuilder().setMs(nowMs()).build();
    write.addPairsBuilder().setKey(ShardLog.TRANSACTION_CLOCK_KEY).setValue(served.toByteString());
    log.append(write, () -> {});
    listeners.forEach(Runnable::run);
  }
}
