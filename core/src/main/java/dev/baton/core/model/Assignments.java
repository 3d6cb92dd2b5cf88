package dev.baton.core.model;

import dev.baton.core.proto.Assignment;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.List;
import java.util.stream.Stream;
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
        && target(asked, topic).contains(route.getLeader());
  }

  /**
   * The partition's assignment, until the controller has noted its end: only that knows whether a
   * plan is still on its way. As in Kafka, a new order of the same replicas is done at once.
   */
  public static @Nullable Assignment underWay(Topic topic, int index) {
    Assignment asked = of(topic, index);
    boolean isOver =
        asked == null
            || asked.getState() == Assignment.State.DONE
            || (asked.getState() == Assignment.State.PENDING
                && areSame(target(asked, topic), origin(asked)));
    return isOver ? null : asked;
  }

  /** The replicas that the operator has named. */
  public static List<Integer> target(Assignment asked, Topic topic) {
    return named(asked.getNodesList(), topic.getReplicas());
  }

  /** The replicas that clients were shown before. */
  public static List<Integer> origin(Assignment asked) {
    return named(asked.getFormerNodesList(), asked.getFormerReplicas());
  }

  public static List<Integer> adding(Assignment asked, Topic topic) {
    return target(asked, topic).stream().filter(it -> !origin(asked).contains(it)).toList();
  }

  /**
   * Those of the origin that it leaves, and whichever nodes have had the partition in between, as
   * those of a cancelled assignment. Of the nodes that Baton adds, only a leader is shown.
   */
  public static List<Integer> removing(Assignment asked, Topic topic, Route route) {
    Stream<Integer> between =
        Stream.concat(Routes.nodes(route.getLeg()).stream(), Routes.formerNodes(route).stream())
            .filter(
                node ->
                    node == route.getLeader()
                        || !(asked.getNodesList().contains(node)
                            || asked.getFormerNodesList().contains(node)));
    return Stream.concat(origin(asked).stream(), between)
        .distinct()
        .filter(node -> !target(asked, topic).contains(node))
        .toList();
  }

  /** In any order. */
  public static boolean areSame(List<Integer> nodes, List<Integer> others) {
    return nodes.size() == others.size() && nodes.containsAll(others);
  }
}
