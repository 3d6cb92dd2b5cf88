package dev.baton.kafka.mirror;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.NodeInfo;
import java.util.List;
import java.util.Set;

/**
 * What a {@link Broker} says of itself and of the other nodes at one moment.
 *
 * @param silent those that are silent, among the nodes that some client loop has asked about
 */
record NodesSnapshot(
    NodeInfo self,
    long incarnation,
    List<NodeInfo> nodes,
    List<NodeInfo> brokers,
    List<NodeInfo> shedding,
    List<NodeInfo> stalled,
    List<Integer> departed,
    Set<Integer> silent,
    Set<PartitionId> lostLeads,
    boolean vacating,
    boolean draining,
    boolean aboutToStop,
    boolean slow,
    boolean starved,
    boolean isolated,
    boolean cutOff) {

  static NodesSnapshot of(Broker broker, Set<Integer> silent) {
    return new NodesSnapshot(
        broker.self(),
        broker.incarnation(),
        broker.nodes(),
        broker.brokers(),
        broker.sheddingBrokers(),
        broker.stalledBrokers(),
        broker.departedNodes(),
        silent,
        broker.lostLeads(),
        broker.isVacating(),
        broker.isDraining(),
        broker.isAboutToStop(),
        broker.isSlow(),
        broker.isStarved(),
        broker.isIsolated(),
        broker.isCutOff());
  }
}
