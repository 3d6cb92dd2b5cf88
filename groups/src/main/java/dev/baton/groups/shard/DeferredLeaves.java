package dev.baton.groups.shard;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Token;
import dev.baton.groups.proto.JoinMark;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.PendingRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;

/**
 * Keeps a KIP-848 member's old leave from evicting it after it has joined again.
 *
 * <p>Such a member keeps its id, and a leave names no epoch. So a leave that a node carries on with
 * after its client has reconnected looks like any other. One that may be old therefore waits until
 * the member has missed its heartbeats, and is dropped if one comes. That is a leave which:
 *
 * <ol>
 *   <li>came by another connection than the member's last heartbeat, or
 *   <li>if this term has heard none, is not known to have been sent after the member's latest join,
 *       which the shard logs.
 * </ol>
 *
 * Coordinators of 0.1.0 log no joins. For their members, a leave that is overdue may be old.
 */
final class DeferredLeaves {
  private static final long SILENCE_MS =
      2L * GroupSettings.KAFKA.consumerGroupHeartbeatIntervalMs();

  private static final long SESSION_MS = GroupSettings.KAFKA.consumerGroupMaxSessionTimeoutMs();

  /** Longer than a handoff takes, so that a planned one holds up no leave. */
  private static final long OVERDUE_MS = 1_000;

  private record Name(String group, String member) {}

  private record Heard(long connection, long atMs) {}

  private record Held(
      ConsumerGroupHeartbeatRequestData leave, Runnable decide, Scheduler.Timer timer) {
    boolean isSucceededBy(ConsumerGroupHeartbeatRequestData join) {
      return leave.groupId().equals(join.groupId())
          && Objects.equals(leave.instanceId(), join.instanceId())
          && !leave.memberId().equals(join.memberId());
    }
  }

  private final Scheduler scheduler;
  private final GroupShard shard;
  private final ShardLog log;
  private final Sequencer sequencer;
  private final long openedMs;

  /** The members that were heard from within their sessions, the most recent last. */
  private final SequencedMap<Name, Heard> heard = new LinkedHashMap<>();

  /** At most one for each connection, whose queue waits for the answer. */
  private final Map<PendingRequest, Held> waiting = new LinkedHashMap<>();

  DeferredLeaves(GroupShard shard, ShardLog log, Sequencer sequencer) {
    this.shard = shard;
    this.log = log;
    this.sequencer = sequencer;
    scheduler = shard.broker().scheduler();
    openedMs = scheduler.nowMs();
    dropJoinsOfMembersThatAreGone();
  }

  static ByteString joinKey(String group, String member) {
    return ShardLog.JOINS_PREFIX.concat(KafkaShard.keyOfMember(group, member));
  }

  boolean isLastConnection(Origin origin, ConsumerGroupHeartbeatRequestData request) {
    Heard last = heard.get(nameOf(request));
    return last != null && last.connection() == origin.getConnection();
  }

  boolean wasHeardElsewhere(Origin origin, ConsumerGroupHeartbeatRequestData request) {
    return heard.containsKey(nameOf(request)) && !isLastConnection(origin, request);
  }

  /** Notes a join or a heartbeat that was accepted, before its answer leaves. */
  void onHeard(Origin origin, ConsumerGroupHeartbeatRequestData request) {
    long nowMs = scheduler.nowMs();
    if (request.memberEpoch() == 0) {
      Token token = sequencer.next(nowMs);
      var mark =
          JoinMark.newBuilder()
              .setConnection(origin.getConnection())
              .setShardEpoch(token.getShardEpoch())
              .setCounter(token.getCounter());
      var write = KeyedWrite.newBuilder();
      write
          .addPairsBuilder()
          .setKey(joinKey(request.groupId(), request.memberId()))
          .setValue(mark.build().toByteString());
      log.append(write, () -> {});
    }
    heard.putLast(nameOf(request), new Heard(origin.getConnection(), nowMs));
    while (heard.firstEntry().getValue().atMs() + SESSION_MS < nowMs) {
      heard.pollFirstEntry();
    }
  }

  void onGone(ConsumerGroupHeartbeatRequestData request) {
    heard.remove(nameOf(request));
  }

  /** Runs {@code leave} now or later, or answers that the member has left and come back. */
  void admit(PendingRequest pending, ConsumerGroupHeartbeatRequestData request, Runnable leave) {
    Name name = nameOf(request);
    Heard last = heard.get(name);
    boolean mayBeOld =
        last == null
            ? mayPrecedeJoin(pending, name)
            : last.connection() != pending.origin().getConnection();
    long silentSinceMs = last == null ? openedMs : last.atMs();
    long waitMs = silentSinceMs + SILENCE_MS - scheduler.nowMs();
    if (!mayBeOld || waitMs <= 0) {
      leave.run();
      return;
    }
    Runnable decide =
        () -> {
          requireNonNull(waiting.remove(pending)).timer().cancel();
          Heard latest = heard.get(name);
          if (latest == null || latest.equals(last)) {
            log.step(pending, leave);
          } else {
            log.answerProven(
                pending,
                new ConsumerGroupHeartbeatResponseData()
                    .setMemberId(request.memberId())
                    .setMemberEpoch(request.memberEpoch()));
          }
        };
    waiting.put(pending, new Held(request, decide, scheduler.after(waitMs, decide)));
  }

  /** A static member's next process would be refused for as long as the last one's leave waits. */
  void makeWayFor(ConsumerGroupHeartbeatRequestData request) {
    if (request.memberEpoch() == 0 && request.instanceId() != null) {
      waiting.values().stream()
          .filter(held -> held.isSucceededBy(request))
          .toList()
          .forEach(held -> held.decide().run());
    }
  }

  /** The next coordinator takes over the wait. */
  void close() {
    waiting.values().forEach(held -> held.timer().cancel());
    waiting.keySet().forEach(PendingRequest::handBack);
    waiting.clear();
  }

  private boolean mayPrecedeJoin(PendingRequest leave, Name name) {
    ByteString logged = shard.state().get(joinKey(name.group(), name.member()));
    if (logged == null) {
      return leave.origin().getWaitedMs() >= OVERDUE_MS;
    }
    JoinMark join = ShardLog.parse(JoinMark.parser(), logged);
    return join.getConnection() != leave.origin().getConnection()
        && !Sequencer.wasSentAfter(leave, join.getShardEpoch(), join.getCounter());
  }

  /** Coordinators of 0.1.0 leave them behind. */
  private void dropJoinsOfMembersThatAreGone() {
    var write = KeyedWrite.newBuilder();
    for (ByteString key : shard.state().keySet()) {
      if (key.startsWith(ShardLog.JOINS_PREFIX)
          && !shard.state().containsKey(key.substring(ShardLog.JOINS_PREFIX.size()))) {
        write.addPairsBuilder().setKey(key);
      }
    }
    if (write.getPairsCount() > 0) {
      log.append(write, () -> {});
    }
  }

  private static Name nameOf(ConsumerGroupHeartbeatRequestData request) {
    return new Name(request.groupId(), request.memberId());
  }
}
