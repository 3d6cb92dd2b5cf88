package dev.baton.core.api;

import dev.baton.core.api.Operator.Risk;
import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.function.Consumer;

/**
 * What an operator can ask of any node in order to stop, upgrade or remove nodes. Every call may be
 * repeated, and a reply other than {@code OK} has a one-line reason. A drain, decommission or
 * upgrade that would harm a connected client is refused, unless {@link Risk#CLIENTS} is accepted.
 */
public interface Maintenance {
  /** Whether nodes may be stopped together now, and if not, why. */
  record StopCheck(boolean safe, List<String> reasons) {}

  /**
   * A request to start or resume a rolling upgrade.
   *
   * @param driver a name, never used before, for this run of the operator's command
   * @param build the build that nodes must come back with; those that have it are skipped. If it is
   *     empty, every node restarts and any build will do
   * @param stepTimeoutMs the upgrade halts if one step takes longer
   */
  record UpgradeRequest(
      String driver,
      String cluster,
      String build,
      boolean byZone,
      long stepTimeoutMs,
      List<Risk> accept) {
    public UpgradeRequest(
        String driver, String cluster, String build, boolean byZone, long stepTimeoutMs) {
      this(driver, cluster, build, byZone, stepTimeoutMs, List.of());
    }
  }

  /** Answered once the duty is durable. It lasts until {@link #undrain}, through restarts too. */
  void drain(List<Integer> nodes, List<Risk> accept, Consumer<Reply> done);

  default void drain(List<Integer> nodes, Consumer<Reply> done) {
    drain(nodes, List.of(), done);
  }

  /** Also calls off a decommission that has not ended. */
  void undrain(List<Integer> nodes, Consumer<Reply> done);

  /**
   * A yes is given only for nodes that stay drained until an operator undrains them. So it takes
   * them out of the wave of a halted upgrade, as {@link #drain} does.
   */
  void checkStop(List<Integer> nodes, Consumer<StopCheck> done, Consumer<Reply> failed);

  /** The same for a caller who may change nothing, and so gets a no for such nodes. */
  void checkStopAsViewer(List<Integer> nodes, Consumer<StopCheck> done, Consumer<Reply> failed);

  /** Shuts a Kafka user out of this node's cluster, or lets it in again. It needs no catalog. */
  void blockUser(String cluster, String user, boolean blocked, Consumer<Reply> done);

  /** Starts to empty the nodes. {@code OK} only when they may be switched off for good. */
  void decommission(List<Integer> nodes, List<Risk> accept, Consumer<Reply> done);

  default void decommission(List<Integer> nodes, Consumer<Reply> done) {
    decommission(nodes, List.of(), done);
  }

  /** The first half of {@link #decommission}: {@code OK} once the nodes are leaving. */
  void beginDecommission(List<Integer> nodes, List<Risk> accept, Consumer<Reply> done);

  /** The second half, for a caller that repeats it. It is refused after an {@link #undrain}. */
  void finishDecommission(List<Integer> nodes, Consumer<Reply> done);

  /** Refused unless every node of the realm supports the level. There is no way back. */
  void raiseFeatureLevel(int level, Consumer<Reply> done);

  /** {@code NOT_YET} while another driver may still be at work on the same upgrade. */
  void startUpgrade(UpgradeRequest request, Consumer<Reply> done);

  /**
   * Takes the upgrade's next step if it is due. Its driver calls this again and again, and restarts
   * the nodes that the answer names.
   *
   * @param restarting whether a restart command is still running, which holds the step
   */
  void advanceUpgrade(
      String driver, boolean restarting, Consumer<UpgradeStatus> done, Consumer<Reply> failed);

  /** For a driver whose restart command has failed. */
  void haltUpgrade(String driver, String reason, Consumer<Reply> done);

  /** Ends the upgrade where it is, and undrains the nodes that it had drained. */
  void cancelUpgrade(Consumer<Reply> done);

  void upgradeStatus(Consumer<UpgradeStatus> done, Consumer<Reply> failed);

  /** Drains this node for the rest of its run. Answered when waiting longer would help nobody. */
  void prepareToStop(Runnable done);

  /** The same, with changes made only while the sender waits for them. */
  Maintenance onBehalfOf(Sender sender);
}
