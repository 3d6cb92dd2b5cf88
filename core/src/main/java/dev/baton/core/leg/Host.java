package dev.baton.core.leg;

import dev.baton.core.model.MemoryPlan;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.Journal;
import dev.baton.core.port.Observer;
import dev.baton.core.port.RecordStore;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Member;
import dev.baton.core.route.RouteTable;
import dev.baton.core.stripe.Stripes;
import java.util.random.RandomGenerator;

/** What the parts of a node share. */
public record Host(
    Scheduler scheduler,
    Stripes stripes,
    RandomGenerator random,
    Journal journal,
    RecordStore store,
    Observer observer,
    NodeDirectory directory,
    Peers peers,
    RouteTable routes,
    MemoryPlan memory) {

  public Member self() {
    return directory.self();
  }

  public int node() {
    return directory.self().getNode();
  }

  public String cluster() {
    return directory.selfInfo().getCluster();
  }
}
