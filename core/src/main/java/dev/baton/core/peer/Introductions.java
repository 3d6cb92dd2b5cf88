package dev.baton.core.peer;

import dev.baton.core.proto.PeerMessage;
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

  /** A node that knows many asks only its seeds, or each that it greets would name all others. */
  boolean areWantedFrom(Link link) {
    return directory.linksUp() < LINKS_OF_A_NEWCOMER
        && (directory.links().size() < LINKS_OF_A_NEWCOMER
            || seedAddresses.contains(link.info.getPeerAddress()));
  }

  List<PeerMessage> to(Link newcomer) {
    return directory.links().stream()
        .filter(other -> other.isHeard() && !other.equals(newcomer))
        .map(other -> PeerMessage.newBuilder().setIntroduction(other.info).build())
        .toList();
  }
}
