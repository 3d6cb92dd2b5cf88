package dev.baton.kafka;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Catalog;
import dev.baton.core.api.DiskUsage;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns whatever is thrown through a call that changes the core into a broken invariant, which
 * halts the node. The core may be half changed by then, so it must not pass for a handler's failure
 * on an odd request, which only costs a connection.
 */
record GuardedBroker(Broker core) implements Broker, Broker.Topics {
  private static <T> T guarded(Supplier<T> change) {
    try {
      return change.get();
    } catch (RuntimeException e) {
      throw brokenBy(e);
    }
  }

  private static void guard(Runnable change) {
    try {
      change.run();
    } catch (RuntimeException e) {
      throw brokenBy(e);
    }
  }

  private static IllegalStateException brokenBy(RuntimeException cause) {
    return cause instanceof IllegalStateException broken
        ? broken
        : new IllegalStateException("a call into the core failed: " + cause, cause);
  }

  @Override
  public void call(PartitionId partition, Request request, Consumer<Reply> done) {
    guard(() -> core.call(partition, request, done));
  }

  @Override
  public GroupShard.@Nullable Coordinator coordinator(PartitionId shard) {
    return core.coordinator(shard);
  }

  @Override
  public void read(
      PartitionId partition,
      long offset,
      int maxBytes,
      IntFunction<byte[]> arrays,
      Consumer<Reading> done) {
    guard(() -> core.read(partition, offset, maxBytes, arrays, done));
  }

  @Override
  public void readByTime(
      PartitionId partition, long offset, long timestamp, Consumer<Reading> done) {
    guard(() -> core.readByTime(partition, offset, timestamp, done));
  }

  @Override
  public Watch watch(PartitionId partition, Runnable listener) {
    Watch watch = guarded(() -> core.watch(partition, listener));
    return () -> guard(watch::cancel);
  }

  @Override
  public Watch watchRoutes(Consumer<PartitionId> listener) {
    return core.watchRoutes(listener);
  }

  @Override
  public void audit(OperatorAction action, Consumer<Reply> done) {
    guard(() -> core.audit(action, done));
  }

  @Override
  public void diskUsage(Consumer<DiskUsage> done) {
    guard(() -> core.diskUsage(done));
  }

  @Override
  public void changeAccess(AccessChange change, Consumer<Reply> done) {
    guard(() -> core.changeAccess(change, done));
  }

  @Override
  public OptionalLong nextProducerId() {
    return guarded(core::nextProducerId);
  }

  @Override
  public void setDependentClients(int connections) {
    guard(() -> core.setDependentClients(connections));
  }

  @Override
  public void setLeaseLapsed(boolean lapsed) {
    guard(() -> core.setLeaseLapsed(lapsed));
  }

  @Override
  public Topics topics() {
    return this;
  }

  @Override
  public void create(
      String name,
      int partitions,
      int replicas,
      Map<String, String> configs,
      Consumer<Reply> done) {
    guard(() -> core.topics().create(name, partitions, replicas, configs, done));
  }

  @Override
  public void grow(Topic topic, int partitions, Consumer<Reply> done) {
    guard(() -> core.topics().grow(topic, partitions, done));
  }

  @Override
  public void configure(
      Topic topic, Map<String, String> set, List<String> unset, Consumer<Reply> done) {
    guard(() -> core.topics().configure(topic, set, unset, done));
  }

  @Override
  public void delete(Topic topic, Consumer<Reply> done) {
    guard(() -> core.topics().delete(topic, done));
  }

  @Override
  public void confirm(Consumer<Reply> done) {
    guard(() -> core.topics().confirm(done));
  }

  @Override
  public NodeInfo self() {
    return core.self();
  }

  @Override
  public Scheduler scheduler() {
    return core.scheduler();
  }

  @Override
  public Catalog catalog() {
    return core.catalog();
  }

  @Override
  public List<NodeInfo> brokers() {
    return core.brokers();
  }

  @Override
  public @Nullable NodeInfo broker(int id) {
    return core.broker(id);
  }

  @Override
  public List<NodeInfo> sheddingBrokers() {
    return core.sheddingBrokers();
  }

  @Override
  public @Nullable NodeInfo node(int id) {
    return core.node(id);
  }

  @Override
  public @Nullable Route route(PartitionId partition) {
    return core.route(partition);
  }

  @Override
  public boolean isSlow() {
    return core.isSlow();
  }

  @Override
  public boolean isDraining() {
    return core.isDraining();
  }

  @Override
  public boolean isVacating() {
    return core.isVacating();
  }

  @Override
  public boolean isSilent(int node) {
    return core.isSilent(node);
  }

  @Override
  public void onStarved(Runnable listener) {
    core.onStarved(listener);
  }

  @Override
  public boolean isCutOff() {
    return core.isCutOff();
  }

  @Override
  public long prefetch(PartitionId partition, Request request) {
    return core.prefetch(partition, request);
  }

  @Override
  public long endOffset(PartitionId partition) {
    return core.endOffset(partition);
  }
}
