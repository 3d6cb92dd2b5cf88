package dev.baton.core.api;

import java.util.List;

/**
 * The latest rolling upgrade.
 *
 * @param state none, running, halted, finished or cancelled
 * @param step of the present wave: checking, draining, restarting, renewing or returning
 * @param reason why it has halted, or else what the step is waiting for
 * @param restart the nodes that the driver may restart now
 */
public record UpgradeStatus(
    String state,
    String cluster,
    String build,
    List<Integer> done,
    List<Integer> wave,
    List<Integer> pending,
    String step,
    String reason,
    List<Restart> restart) {

  /** What a restart command may need to know of a node. */
  public record Restart(int id, String cluster, String zone, String host) {}
}
