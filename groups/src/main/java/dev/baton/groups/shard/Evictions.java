package dev.baton.groups.shard;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.core.port.Scheduler;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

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
 */
public final class Evictions {
  /** For how long Java repeats a commit, by default. */
  private static final long REPEAT_MS = 60_000;

  private static final int MAX_MEMBERS = 1_024;

  private final Scheduler scheduler;

  /** By a hash of group and member, whose names may be long. The oldest is first. */
  private final SequencedMap<Long, Long> toldAtMs = new LinkedHashMap<>();

  public Evictions(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void onTold(String group, String member) {
    toldAtMs.putLast(nameOf(group, member), scheduler.nowMs());
    if (toldAtMs.size() > MAX_MEMBERS) {
      toldAtMs.pollFirstEntry();
    }
  }

  /** Its application has polled again, so it awaits no commit from before. */
  public void onOffsetsRead(String group, String member) {
    toldAtMs.remove(nameOf(group, member));
  }

  public boolean mayRepeatOldCommit(String group, String member) {
    while (!toldAtMs.isEmpty()
        && scheduler.nowMs() - toldAtMs.firstEntry().getValue() > REPEAT_MS) {
      toldAtMs.pollFirstEntry();
    }
    return !toldAtMs.isEmpty() && toldAtMs.containsKey(nameOf(group, member));
  }

  private static long nameOf(String group, String member) {
    return Hashing.xxh3_64().hashStream().putString(group).putString(member).getAsLong();
  }
}
