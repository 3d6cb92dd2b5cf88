package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.HeapShare;

/** What all the partitions that a node leads share of its heap. */
record Budgets(
    WriteBudget writes,
    WriteBudget deliveries,
    ScheduleBudget schedules,
    ProducerBudget producers,
    GroupBudget groups,
    LookupBudget lookups) {
  static Budgets of(Host host, Replicas replicas, ProducerLimits producerLimits) {
    var sizes = new StateSizes(host, replicas);
    var room = new StateRoom(host, sizes);
    return new Budgets(
        new WriteBudget(host, host.memory().limit(HeapShare.UNCOMMITTED_WRITES)),
        new WriteBudget(host, host.memory().limit(HeapShare.DELIVERIES)),
        new ScheduleBudget(host, sizes, room),
        new ProducerBudget(host, sizes, room, producerLimits),
        new GroupBudget(host, sizes, room),
        new LookupBudget(host.memory().limit(HeapShare.CONSUMER_STARTS)));
  }
}
