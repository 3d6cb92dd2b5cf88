package dev.baton.core.api;

import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Puts partitions on the nodes that an operator names, with the preferred leader first. Baton adds
 * nodes of its own choice to fewer than three.
 */
public interface Reassignments {
  /**
   * Gives each partition's outcome, once this node's own catalog shows those that were accepted.
   * The handoffs follow.
   *
   * @param asked by partition. No nodes cancel the reassignment that is under way
   */
  void reassign(Topic topic, Map<Integer, List<Integer>> asked, Consumer<Map<Integer, Reply>> done);

  /** For new partitions: all the nodes of each, or else a refusal with its cause. */
  void complete(
      List<List<Integer>> asked, Consumer<List<List<Integer>>> done, Consumer<Reply> refused);
}
