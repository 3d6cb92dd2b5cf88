package dev.baton.server.peer;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.codec.WriterPool;

/** An envelope that has arrived, and the pooled buffer of which it is a view. */
record Frame(EncodedEnvelope envelope, ProtoWriter body, WriterPool pool) {
  /** For the loop that has read it. */
  void release() {
    pool.giveBack(body);
  }
}
