package dev.baton.groups.shard;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KeyedWrite;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The KIP-848 members that have just been told that they were evicted, and have not read their
 * group's offsets since. They may not lower one:
 *
 * <ol>
 *   <li>A member is paused past its session, and its successor commits 100.
 *   <li>It wakes and commits 10, which fails as its coordinator has changed.
 *   <li>Its heartbeat is refused, and it joins again under the same id.
 *   <li>It repeats the commit with the epoch that it has by then, which is none or a valid one.
 * </ol>
 *
 * The shard logs them, as the coordinator may change again between the last two steps. A new term
 * cannot tell how old a note is, so it keeps each for the whole time again.
 */
public final class Evictions {
  /** For how long Java repeats a commit, by default. */
  private static final long REPEAT_MS = 60_000;

  private static final int MAX_MEMBERS = 1_024;

  private final Scheduler scheduler;
  private final ShardLog log;

  /** By a hash of group and member, whose names may be long. The oldest is first. */
  private final SequencedMap<String, Long> toldAtMs = new LinkedHashMap<>();

  private Scheduler.@Nullable Timer expiry;

  public Evictions(GroupShard shard, ShardLog log) {
    this.log = log;
    scheduler = shard.broker().scheduler();
    ShardLog.forEachUnder(
        shard, ShardLog.EVICTIONS_PREFIX, (name, _) -> toldAtMs.put(name, scheduler.nowMs()));
    expire();
  }

  /** Call it before the answer that tells the member, which then waits for the write. */
  void onTold(String group, String member) {
    String name = nameOf(group, member);
    if (toldAtMs.putLast(name, scheduler.nowMs()) == null) {
      var write = KeyedWrite.newBuilder();
      write.addPairsBuilder().setKey(keyOf(name)).setValue(ByteString.EMPTY);
      log.append(write, () -> {});
    }
    expire();
  }

  /** Its application has polled again, so it awaits no commit from before. */
  public void onOffsetsRead(String group, String member) {
    if (mayRepeatOldCommit(group, member)) {
      forget(nameOf(group, member));
    }
  }

  public boolean mayRepeatOldCommit(String group, String member) {
    return !toldAtMs.isEmpty() && toldAtMs.containsKey(nameOf(group, member));
  }

  void close() {
    if (expiry != null) {
      expiry.cancel();
    }
  }

  private void expire() {
    close();
    while (!toldAtMs.isEmpty()) {
      var oldest = toldAtMs.firstEntry();
      long leftMs = oldest.getValue() + REPEAT_MS - scheduler.nowMs();
      if (leftMs > 0 && toldAtMs.size() <= MAX_MEMBERS) {
        expiry = scheduler.after(leftMs, this::expire);
        return;
      }
      forget(oldest.getKey());
    }
  }

  private void forget(String name) {
    toldAtMs.remove(name);
    var write = KeyedWrite.newBuilder();
    write.addPairsBuilder().setKey(keyOf(name));
    log.append(write, () -> {});
  }

  private static ByteString keyOf(String name) {
    return ShardLog.EVICTIONS_PREFIX.concat(ByteString.copyFromUtf8(name));
  }

  private static String nameOf(String group, String member) {
    return Long.toHexString(
        Hashing.xxh3_64().hashStream().putString(group).putString(member).getAsLong());
  }
}
