package dev.baton.groups.shard;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Access;
import dev.baton.core.api.Catalog;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Token;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.RequestContext;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;

/**
 * Takes a throwaway instance of Kafka's coordinator through both protocols. In a cold JVM that
 * costs hundreds of milliseconds, which would otherwise stall the protocol loop inside a handoff.
 */
public final class CoordinatorWarmup {
  private static final String TOPIC = "rehearsal";

  /** Time stands still, and nothing that is scheduled runs. */
  private static final class Stopped implements Scheduler {
    @Override
    public long nowMs() {
      return 0;
    }

    @Override
    public long wallClockMs() {
      return 0;
    }

    @Override
    public Scheduler.Timer after(long delayMs, Runnable action) {
      return () -> {};
    }

    @Override
    public void soon(Runnable action) {}
  }

  private static final class Idle implements CoordinatorExecutor<CoordinatorRecord> {
    @Override
    public <R> boolean schedule(
        String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
      return false;
    }

    @Override
    public boolean isScheduled(String key) {
      return false;
    }

    @Override
    public void cancel(String key) {}
  }

  private record OneTopic(long realmId, long version, Topic only) implements Catalog {
    @Override
    public Collection<Topic> topics() {
      return List.of(only);
    }

    @Override
    public Topic topic(String name) {
      return only;
    }

    @Override
    public Topic topic(int number) {
      return only;
    }

    @Override
    public Access access() {
      throw new UnsupportedOperationException();
    }
  }

  private CoordinatorWarmup() {}

  public static void run() {
    var scheduler = new Stopped();
    var groups =
        KafkaShard.build(0, Map::of, scheduler, new LoopTasks(scheduler, _ -> {}), new Idle());
    var topic = Topic.newBuilder().setName(TOPIC).addFirstLegs(Leg.getDefaultInstance()).build();
    groups.onLoaded(new CatalogImage(() -> new OneTopic(1, 1, topic), _ -> true));

    var join =
        new JoinGroupRequestData()
            .setGroupId("classic")
            .setProtocolType("consumer")
            .setSessionTimeoutMs(GroupSettings.KAFKA.classicGroupMinSessionTimeoutMs());
    join.protocols().add(new JoinGroupRequestProtocol().setName("range"));
    reload(groups, groups.classicGroupJoin(context(join), join, new CompletableFuture<>(), true));

    var beat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId("modern")
            .setMemberId("member")
            .setRebalanceTimeoutMs(1)
            .setSubscribedTopicNames(List.of(TOPIC))
            .setTopicPartitions(List.of());
    reload(groups, groups.consumerGroupHeartbeat(context(beat), beat));

    var commit = new OffsetCommitRequestData().setGroupId("simple");
    groups.commitOffset(context(commit), commit);
    groups.listGroups(List.of(), List.of(), KafkaShard.LATEST);
  }

  /** Also takes the request through its form between nodes. */
  private static RequestContext context(ApiMessage request) {
    ByteString bytes = RequestContext.internal(request).call().encode();
    return PendingRequest.forwarded(
            ShardLog.parse(GroupCall.parser(), bytes), Token::getDefaultInstance, _ -> {})
        .context();
  }

  private static void reload(
      GroupCoordinatorShard groups, CoordinatorResult<?, CoordinatorRecord> result) {
    var write = KeyedWrite.newBuilder();
    KafkaShard.encode(result.records(), write);
    write.getPairsList().forEach(pair -> KafkaShard.load(groups, pair.getKey(), pair.getValue()));
  }
}
