package dev.baton.core.api;

import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.function.Consumer;

/** The realm's record of who asked for which change. It is in the catalog, and moves with it. */
public interface Audit {
  /** The fields are those of {@link OperatorAction}. */
  record Action(
      long timeMs,
      String operator,
      String host,
      int node,
      String request,
      String body,
      String outcome,
      String reason,
      long attempts,
      long firstTimeMs) {}

  /**
   * The latest actions, oldest first.
   *
   * @param confirmed false if the catalog was out of reach, so that later ones may exist
   */
  record Trail(boolean confirmed, List<Action> actions) {}

  /** Adds the action with this node's id and time, or else its outcome. Answered once durable. */
  void save(OperatorAction action, Consumer<Reply> done);

  /** False on a blank disk, until another node has given it a copy. */
  boolean hasCatalog();

  void list(Consumer<Trail> done);
}
