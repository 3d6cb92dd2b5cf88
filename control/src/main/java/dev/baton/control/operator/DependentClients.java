package dev.baton.control.operator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.NodeStats;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Whether clients hold up a cluster's retirement, and which. */
final class DependentClients {
  private static final int MAX_NAMED = 5;

  private DependentClients() {}

  /**
   * @param up the cluster's nodes that are up, all of which must have answered
   * @param lately what their heartbeats count, which includes clients that have just been
   *     disconnected and may yet come back untold
   */
  static Reply verdict(String cluster, List<Integer> up, List<NodeStats> answers, int lately) {
    List<Integer> silent =
        up.stream().filter(node -> answers.stream().noneMatch(a -> a.getNode() == node)).toList();
    if (!silent.isEmpty()) {
      return Replies.of(Status.NOT_YET, "nodes " + silent + " have not reported their clients");
    }
    int connections = answers.stream().mapToInt(NodeStats::getDependentClients).sum();
    if (connections == 0) {
      return lately == 0
          ? Replies.OK
          : Replies.of(Status.NOT_YET, "the last clients of " + cluster + " are being sent on");
    }
    Map<String, Long> alike =
        answers.stream()
            .flatMap(
                node ->
                    node.getDependentExamplesList().stream()
                        .map(client -> "at node " + node.getNode() + ", " + client))
            .collect(groupingBy(client -> client, LinkedHashMap::new, counting()));
    List<Map.Entry<String, Long>> shown = alike.entrySet().stream().limit(MAX_NAMED).toList();
    String named =
        shown.stream()
            .map(kind -> (kind.getValue() == 1 ? "" : kind.getValue() + " ") + kind.getKey())
            .collect(joining("; "));
    long unnamed = connections - shown.stream().mapToLong(Map.Entry::getValue).sum();
    String count =
        connections == 1
            ? "1 client connection depends"
            : connections + " client connections depend";
    String more = unnamed > 0 ? "; and " + unnamed + " more" : "";
    return Replies.of(Status.NOT_YET, count + " on " + cluster + ": " + named + more);
  }
}
