package dev.baton.core.api;

import java.util.Optional;

/**
 * Keeps everyone but Baton from writing to topics of a Kafka that Baton is a client of. The envoy's
 * node calls it on the protocol loop, again and again. A call is cheap, and says what is still
 * missing, or nothing once the step is complete. The catalog remembers which topics are closed, so
 * one that is no longer mentioned stays as it is.
 */
public interface WriterFence {
  /**
   * Complete once every running broker enforces it. Super users can still write.
   *
   * @param onOperatorsWord that direct writers are stopped, which counts where ACLs cannot stop
   *     them
   */
  Optional<String> close(String topic, boolean onOperatorsWord);

  /** Call it only once Kafka has all of the topic's records, and takes its writes again. */
  Optional<String> open(String topic);
}
