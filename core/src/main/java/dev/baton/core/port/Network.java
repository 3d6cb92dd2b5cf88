package dev.baton.core.port;

import dev.baton.core.codec.EncodedEnvelope;

/** Carries envelopes to other nodes. It may lose, delay, repeat or reorder them. */
public interface Network {
  void send(String peerAddress, EncodedEnvelope envelope);
}
