package dev.baton.adopt.link;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;

/** Keeps a node's view of Kafka up to date. Any thread may call it. */
interface Feed extends AutoCloseable {
  void start();

  /** The active one, as far as is known. A client knows none. */
  default Node controller() {
    return Node.noNode();
  }

  /** Why the latest view may be old, or nothing. */
  String problem();

  /** The latest view has all that had committed so long ago. */
  long ageMs();

  /** Completes once the view has all that had committed at the time of the call. */
  CompletableFuture<Void> catchUp();

  /** The same, but the view's configs may be some seconds old. */
  default CompletableFuture<Void> catchUpButForConfigs() {
    return catchUp();
  }

  @Override
  void close();
}
