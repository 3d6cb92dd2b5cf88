package dev.baton.core.peer;

import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how far a peer's journal has been durable. If that peer starts again from less, its
 * disk has been turned back, which nothing on the disk can tell it.
 */
final class JournalWitness {
  private Member seen = Member.getDefaultInstance();
  private long position;

  /** Of the run before the one seen, which may have been admitted before it could be told. */
  private long earlierPosition;

  /** A run that is not admitted may start again, and must then be told again. */
  void note(Member peer, NodeState state) {
    if (NodeDirectory.takesPart(state)) {
      earlierPosition = positionBefore(peer);
      seen = peer;
      position = state.getDurablePosition();
    }
  }

  /** How far another run had come on the same disk, or zero. */
  long positionBefore(@Nullable Member peer) {
    if (peer == null || peer.getDisk() != seen.getDisk()) {
      return 0;
    }
    return peer.equals(seen) ? earlierPosition : position;
  }
}
