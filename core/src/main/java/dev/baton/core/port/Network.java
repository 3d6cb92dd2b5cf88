package dev.baton.core.port;

import dev.baton.core.proto.Envelope;

/** Carries envelopes to other nodes. It may lose, delay, repeat or reorder them. */
public interface Network {
  void send(String peerAddress, Envelope envelope);
}
