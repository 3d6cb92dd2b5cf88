package dev.baton.kafka.clients;

import static dev.baton.kafka.clients.ClientProfile.NEVER;

import java.util.Set;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A connection's calls that an admin client addresses from a cache of coordinators or leaders, and
 * how often they come.
 */
public final class AdminCalls {
  /** A client that asks about more is told of them in several rounds. */
  public static final int MAX_TOPICS = 1_000;

  private long groupCallAtMs = NEVER;
  private long lookupAtMs = NEVER;
  private long longestGapMs = -1;
  private boolean hasComeBack;
  private @Nullable IntHashSet untoldTopics;
  private Set<Integer> toldTopics = Set.of();

  void calledCoordinator(long nowMs) {
    noteGap(groupCallAtMs, nowMs);
    groupCallAtMs = nowMs;
  }

  /** It has come here as to a leader of the topic with that number. */
  public void calledLeader(int topic, long nowMs) {
    noteGap(lookupAtMs, nowMs);
    lookupAtMs = nowMs;
    if (untoldTopics == null) {
      untoldTopics = new IntHashSet();
    }
    if (untoldTopics.size() < MAX_TOPICS && !toldTopics.contains(topic)) {
      untoldTopics.add(topic);
    }
  }

  /** An earlier connection of the same client has shown this gap, and was dismissed. */
  public void cameBack(long gapMs) {
    hasComeBack = true;
    longestGapMs = Math.max(longestGapMs, gapMs);
  }

  boolean hasComeBack() {
    return hasComeBack;
  }

  /** It has been given these topics' leaders. A call that it had addressed before may yet come. */
  public void told(Set<Integer> topics) {
    toldTopics = topics;
    if (untoldTopics != null) {
      topics.forEach(untoldTopics::remove);
    }
  }

  /** Whether it has come to this node as to a coordinator, and is likely to again. */
  boolean keepsCallingCoordinator() {
    return groupCallAtMs != NEVER && longestGapMs >= 0;
  }

  /** The topics for which it may still take this node to be a leader. */
  public Set<Integer> untoldTopics() {
    return untoldTopics == null ? Set.of() : untoldTopics;
  }

  /** -1 until two calls of a kind have come. */
  public long longestGapMs() {
    return longestGapMs;
  }

  private void noteGap(long lastMs, long nowMs) {
    if (lastMs != NEVER) {
      longestGapMs = Math.max(longestGapMs, nowMs - lastMs);
    }
  }
}
