package dev.baton.kafka.wire;

/**
 * An answer that lays itself out. Produce and Fetch do, since Kafka's classes would build and size
 * a tree of objects for every record. It is written on the client's loop, so it must no longer
 * change.
 */
public interface Response {
  /** At least as many as it writes, in any version. */
  int maxBytes();

  void writeTo(ResponseWriter out, short version);

  /** Runs on the client's loop, once the response has been written or is no longer wanted. */
  default void release() {}
}
