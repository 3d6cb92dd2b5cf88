package dev.baton.control.placement;

import dev.baton.core.model.Routes;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.util.List;

/**
 * A handoff that a planner wants, for the partition's route as the item has it.
 *
 * @param number its place among all proposals
 */
record Proposal(long number, Priority priority, Survey.Item item, Plan plan) {
  int nextLeader() {
    return plan.getTarget().getNodes(0);
  }

  /** Those of the next members that are none yet. */
  static List<Integer> takers(Route route, Seats next) {
    return next.getNodesList().stream()
        .filter(node -> Routes.member(route.getLeg(), node) == null)
        .toList();
  }

  /** The route once the partition has recorded the plan. */
  Route expected() {
    return item.route().toBuilder()
        .setPlanned(plan.getTarget())
        .setCopyFirst(plan.getCopyFirst())
        .build();
  }
}
