package dev.baton.core.peer;

import dev.baton.core.proto.Envelope;

/**
 * When a link needs a heartbeat, and when its peer has been silent for too long.
 *
 * <p>While either end <em>watches</em> the other, both send at every beat. Any other link rests
 * between heartbeats, for as many beats as the last envelope has announced. So a node's idle
 * traffic depends on its neighbours, and hardly on the size of the realm.
 *
 * <p>Time is counted in this node's own beats, so that a pause here is not taken for silence there.
 */
final class HeartbeatTimer {
  private static final int SILENT_BEATS = 5;

  /**
   * A peer that has said that it is short of CPU gets longer, as a failover would only add work.
   */
  private static final int MAX_SILENT_BEATS = 15;

  private static final int LAG_MS_PER_EXTRA_BEAT = 5;

  /** A message may await an answer for about this long. */
  private static final int BEATS_IN_USE = 20;

  private int beatsUntilDown;
  private int peerRestBeats;
  private int ownRestBeats;
  private int beatsInUse;
  private boolean needed;
  private boolean excused;
  private boolean watchedByPeer;

  boolean isHeard() {
    return beatsUntilDown > 0;
  }

  boolean isResting() {
    return ownRestBeats > 0;
  }

  void fallSilent() {
    beatsUntilDown = 0;
  }

  void prolong() {
    if (isHeard()) {
      beatsUntilDown = Math.max(beatsUntilDown, SILENT_BEATS);
    }
  }

  void use() {
    beatsInUse = BEATS_IN_USE;
  }

  void received(Envelope envelope) {
    int extraBeats = envelope.getNodeState().getLagMs() / LAG_MS_PER_EXTRA_BEAT;
    beatsUntilDown = Math.min(SILENT_BEATS + extraBeats, MAX_SILENT_BEATS);
    peerRestBeats = envelope.getRestBeats();
    watchedByPeer = envelope.getWatching();
  }

  /**
   * Notes in an envelope how long this end will rest, which is at most the given number of beats.
   */
  void sending(Envelope.Builder envelope, int restBeats) {
    ownRestBeats = watches() || watchedByPeer ? 0 : restBeats;
    envelope.setWatching(watches()).setRestBeats(ownRestBeats);
  }

  /** Beats that this node was too slow to make count towards its own rest, as its peer counts. */
  void skip(int missedBeats) {
    ownRestBeats = Math.max(ownRestBeats - missedBeats, 0);
  }

  /** The next beat is not to count towards the peer's silence. */
  void excuseBeat() {
    excused = true;
  }

  /** Returns whether a heartbeat is due. */
  boolean beat(boolean needsPeer) {
    needed = needsPeer;
    beatsInUse = Math.max(beatsInUse - 1, 0);
    if (peerRestBeats > 0 && !watches()) {
      peerRestBeats--;
    } else if (beatsUntilDown > 0 && !excused) {
      beatsUntilDown--;
    }
    excused = false;
    return watches() || watchedByPeer || ownRestBeats-- <= 0;
  }

  private boolean watches() {
    return needed || beatsInUse > 0;
  }
}
