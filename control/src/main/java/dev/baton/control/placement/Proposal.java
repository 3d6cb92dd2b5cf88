package dev.baton.control.placement;

import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import java.util.List;

/**
 * A handoff that a planner wants, for the partition's route as the item has it.
 *
 * @param number its place among all proposals
 * @param bytes of the partition's history, at most
 * @param takers the nodes that it gives a seat
 * @param windows those in which it needs a place
 */
record Proposal(
    long number,
    Priority priority,
    Survey.Item item,
    long bytes,
    Plan plan,
    List<Integer> takers,
    List<Windows.Window> windows) {
  int nextLeader() {
    return plan.getTarget().getNodes(0);
  }

  /** The route once the partition has recorded the plan. */
  Route expected() {
    return expected(item, plan);
  }

  static Route expected(Survey.Item item, Plan plan) {
    return item.route().toBuilder()
        .setPlanned(plan.getTarget())
        .setCopyFirst(plan.getCopyFirst())
        .setCopyPaused(plan.getCopyPaused())
        .build();
  }
}
