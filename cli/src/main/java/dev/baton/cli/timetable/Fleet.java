package dev.baton.cli.timetable;

import dev.baton.cli.console.Failure;
import dev.baton.cli.fleet.FleetPlan;
import dev.baton.cli.local.LocalNode;
import dev.baton.server.AdminAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A plan with two clusters, of which the older is the source. */
public record Fleet(
    FleetPlan plan, List<LocalNode> nodes, String source, String target, @Nullable Path caFile) {

  public static Fleet of(FleetPlan plan, @Nullable Path caFile) throws IOException {
    List<LocalNode> nodes = plan.folder().nodes();
    List<String> clusters = nodes.stream().map(LocalNode::cluster).distinct().toList();
    Failure.require(clusters.size() == 2, "the plan must have two clusters, and has " + clusters);
    return new Fleet(plan, nodes, clusters.getFirst(), clusters.getLast(), caFile);
  }

  public boolean hasNodesOn(String host) {
    return nodes.stream().anyMatch(node -> hostOf(node).equals(host));
  }

  static String hostOf(LocalNode node) {
    return node.setting("host");
  }

  List<LocalNode> cluster(String name) {
    return nodes.stream().filter(node -> node.cluster().equals(name)).toList();
  }

  List<String> adminAddresses(String cluster) throws IOException {
    return plan.addresses(cluster, "admin");
  }

  AdminAccess access() throws IOException {
    return AdminAccess.read(plan.folder().secretFile(), caFile);
  }

  /** What a command needs to trust the admin ports. */
  List<String> tlsOptions() {
    return caFile == null ? List.of() : List.of("--ca-file", caFile.toString());
  }
}
