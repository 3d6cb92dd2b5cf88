package dev.baton.cli.fleet;

import static dev.baton.cli.console.Failure.require;
import static dev.baton.cli.local.LocalNode.ADMIN_OFFSET;
import static dev.baton.cli.local.LocalNode.PEER_OFFSET;

import dev.baton.cli.local.ClusterSpec;
import dev.baton.cli.local.JvmOptions;
import dev.baton.cli.local.RealmFolder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on several hosts, as a user asks for it.
 *
 * @param link the cluster whose realm this one joins
 * @param listenByName false to listen on all of a host's addresses
 * @param basePort a host's first Kafka port
 * @param settings go into every node's config, and win over the plan's own
 */
public record FleetSpec(
    String cluster,
    List<String> hosts,
    int nodesPerHost,
    String store,
    @Nullable String link,
    int zones,
    boolean listenByName,
    int basePort,
    JvmOptions jvm,
    Map<String, String> settings) {

  private static final int MAX_NODES = RealmFolder.IDS_PER_CLUSTER - 1;

  private static final int MAX_PORT = 65_535;
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  public FleetSpec {
    ClusterSpec.requireValidName(cluster);
    hosts.forEach(
        host ->
            require(
                HOST.matcher(host).matches(),
                "'" + host + "' is not a host name or an IPv4 address"));
    require(Set.copyOf(hosts).size() == hosts.size(), "a host is named twice");
    require(
        nodesPerHost >= 1 && nodesPerHost <= PEER_OFFSET,
        "--nodes-per-host must be from 1 to " + PEER_OFFSET);
    require(
        !hosts.isEmpty() && hosts.size() * nodesPerHost <= MAX_NODES,
        "a planned cluster has from 1 to " + MAX_NODES + " nodes");
    require(zones >= 1, "--zones must be at least 1");
    require(
        basePort >= 1 && basePort <= MAX_PORT - ADMIN_OFFSET - nodesPerHost,
        "--base-port leaves no room for the nodes' ports");
  }
}
