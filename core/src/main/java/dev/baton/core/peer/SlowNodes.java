package dev.baton.core.peer;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Suspect;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The one node of each cluster, if any, that has been named slow. Every node reads that from the
 * judges' states, so none needs a word from the slow node. Only speed depends on it.
 */
public final class SlowNodes {
  /** A slow node's links go down and up again. One that is down for longer is not doing that. */
  public static final long FLAP_MS = 3_000;

  /** One neighbour alone may have a bad link, or be the slow one. */
  public static final int MIN_WITNESSES = 2;

  /** A node is far worse than another if it is this many times as late. */
  public static final int TIMES_THE_OTHERS = 4;

  private final NodeDirectory directory;
  private final Scheduler scheduler;
  private final Observer observer;
  private final Map<Integer, Long> changedAtMs = new HashMap<>();
  private Map<String, Integer> judgesByCluster = Map.of();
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
        && Starvation.afflicts(directory.lastNodeState(node), requireNonNull(slow.get(node)));
  }

  public boolean hasOneIn(String cluster) {
    return directory.nodesOf(cluster).stream().anyMatch(node -> contains(node.getId()));
  }

  /** A client that a slow node's heirs refuse would wait for ever, which is worse than any wait. */
  public boolean clientsFit(NodeState slowNode, Collection<Integer> heirs) {
    return heirs.stream()
            .mapToInt(
                heir -> Math.max(0, 100 - directory.lastNodeState(heir).getConnectionsPercent()))
            .sum()
        >= slowNode.getConnectionsPercent();
  }

  /** The node whose verdict counts in the cluster, or zero. */
  public int judgeOf(String cluster) {
    return judgesByCluster.getOrDefault(cluster, 0);
  }

  /** The judges' verdicts, in the form in which earlier builds count them. */
  public List<Suspect> repeatedVerdicts() {
    return judgesByCluster.values().stream()
        .map(judge -> directory.lastNodeState(judge))
        .filter(NodeState::hasVerdict)
        .map(state -> state.getVerdict().toBuilder().setRepeatedVerdict(true).build())
        .toList();
  }

  /** What nodes of earlier builds say by themselves, by the accused and then by the accuser. */
  public Map<Integer, Map<Integer, Suspect>> accusations(String cluster) {
    var accusations = new TreeMap<Integer, Map<Integer, Suspect>>();
    for (NodeInfo node : heardLately(directory.nodesOf(cluster)).toList()) {
      for (Suspect accusation : directory.lastNodeState(node.getId()).getSuspectsList()) {
        if (!accusation.getRepeatedVerdict()) {
          accusations
              .computeIfAbsent(accusation.getNode(), _ -> new TreeMap<>())
              .put(node.getId(), accusation);
        }
      }
    }
    return accusations;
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
    judgesByCluster = judges();
    slow = verdicts();
    int self = directory.self().getNode();
    if (isStarved(self) && !before.containsKey(self) && !directory.starvation().isOn()) {
      directory.starvation().begin();
    }
    for (int node : slow.keySet()) {
      if (!before.containsKey(node)) {
        changedAtMs.put(node, scheduler.nowMs());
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

  /** Of two judges that have named nodes at the same moment, the lower id counts. */
  private Map<String, Integer> judges() {
    var judges = new TreeMap<String, Integer>();
    heardLately(directory.nodes())
        .filter(node -> directory.lastNodeState(node.getId()).hasVerdict())
        .forEach(node -> judges.putIfAbsent(node.getCluster(), node.getId()));
    return judges;
  }

  /** Earlier builds act on their own accusations, and would hand back all that they were given. */
  private Map<Integer, Suspect> verdicts() {
    var verdicts = new TreeMap<Integer, Suspect>();
    for (String cluster :
        directory.nodes().stream().map(NodeInfo::getCluster).distinct().toList()) {
      int judge = judgeOf(cluster);
      Stream<Suspect> upheld =
          judge != 0
              ? Stream.of(directory.lastNodeState(judge).getVerdict())
              : accusations(cluster).values().stream()
                  .filter(byAccuser -> byAccuser.size() >= MIN_WITNESSES)
                  .flatMap(byAccuser -> byAccuser.values().stream());
      // Swapping one slow node for another would send its clients to the one just emptied.
      upheld
          .min(comparing(Suspect::getOnProbation).thenComparing(it -> !contains(it.getNode())))
          .ifPresent(verdict -> verdicts.put(verdict.getNode(), verdict));
    }
    return verdicts;
  }

  private Stream<NodeInfo> heardLately(List<NodeInfo> nodes) {
    return nodes.stream().filter(node -> directory.downForMs(node.getId()) < FLAP_MS);
  }

  private long sinceChangeMs(int node) {
    Long atMs = changedAtMs.get(node);
    return atMs == null ? Long.MAX_VALUE : scheduler.nowMs() - atMs;
  }
}
