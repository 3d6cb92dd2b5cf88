package dev.baton.faults.rig;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Silently drops traffic between nodes. Clients and operators still reach every node. */
public final class Firewall {
  private static final Pattern MATCHED = Pattern.compile("counter packets [1-9]");

  private final String table;
  private boolean hasRules;
  private boolean hasDropped;

  /** Its rules live in an nftables table of this name, and nowhere else. */
  public Firewall(String name) {
    table = "ip " + name;
  }

  public void cut(List<Node> side, List<Node> otherSide) throws IOException, InterruptedException {
    drop(between(side, otherSide));
    drop(between(otherSide, side));
  }

  /**
   * Nodes send over the connections that they dial, so this drops only those. Dropping every packet
   * in one direction would starve the other direction of TCP's acknowledgements.
   */
  public void cutOneWay(List<Node> from, List<Node> to) throws IOException, InterruptedException {
    drop(between(from, to) + " tcp dport " + set(to, Node::peerPort));
  }

  /** Drops all that is sent to these nodes or by them, as if their machines had lost power. */
  public void unplug(List<Node> nodes) throws IOException, InterruptedException {
    drop("ip saddr " + set(nodes, Node::host));
    drop("ip daddr " + set(nodes, Node::host));
  }

  /** Drops a tenth of the packets that these nodes send or are sent, those of clients too. */
  public void spoil(List<Node> nodes) throws IOException, InterruptedException {
    String hosts = set(nodes, Node::host);
    String tenth = " numgen random mod 10 == 0";
    // A local client takes the node's address for its own, and must not be hit twice.
    drop("ip saddr " + hosts + " ip daddr != " + hosts + tenth);
    drop("ip daddr " + hosts + tenth);
  }

  public void clear() throws IOException, InterruptedException {
    if (hasRules) {
      hasDropped |= MATCHED.matcher(Shell.run("nft", "list table " + table)).find();
      Shell.run("nft", "delete table " + table);
      hasRules = false;
    }
  }

  /** Whether any cut that has been cleared met a packet. */
  public boolean hasDropped() {
    return hasDropped;
  }

  private void drop(String match) throws IOException, InterruptedException {
    Shell.run(
        "nft",
        String.join(
            "; ",
            "add table " + table,
            "add chain " + table + " cuts { type filter hook input priority 0; }",
            "add rule " + table + " cuts " + match + " counter drop"));
    hasRules = true;
  }

  private static String between(List<Node> from, List<Node> to) {
    return "ip saddr " + set(from, Node::host) + " ip daddr " + set(to, Node::host);
  }

  private static String set(List<Node> nodes, Function<Node, String> field) {
    return nodes.stream().map(field).distinct().collect(Collectors.joining(", ", "{ ", " }"));
  }
}
