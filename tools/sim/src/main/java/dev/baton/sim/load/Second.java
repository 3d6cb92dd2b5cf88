package dev.baton.sim.load;

import dev.baton.sim.crowd.Figures;
import dev.baton.sim.hardware.Meter;
import java.util.List;
import java.util.Map;

/**
 * What one second of a run has shown.
 *
 * @param number counts from the end of the warm-up
 * @param handoffs the legs that have opened
 * @param unsettled the partitions that await a handoff or a release
 * @param halfMoved the partitions that both clusters store
 * @param led the partitions that each node leads
 * @param shortages the resources that were nearly full, fullest first
 * @param nodes the state of the node with the worst wait, and of those that are watched
 * @param disturbed whether a storm, a surge or a fault was under way
 * @param notes what was done to the realm
 */
record Second(
    int number,
    Figures clients,
    List<Reaction> reactions,
    int handoffs,
    int unsettled,
    int halfMoved,
    int moved,
    Map<Integer, Long> led,
    List<Meter.Reading> shortages,
    Map<Integer, NodeState> nodes,
    boolean disturbed,
    List<String> notes) {

  /** What the realm does when it finds a node late. */
  enum Kind {
    ELECTION,
    VERDICT,
    HANG_UP
  }

  /**
   * @param node the one that was deposed, was called slow or hung up
   * @param isAtFault whether that node had been singled out by a fault
   */
  record Reaction(Kind kind, int node, boolean isAtFault) {}

  /**
   * @param backlog of its journal or store, where 1 stops all acknowledgements
   */
  record NodeState(double backlog, List<Meter.Reading> readings) {}

  long worstWaitMs() {
    return Math.max(clients.worstWriteMs(), clients.worstDeliveryMs());
  }

  long count(Kind kind) {
    return reactions.stream().filter(it -> it.kind == kind).count();
  }
}
