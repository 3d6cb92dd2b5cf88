package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Member;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;

/** Where no log has forked, no node may stop because it takes another for a later past. */
final class NoneIsSuperseded implements Witness {
  @Override
  public void on(Member at, Observer.Event event, PartitionId partition) {
    if (event == Observer.Event.SUPERSEDED) {
      throw new Violation("NoneIsSuperseded", "n" + at.getNode() + " has made way for no reason");
    }
  }
}
