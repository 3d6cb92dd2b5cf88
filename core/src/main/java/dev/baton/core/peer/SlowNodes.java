package dev.baton.core.peer;

import static java.util.Objects.requireNonNull;

import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Suspect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that their peers find slow. Every node counts the same states, so all come to agree
 * without a controller, and without a word from the slow node. Only speed depends on the verdict.
 */
public final class SlowNodes {
  /** A slow node's links go down and up again. One that is down for longer is not doing that. */
  public static final long FLAP_MS = 3_000;

  private static final Comparator<Suspect> GRAVEST_FIRST =
      Comparator.comparing(Suspect::getOnProbation)
          .thenComparingInt(accusation -> -accusation.getWaitMs());

  /** One peer alone may have a bad link, or be the slow one. */
  static final int MIN_ACCUSERS = 2;

  /** A link that is this far behind is full, and forwarding clients' requests would keep it so. */
  private static final int CHOKED_MS = 700;

  /** So many slow links in that time show a network that is near its limit everywhere. */
  private static final int SLOW_LINKS_IN_CONGESTION = 2;

  private static final long CONGESTION_MS = 60_000;

  private final NodeDirectory directory;
  private final Scheduler scheduler;
  private final Observer observer;
  private final Map<Integer, Long> changedAtMs = new HashMap<>();
  private final Map<Integer, Long> linkFoundSlowAtMs = new HashMap<>();
  private Map<Integer, Suspect> slow = Map.of();

  SlowNodes(NodeDirectory directory, Scheduler scheduler, Observer observer) {
    this.directory = directory;
    this.scheduler = scheduler;
    this.observer = observer;
  }

  public boolean contains(int node) {
    return !slow.isEmpty() && slow.containsKey(node);
  }

  /**
   * Whether the node is slow, and gets so little CPU or network that it may take seconds to tell
   * its clients.
   */
  public boolean isStarved(int node) {
    return contains(node)
        && (Starvation.isShortOfCpu(directory.lastNodeState(node)) || isChoked(slow.get(node)));
  }

  private static boolean isChoked(@Nullable Suspect accusation) {
    return accusation != null
        && accusation.getCause() == Suspect.Cause.LINK
        && accusation.getWaitMs() >= CHOKED_MS
        && !accusation.getOnProbation();
  }

  /** Whether several nodes of the realm, other than this one, have lately had slow links. */
  public boolean isNetworkCongestedBeside(int node) {
    long sinceMs = scheduler.nowMs() - CONGESTION_MS;
    return linkFoundSlowAtMs.entrySet().stream()
            .filter(it -> it.getKey() != node && it.getValue() > sinceMs)
            .count()
        >= SLOW_LINKS_IN_CONGESTION;
  }

  public Set<Integer> all() {
    return slow.keySet();
  }

  /** Whether a leg on these seats would start under a slow leader, though another could lead it. */
  public boolean wouldLead(Seats seats) {
    return seats.getNodesCount() > 0
        && contains(seats.getNodes(0))
        && seats.getNodesList().stream().anyMatch(node -> directory.isUp(node) && !contains(node));
  }

  /** Negative for a node that is not slow. */
  public long slowForMs(int node) {
    return contains(node) ? sinceChangeMs(node) : -1;
  }

  /** The time since the node was last slow. */
  public long wellForMs(int node) {
    return contains(node) ? 0 : sinceChangeMs(node);
  }

  /** What is wrong with the node, in words. Empty unless it is slow. */
  public String reason(int node) {
    Suspect accusation = slow.get(node);
    if (accusation == null) {
      return "";
    }
    String cause =
        switch (accusation.getCause()) {
          case CPU -> "it is short of CPU";
          case DISK -> "its disk is slow";
          case LINK, UNRECOGNIZED -> "its network is slow or loses packets";
        };
    String reason = cause + ", and its peers have waited " + accusation.getWaitMs() + " ms for it";
    return accusation.getOnProbation() ? "it is on probation, after this: " + reason : reason;
  }

  /** Returns whether any node has become slow, or well. */
  boolean recount() {
    Map<Integer, Suspect> before = slow;
    slow = verdicts();
    int self = directory.self().getNode();
    if (isStarved(self) && !before.containsKey(self) && !directory.starvation().isOn()) {
      directory.starvation().begin();
    }
    for (int node : slow.keySet()) {
      if (!before.containsKey(node)) {
        changedAtMs.put(node, scheduler.nowMs());
        if (requireNonNull(slow.get(node)).getCause() == Suspect.Cause.LINK) {
          linkFoundSlowAtMs.put(node, scheduler.nowMs());
        }
        observer.warn("node " + node + " is slow, and is to lead nothing: " + reason(node));
      }
    }
    for (int node : before.keySet()) {
      if (!slow.containsKey(node)) {
        changedAtMs.put(node, scheduler.nowMs());
        observer.log("node " + node + " no longer counts as slow");
      }
    }
    return !slow.keySet().equals(before.keySet());
  }

  /** Under half of a cluster can be slow, or the rest could not carry its work any better. */
  private Map<Integer, Suspect> verdicts() {
    var verdicts = new TreeMap<Integer, Suspect>();
    var counts = new HashMap<String, Integer>();
    for (Suspect accusation : upheld(accusations())) {
      NodeInfo node = directory.info(accusation.getNode());
      if (node != null
          && 2 * counts.merge(node.getCluster(), 1, Integer::sum)
              < directory.nodesOf(node.getCluster()).size()) {
        verdicts.put(node.getId(), accusation);
      }
    }
    return verdicts;
  }

  /** By the accused, and then by the accuser. */
  private Map<Integer, Map<Integer, Suspect>> accusations() {
    var accusations = new TreeMap<Integer, Map<Integer, Suspect>>();
    for (NodeInfo node : directory.nodes()) {
      if (directory.downForMs(node.getId()) < FLAP_MS) {
        for (Suspect accusation : directory.lastNodeState(node.getId()).getSuspectsList()) {
          accusations
              .computeIfAbsent(accusation.getNode(), _ -> new TreeMap<>())
              .put(node.getId(), accusation);
        }
      }
    }
    return accusations;
  }

  /**
   * The gravest accusation against each node that has enough accusers, with those on probation
   * last. A node that loses packets finds now this peer late and now that one, so an accuser counts
   * only if it has fewer accusers itself.
   */
  private List<Suspect> upheld(Map<Integer, Map<Integer, Suspect>> accusations) {
    var upheld = new ArrayList<Suspect>();
    for (Map<Integer, Suspect> against : accusations.values()) {
      List<Suspect> credible =
          against.entrySet().stream()
              .filter(
                  by -> current(accusations.getOrDefault(by.getKey(), Map.of())) < against.size())
              .map(Map.Entry::getValue)
              .toList();
      if (credible.size() >= MIN_ACCUSERS) {
        upheld.add(Collections.min(credible, GRAVEST_FIRST));
      }
    }
    // Swapping one slow node for another would send its clients to the one just emptied.
    upheld.sort(
        Comparator.comparing(Suspect::getOnProbation).thenComparing(it -> !contains(it.getNode())));
    return upheld;
  }

  private static long current(Map<Integer, Suspect> accusations) {
    return accusations.values().stream().filter(accusation -> !accusation.getOnProbation()).count();
  }

  private long sinceChangeMs(int node) {
    Long atMs = changedAtMs.get(node);
    return atMs == null ? Long.MAX_VALUE : scheduler.nowMs() - atMs;
  }
}
