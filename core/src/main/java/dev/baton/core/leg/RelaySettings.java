package dev.baton.core.leg;

/**
 * How a node passes on control and the catalog, of which every node has a copy. Nodes need not
 * agree on it.
 *
 * @param fanOut how many branches it divides a crowd of shadows into
 * @param tailEntries how many committed entries it keeps for shadows that lose their relay
 */
public record RelaySettings(int fanOut, int tailEntries) {
  /** The tail outlasts the search for a lost relay, even at 2,000 floors a second. */
  public static final RelaySettings DEFAULT = new RelaySettings(8, 8_192);

  private static final long MAX_TAIL_BYTES = 4 << 20;

  /** How far a log may be forgotten, of the entries through an index that no feed needs. */
  long beforeTail(Log log, long unneededIndex, long commitIndex) {
    long index = log.baseIndex();
    while (index < unneededIndex
        && (commitIndex - index > tailEntries || log.bytes(index, commitIndex) > MAX_TAIL_BYTES)) {
      index++;
    }
    return index;
  }
}
