package dev.baton.groups.shard;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.proto.ServedTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries members' silences from term to term. Kafka starts each session anew when it loads a
 * group, so a dead member would stay for as long as coordinators kept changing.
 *
 * <p>Silence is measured in <em>served time</em>, which passes only while the shard has a
 * coordinator. A member that is overdue is logged with the time at which it was last heard, and the
 * time itself is logged for as long as anyone is overdue. The next term shortens those members'
 * sessions. Whatever was not logged counts in the member's favour, and its mark is removed before
 * it gets an answer. So no member expires before it has been silent for its whole session timeout.
 *
 * <p>A term may end before any member is overdue. So short terms are counted in the log, and after
 * a few in a row every member counts as overdue until it is heard.
 *
 * <p>A member is known by the key of its session's timer.
 */
final class MemberSessions {
  private static final long SWEEP_MS = 2_000;

  /** Every member has this long to find a new coordinator. */
  private static final long GRACE_MS = 5_000;

  /** But not again and again: it is gone once the member is this far past its session's end. */
  private static final long ALL_GRACE_MS = 30_000;

  /** With an election after it, too little to log the overdue. */
  private static final long SHORT_TERM_MS = 10_000;

  private static final int SHORT_TERMS_IN_A_ROW = 2;
  private static final long HURRIED_SWEEP_MS = 250;

  /** The usual heartbeat interval, and some slack. */
  private static final long FIRST_HEARTBEAT_MS = 4_000;

  /** A classic member's expiry is logged only as the rebalance ends, so its mark outlasts it. */
  private static final long KEEP_AFTER_SESSION_MS = 60_000;

  private static final int MAX_KEY_BYTES_PER_SWEEP = 1 << 20;
  private static final String CLASSIC_SESSION = "heartbeat-";
  private static final String CONSUMER_SESSION = "session-timeout-";

  /** Both are in served time. */
  private record Mark(long heardMs, long dropMs) {}

  private final GroupShard shard;
  private final ShardLog log;
  private final LoopTasks tasks;
  private final Scheduler scheduler;
  private final Supplier<Set<String>> waiting;
  private final Map<String, Mark> marks = new HashMap<>();
  private long loadedMs;
  private long servedBeforeMs;

  private long termBeganMs;
  private int shortTerms;
  private Scheduler.@Nullable Timer sweeper;

  /** Members that are {@code waiting} for an answer send nothing, and are not silent. */
  MemberSessions(GroupShard shard, ShardLog log, LoopTasks tasks, Supplier<Set<String>> waiting) {
    this.shard = shard;
    this.log = log;
    this.tasks = tasks;
    this.waiting = waiting;
    scheduler = shard.broker().scheduler();
  }

  static String classicSession(String group, String member) {
    return CLASSIC_SESSION + group + "-" + member;
  }

  /** Call it once the groups have loaded, and before any request. */
  void start() {
    loadedMs = scheduler.nowMs();
    termBeganMs = scheduler.wallClockMs();
    ByteString served = shard.state().get(ShardLog.SERVED_KEY);
    var before =
        served == null
            ? ServedTime.getDefaultInstance()
            : ShardLog.parse(ServedTime.parser(), served);
    servedBeforeMs = before.getMs();
    ShardLog.forEachUnder(
        shard,
        ShardLog.SESSIONS_PREFIX,
        (session, value) -> {
          long heardMs = ShardLog.parse(ServedTime.parser(), value).getMs();
          marks.put(session, new Mark(heardMs, servedBeforeMs));
          tasks.hasten(session, leftMs -> withGrace(leftMs, leftMs - (servedBeforeMs - heardMs)));
        });
    tasks.onStart(this::onHeard);
    if (tasks.size() > 0) {
      boolean wasShort = Math.abs(termBeganMs - before.getTermBeganMs()) < SHORT_TERM_MS;
      shortTerms = wasShort ? before.getShortTerms() + 1 : 0;
      log.append(addServedTime(KeyedWrite.newBuilder()), () -> {});
    }
    if (!marks.isEmpty() || tasks.size() > 0) {
      sweepLater();
    }
  }

