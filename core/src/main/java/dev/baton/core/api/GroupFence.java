package dev.baton.core.api;

import java.util.Optional;
import java.util.function.Consumer;

/**
 * Decides on which side consumer groups live, while Baton is a client of Kafka. It is called as
 * {@link WriterFence} is. An order for an earlier move than the last changes nothing.
 */
public interface GroupFence {
  /** From now on a group moves to Baton when its clients do. */
  Optional<String> admit(long moveId);

  /**
   * Keeps copying the offsets of the groups that are on Kafka, which drops them with their topic.
   * It returns what has kept the last round from that.
   */
  Optional<String> backUp();

  /** Whether {@link #backUp} has copied each group at least once since that move began. */
  boolean isBackedUp(long moveId);

  /**
   * Takes the groups that have not come by themselves, and goes on taking those that appear. Let it
   * complete before Kafka ceases to get records, or a group that still has members there would wait
   * for them in silence.
   */
  Optional<String> takeAll(long moveId);

  /** Asks Kafka afresh for a group that Baton would lose with it. Any node may call it. */
  void findLateGroup(Consumer<Optional<String>> done);

  /**
   * Ends every group on Baton, and gives Kafka their offsets. Call it only once Kafka has all
   * records, or an offset could lie past its log's end. It outranks the others for that move.
   */
  Optional<String> handBack(long moveId);
}
