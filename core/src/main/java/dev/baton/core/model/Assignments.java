package dev.baton.core.model;

import dev.baton.core.proto.Assignment;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How far a partition has got with the {@link Assignment} that an operator has asked for. */
public final class Assignments {
  private Assignments() {}

  public static @Nullable Assignment of(Topic topic, int index) {
    return topic.getAssignmentsMap().get(index);
  }

  /** The partition's assignment, if the leg has exactly its nodes. */
  public static @Nullable Assignment inForce(Topic topic, int index, Leg leg) {
    Assignment asked = of(topic, index);
    return asked != null && areSame(asked.getNodesList(), Routes.nodes(leg)) ? asked : null;
  }

  /** The leg's nodes in the order that clients are shown, with the preferred leader first. */
  public static List<Integer> ordered(Topic topic, int index, Leg leg) {
    Assignment asked = inForce(topic, index, leg);
    return asked == null ? Routes.nodes(leg) : asked.getNodesList();
  }

  /** Those of the nodes that the operator has named. A factor below 1 stands for all. */
  public static List<Integer> named(List<Integer> nodes, int factor) {
    return factor < 1 ? nodes : nodes.subList(0, Math.min(factor, nodes.size()));
  }

  /** Whether its nodes have all the history, and one of those that were named leads. */
  public static boolean isMet(Assignment asked, Topic topic, Route route) {
    return areSame(asked.getNodesList(), Routes.nodes(route.getLeg()))
        && !route.getUnreleased()
        && named(asked.getNodesList(), topic.getReplicas()).contains(route.getLeader());
  }

  /** As in Kafka, a new order of the same replicas is done as soon as it is accepted. */
  public static boolean isUnderWay(Assignment asked, Topic topic, Route route) {
    return asked.getState() == Assignment.State.PENDING
        && !isMet(asked, topic, route)
        && !areSame(
            named(asked.getNodesList(), topic.getReplicas()),
            named(asked.getFormerNodesList(), asked.getFormerReplicas()));
  }

  /** In any order. */
  public static boolean areSame(List<Integer> nodes, List<Integer> others) {
    return nodes.size() == others.size() && nodes.containsAll(others);
  }
}
