package dev.baton.core.lineage;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Route;

/**
 * Has a controller commit an entry soon after any partition has left its cluster. Nodes know a
 * restored cluster by what its control partition has lost. A seal needs no controller, and the
 * release may be hours away, so a snapshot from just before the seal would have lost nothing there.
 */
public final class HandoffMarks {
  private static final long DELAY_MS = 500;

  private final Host host;
  private final Replicas replicas;
  private final PartitionId control;
  private boolean due;

  public HandoffMarks(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
    this.control = PartitionId.control(host.cluster());
  }

  public void start() {
    host.routes().onChange(this::onRoute);
  }

  private void onRoute(Route route) {
    if (!due
        && Routes.hasHistoryOn(route, host.cluster())
        && route.getPartition() != control.packed()) {
      due = true;
      host.scheduler().after(DELAY_MS, this::mark);
    }
  }

  /** A floor of zero raises nothing, and every release can fold it. */
  private void mark() {
    due = false;
    Replica replica = replicas.get(control);
    Leadership term = replica == null ? null : replica.leadership();
    if (term != null && term.takesWrites()) {
      var floor = ControlChange.Floor.newBuilder().setPartition(control.packed());
      term.propose(
          Entry.newBuilder().setControlChange(ControlChange.newBuilder().setRaiseFloor(floor)),
          _ -> {});
    }
  }
}
