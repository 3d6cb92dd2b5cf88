package dev.baton.cli.local;

import static dev.baton.cli.console.Failure.require;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster as a user asks for it.
 *
 * @param link the cluster whose realm this one joins
 * @param ownAddresses gives each node a loopback address of its own
 * @param basePort the lowest port to try
 */
public record ClusterSpec(
    String name,
    int nodes,
    String store,
    @Nullable String link,
    int zones,
    boolean ownAddresses,
    int basePort,
    JvmOptions jvm) {

  public static final int DEFAULT_ZONES = 3;
  public static final int DEFAULT_BASE_PORT = 9092;

  /** A node's index must fit in the last byte of its address. */
  static final int MAX_NODES = 250;

  private static final List<String> STORES = List.of("segments", "packs");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,62}");

  public ClusterSpec {
    requireValidName(name);
    require(nodes >= 1 && nodes <= MAX_NODES, "--nodes must be from 1 to " + MAX_NODES);
    require(STORES.contains(store), "--store must be segments or packs, not '" + store + "'");
    require(!name.equals(link), "cluster " + name + " cannot link to itself");
    require(zones >= 1, "--zones must be at least 1");
    require(
        basePort >= Ports.FIRST && basePort <= Ports.LAST_BASE,
        "--base-port must be from " + Ports.FIRST + " to " + Ports.LAST_BASE);
  }

  public static void requireValidName(String name) {
    require(
        NAME.matcher(name).matches(),
        "a cluster's name is 1 to 63 letters, digits, '-' and '_', not '" + name + "'");
  }
}
