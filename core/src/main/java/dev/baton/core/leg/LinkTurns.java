package dev.baton.core.leg;

import dev.baton.core.port.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntPredicate;

/**
 * Lets replicas send in turn on a link that is short of room. What they have yet to send stays in
 * their logs and states, where it is held anyway.
 */
final class LinkTurns {
  private static final long REVIEW_MS = 5;
  private static final int NOBODY = -1;

  private final Scheduler scheduler;
  private final IntPredicate hasRoom;
  private final Map<Integer, SequencedMap<Object, Runnable>> waiting = new LinkedHashMap<>();
  private int servedNode = NOBODY;
  private boolean reviewDue;

  LinkTurns(Scheduler scheduler, IntPredicate hasRoom) {
    this.scheduler = scheduler;
    this.hasRoom = hasRoom;
  }

  boolean admits(int node) {
    return (waiting.isEmpty() || node == servedNode || !waiting.containsKey(node))
        && hasRoom.test(node);
  }

  /** Runs the action in its turn. A sender that waits already keeps its place. */
  void await(int node, Object sender, Runnable action) {
    waiting.computeIfAbsent(node, _ -> new LinkedHashMap<>()).put(sender, action);
    reviewLater();
  }

  private void reviewLater() {
    if (!reviewDue && !waiting.isEmpty()) {
      reviewDue = true;
      scheduler.after(REVIEW_MS, this::review);
    }
  }

  private void review() {
    for (var link : List.copyOf(waiting.entrySet())) {
      servedNode = link.getKey();
      SequencedMap<Object, Runnable> senders = link.getValue();
      int before = senders.size();
      int served = 0;
      for (; served < before && hasRoom.test(servedNode); served++) {
        senders.pollFirstEntry().getValue().run();
      }
      // Links may share their room, so one that has had some goes to the back.
      if (served > 0) {
        waiting.remove(servedNode);
        if (!senders.isEmpty()) {
          waiting.put(servedNode, senders);
        }
      }
    }
    servedNode = NOBODY;
    reviewDue = false;
    reviewLater();
  }
}
