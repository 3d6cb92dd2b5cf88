package dev.baton.core.peer;

import dev.baton.core.proto.PeerMessage;
import java.util.HashSet;
import java.util.List;

/** How a node that starts comes to know the others: it greets its seeds, and they name the rest. */
record Introductions(NodeDirectory directory, List<String> seedAddresses) {
  /**
   * A node with this many links up has been introduced to the others, or will be by the catalog.
   */
  private static final int LINKS_OF_A_NEWCOMER = 8;

  List<String> unmetSeeds() {
    return seedAddresses.stream().filter(address -> !directory.knowsAddress(address)).toList();
  }

  /** A seed that is gone for good may come back from a backup, and must not recover by itself. */
  boolean isWorthGreeting(Link link) {
    return !directory.isGoneForGood(link) || seedAddresses.contains(link.info.getPeerAddress());
  }

  /** A node that knows many asks only its seeds, or each that it greets would name all others. */
  boolean areWantedFrom(Link link) {
    return directory.linksUp() < LINKS_OF_A_NEWCOMER
        && (directory.links().size() < LINKS_OF_A_NEWCOMER
            || seedAddresses.contains(link.info.getPeerAddress()));
  }

  /**
   * Those that are down are named too. A newcomer asks only once, and a catalog that was out of
   * reach then could never hear of it.
   */
  List<PeerMessage> to(Link newcomer) {
    var known = new HashSet<>(directory.nodes());
    return directory.links().stream()
        .filter(other -> !other.equals(newcomer))
        .filter(
            other ->
                other.isHeard() || (known.contains(other.info) && !directory.isGoneForGood(other)))
        .map(other -> PeerMessage.newBuilder().setIntroduction(other.info).build())
        .toList();
  }
}
