package dev.baton.core.leg;

import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Tells replicas of their links' resets, a few in each turn of the loop and the most recently used
 * first. So the elections and renewals of busy partitions do not queue behind those of thousands of
 * idle ones, and the node goes on answering heartbeats.
 *
 * <p>A replica takes the resets that it has missed before it receives or sends anything ({@link
 * Replica#takeResets}). It therefore sees them in their place among its messages, only later. A
 * link that has gone down and come back meanwhile is one reset, which deposes nobody.
 */
public final class LinkResets {
  public static final int REPLICAS_PER_TURN = 250;

  /** A replica that has not been used for so long is swept in no particular order. */
  private static final long RECENT_MS = 30_000;

  /**
   * While every link is up again, no idle partition has lost its leader, and a node that has just
   * woken is sent a probe by each. These would queue ahead of its writes, so they come slowly.
   */
  private static final long REST_MS = 40;

  private final Scheduler scheduler;
  private final NodeDirectory directory;
  private final int perTurn;

  /** The number of each link's last reset, in rising order. */
  private final SequencedMap<Integer, Long> lastResets = new LinkedHashMap<>();

  private final Set<Replica> internal = new LinkedHashSet<>();

  /** Latest first. To sort all replicas at each reset would take as long as the sweep. */
  private final SequencedSet<Replica> recentlyUsed = new LinkedHashSet<>();

  private long count;

  /** How many every replica has taken. */
  private long sweptCount;

  // Each reset begins anew with the busiest. An earlier sweep goes on, or a link that flaps would
  // keep the idlest waiting for ever.
  private Iterator<Replica> latestSweep = Collections.emptyIterator();
  private Iterator<Replica> earlierSweep = Collections.emptyIterator();

  private boolean sweepDue;

  LinkResets(Scheduler scheduler, NodeDirectory directory, int perTurn) {
    this.directory = directory;
    this.scheduler = scheduler;
    this.perTurn = scheduler.scale().ofPartitions(perTurn);
  }

  /** How many there have been. */
  long count() {
    return count;
  }

  /** The nodes whose links have been reset since the count was this, in that order. */
  List<Integer> since(long earlierCount) {
    var nodes = new ArrayList<Integer>();
    for (Map.Entry<Integer, Long> reset : lastResets.reversed().entrySet()) {
      if (reset.getValue() <= earlierCount) {
        break;
      }
      nodes.add(reset.getKey());
    }
    return nodes.reversed();
  }

  void onCreated(Replica replica) {
    if (!replica.id().isData()) {
      internal.add(replica);
    }
  }

  void onUsed(Replica replica) {
    recentlyUsed.addFirst(replica);
    forgetIdle();
  }

  void onDropped(Replica replica) {
    internal.remove(replica);
    recentlyUsed.remove(replica);
  }

  void onReset(int node, List<Replica> all) {
    lastResets.putLast(node, ++count);
    var sweep = new ArrayList<Replica>();
    if (all.size() > perTurn) {
      forgetIdle();
      sweep.addAll(internal);
      sweep.addAll(recentlyUsed);
    }
    sweep.addAll(all);
    if (!earlierSweep.hasNext()) {
      earlierSweep = latestSweep;
    }
    latestSweep = sweep.iterator();
    advance(latestSweep);
    sweepSoon();
  }

  private void forgetIdle() {
    while (!recentlyUsed.isEmpty()
        && scheduler.taskMs() - recentlyUsed.getLast().usedAtMs() > RECENT_MS) {
      recentlyUsed.removeLast();
    }
  }

  private void sweepSoon() {
    if (!sweepDue && latestSweep.hasNext()) {
      sweepDue = true;
      if (since(sweptCount).stream().allMatch(directory::isUp)) {
        scheduler.after(REST_MS, this::sweep);
      } else {
        scheduler.soon(this::sweep);
      }
    } else if (!latestSweep.hasNext()) {
      latestSweep = Collections.emptyIterator();
      earlierSweep = latestSweep;
      sweptCount = count;
    }
  }

  private void sweep() {
    sweepDue = false;
    advance(latestSweep);
    advance(earlierSweep);
    sweepSoon();
  }

  private void advance(Iterator<Replica> sweep) {
    for (int i = 0; i < perTurn && sweep.hasNext(); i++) {
      sweep.next().takeResets();
    }
  }
}
