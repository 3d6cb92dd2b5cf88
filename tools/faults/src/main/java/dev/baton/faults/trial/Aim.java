package dev.baton.faults.trial;

import java.util.List;
import java.util.Locale;

/** Whom a fault hits. The leaders are those of one partition, on each side of its handoff. */
public enum Aim {
  ANY_NODE,
  SOURCE_LEADER,
  TARGET_LEADER,
  BOTH_LEADERS,
  SOURCE_CONTROLLER,
  TARGET_CONTROLLER,
  COORDINATOR,
  SOURCE_CLUSTER,
  TARGET_CLUSTER,
  BOTH_CLUSTERS;

  /** The nodes with a part to play in a move, at most one of each cluster. */
  public static final List<Aim> ROLES =
      List.of(
          SOURCE_LEADER,
          TARGET_LEADER,
          BOTH_LEADERS,
          SOURCE_CONTROLLER,
          TARGET_CONTROLLER,
          COORDINATOR);

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
