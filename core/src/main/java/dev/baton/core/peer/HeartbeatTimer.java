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
  static final int SILENT_BEATS = 5;

  /** A message may await an answer for about this long. */
  private static final int BEATS_IN_USE = 20;

  private int beatsUntilDown;
  private int silentBeats;
  private int peerRestBeats;
  private int ownRestBeats;
  private int beatsInUse;
  private boolean needed;
  private boolean excused;
  private boolean watchedByPeer;

  boolean isHeard() {
    return beatsUntilDown > 0;
  }

  /** Whether it has been heard by its own envelopes, with no rest and no need for excuses. */
  boolean isHeardLately() {
    return isHeard() && silentBeats < SILENT_BEATS && (peerRestBeats == 0 || watches());
  }

  /** Whether the peer may be down after the next beat. */
  boolean isAboutToExpire() {
    return beatsUntilDown == 1;
  }

  /** For how many beats an envelope has been due, with those that this node has missed. */
  int silentBeats() {
    return silentBeats;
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
    beatsUntilDown = SILENT_BEATS;
    silentBeats = 0;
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
    silentBeats += silentBeats > 0 ? missedBeats : 0;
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
    } else if (beatsUntilDown > 0) {
      silentBeats++;
      beatsUntilDown -= excused ? 0 : 1;
    }
    excused = false;
    return watches() || watchedByPeer || ownRestBeats-- <= 0;
  }

  private boolean watches() {
    return needed || beatsInUse > 0;
  }
}
