package dev.baton.server.peer;

/** The other end broke the protocol, or lacks the secret. An operator should hear of it. */
final class PeerException extends Exception {
  private static final long serialVersionUID = 1;

  PeerException(String message) {
    super(message);
  }
}
