package dev.baton.core.peer;

import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the furthest that each of a peer's disks has been durable. If that peer starts again
 * from less, its disk has been turned back, which nothing on the disk can tell it. Every such run
 * is told, until one has passed that position for good: see {@code DiskRollback}.
 */
final class JournalWitness {
  /** Each run carries on what those before it on its disk had reached. */
  private static final int MAX_RUNS = 16;

  private static final class Run {
    final long before;
    long furthest;

    Run(long before) {
      this.before = before;
      this.furthest = before;
    }
  }

  private final SequencedMap<Member, Run> runs = new LinkedHashMap<>();
  private @Nullable Member latestPeer;
  private Run latest = new Run(0);

  void note(Member peer, NodeState state) {
    Run run = runOf(peer);
    run.furthest = Math.max(run.furthest, state.getDurablePosition());
  }

  /** How far the runs that were heard before this one had come on the same disk, or zero. */
  long positionBefore(@Nullable Member peer) {
    return peer == null ? 0 : runOf(peer).before;
  }

  private Run runOf(Member peer) {
    if (!peer.equals(latestPeer)) {
      Run known = runs.get(peer);
      latest = known == null ? new Run(furthestOn(peer.getDisk())) : known;
      latestPeer = peer;
      runs.putLast(peer, latest);
      if (runs.size() > MAX_RUNS) {
        runs.pollFirstEntry();
      }
    }
    return latest;
  }

  private long furthestOn(long disk) {
    return runs.entrySet().stream()
        .filter(run -> run.getKey().getDisk() == disk)
        .mapToLong(run -> run.getValue().furthest)
        .max()
        .orElse(0);
  }
}
