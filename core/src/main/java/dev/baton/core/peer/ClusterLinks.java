package dev.baton.core.peer;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** This node's {@link ClusterLink} with each other cluster. */
public final class ClusterLinks {
  private final NodeDirectory directory;
  private final Scheduler scheduler;
  private final Runnable announceNodeState;
  private final Map<String, ClusterLink> byCluster = new TreeMap<>();
  private String limited = "";
  private long limitBytesPerSecond;

  ClusterLinks(NodeDirectory directory, Scheduler scheduler, Runnable announceNodeState) {
    this.directory = directory;
    this.scheduler = scheduler;
    this.announceNodeState = announceNodeState;
  }

  /** Null unless the node is known, and is of another cluster. */
  public @Nullable ClusterLink with(int node) {
    Link link = directory.link(node);
    return link == null ? null : with(link);
  }

  /** Null unless this node is of one of the two clusters, and has heard of the other. */
  public @Nullable ClusterLink between(String one, String other) {
    return byCluster.get(farEnd(one, other));
  }

  /** Whether the node is beyond a link that {@link ClusterLink#isScarce is scarce}. */
  public boolean isFar(int node) {
    ClusterLink link = with(node);
    return link != null && link.isScarce();
  }

  /** Replaces any other limit. Zero is none. */
  public void limit(String one, String other, long bytesPerSecond) {
    limited = bytesPerSecond > 0 ? farEnd(one, other) : "";
    limitBytesPerSecond = bytesPerSecond;
  }

  /** To be called once in each interval of a {@link dev.baton.core.flow.SpareRate}. */
  public void onInterval() {
    byCluster.forEach(
        (cluster, link) -> link.onInterval(cluster.equals(limited) ? limitBytesPerSecond : 0));
    ClusterLink shared = byCluster.get(limited);
    NodeState state = directory.nodeState();
    if (shared != null) {
      directory.setNodeState(state.toBuilder().setLinkUse(shared.use()));
      if (shared.hasJustAsked()) {
        announceNodeState.run();
      }
    } else if (state.hasLinkUse()) {
      directory.setNodeState(state.toBuilder().clearLinkUse());
    }
  }

  @Nullable ClusterLink with(Link link) {
    return directory.isInOwnCluster(link)
        ? null
        : byCluster.computeIfAbsent(
            link.info.getCluster(), cluster -> new ClusterLink(directory, scheduler, cluster));
  }

  private String farEnd(String one, String other) {
    String own = directory.selfInfo().getCluster();
    return own.equals(one) ? other : own.equals(other) ? one : "";
  }
}