  private static long withGrace(long sessionMs, long leftMs) {
    return Math.max(leftMs, Math.clamp(leftMs + ALL_GRACE_MS, 0, Math.min(sessionMs, GRACE_MS)));
  }

  private boolean isHurried() {
    return shortTerms >= SHORT_TERMS_IN_A_ROW && scheduler.nowMs() - loadedMs < SHORT_TERM_MS;
  }

  private KeyedWrite.Builder addServedTime(KeyedWrite.Builder write) {
    var served =
        ServedTime.newBuilder()
            .setMs(servedMs())
            .setShortTerms(shortTerms)
            .setTermBeganMs(termBeganMs);
    write.addPairsBuilder().setKey(ShardLog.SERVED_KEY).setValue(served.build().toByteString());
    return write;
  }

  void onHeard(String session) {
    sweepLater();
    if (!marks.isEmpty() && marks.remove(session) != null) {
      var write = KeyedWrite.newBuilder();
      write.addPairsBuilder().setKey(keyOf(session));
      log.append(write, () -> {});
    }
  }

  void close() {
    if (sweeper != null) {
      sweeper.cancel();
    }
  }

  private void sweepLater() {
    if (sweeper == null && !log.isEnded()) {
      sweeper = scheduler.after(isHurried() ? HURRIED_SWEEP_MS : SWEEP_MS, this::sweep);
    }
  }

  private void sweep() {
    sweeper = null;
    var write = KeyedWrite.newBuilder();
    if (markOverdue(write)) {
      addServedTime(write);
    }
    dropMarksOfEndedSessions(write);
    if (write.getPairsCount() > 0) {
      log.append(write, () -> {});
    }
    if (!marks.isEmpty() || tasks.size() > 0) {
      sweepLater();
    }
  }

  /** Returns whether any member is overdue. */
  private boolean markOverdue(KeyedWrite.Builder write) {
    long nowMs = scheduler.nowMs();
    long servedMs = servedMs();
    Set<String> excused = waiting.get();
    boolean overdue = false;
    long keyBytes = 0;
    for (LoopTasks.Task timer : tasks.all()) {
      long silentMs = nowMs - timer.startedMs;
      // Clients are advised to send heartbeats at a third of the timeout, or more often.
      long firstMs = isHurried() ? 0 : FIRST_HEARTBEAT_MS;
      long usualMs = timer.startedMs <= loadedMs ? firstMs : timer.delayMs / 3 + 1_000;
      Mark mark = marks.isEmpty() ? null : marks.get(timer.key);
      if (mark == null
          && silentMs >= usualMs
          && keyBytes < MAX_KEY_BYTES_PER_SWEEP
          && isSession(timer.key)
          && !excused.contains(timer.key)) {
        mark = new Mark(servedMs - silentMs, 0);
        var pair =
            write.addPairsBuilder().setKey(keyOf(timer.key)).setValue(valueOf(mark.heardMs()));
        keyBytes += pair.getKey().size();
      }
      if (mark != null) {
        marks.put(timer.key, new Mark(mark.heardMs(), servedMs + KEEP_AFTER_SESSION_MS));
        overdue = true;
      }
    }
    return overdue;
  }

  private void dropMarksOfEndedSessions(KeyedWrite.Builder write) {
    long servedMs = servedMs();
    long keyBytes = 0;
    for (var each = marks.entrySet().iterator();
        each.hasNext() && keyBytes < MAX_KEY_BYTES_PER_SWEEP; ) {
      var mark = each.next();
      if (mark.getValue().dropMs() < servedMs) {
        keyBytes += write.addPairsBuilder().setKey(keyOf(mark.getKey())).getKey().size();
        each.remove();
      }
    }
  }

  private long servedMs() {
    return servedBeforeMs + scheduler.nowMs() - loadedMs;
  }

  private static boolean isSession(String key) {
    return key.startsWith(CLASSIC_SESSION) || key.startsWith(CONSUMER_SESSION);
  }

  private static ByteString keyOf(String session) {
    return ShardLog.SESSIONS_PREFIX.concat(ByteString.copyFromUtf8(session));
  }

  private static ByteString valueOf(long servedMs) {
    return ServedTime.newBuilder().setMs(servedMs).build().toByteString();
  }
}
