package dev.baton.groups.adopted;

import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.api.SourceGroups.Failure;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Gather;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.groups.adopted.SourcePasses.Need;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.SourceCall;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Keeps each of a shard's groups on one side, while Baton is a client of Kafka. A request for a
 * group that is not Baton's waits here: a read for a fresh copy of Kafka's offsets, and a join or a
 * change until the group has been taken. See journal/fencing-a-source.md.
 */
public final class SourceGate {
  /** Well within the 30 s that clients wait. Kafka delays a first join by 3 s. */
  public static final long HOLD_MS = 10_000;

  private final Broker broker;
  private final ShardLog log;
  private final SourcePasses passes;
  private final Consumer<PendingRequest> admit;

  /** At most one for each connection. */
  private final Set<PendingRequest> held = new LinkedHashSet<>();

  public SourceGate(
      GroupShard shard,
      ShardLog log,
      KafkaShard members,
      OffsetCopies copies,
      Consumer<PendingRequest> admit) {
    this.log = log;
    this.admit = admit;
    broker = shard.broker();
    passes = new SourcePasses(shard, log, members, copies);
  }

  public static Request request(SourceCall call) {
    var wire = GroupCall.newBuilder().setFormat(ClientCall.FORMAT).setSource(call);
    return Request.newBuilder().setGroup(wire.build().toByteString()).build();
  }

  /** Call it once the shard knows its groups' topics. */
  public void start() {
    passes.start();
  }

  /** Call it once the term has ended. */
  public void close() {
    List.copyOf(held).forEach(it -> release(it, PendingRequest::handBack));
    passes.close();
  }

  /** Returns whether it has taken the request, which it then answers or admits. */
  public boolean holds(PendingRequest pending) {
    if (closedGroupsOf(pending).isEmpty() || isHarmless(pending.call())) {
      return false;
    } else if (isOfMember(pending.call())) {
      // A member that is merely told to wait would go on reading, beside those on Kafka.
      log.answerProven(pending, pending.failure(Errors.UNKNOWN_MEMBER_ID.exception()));
    } else {
      held.add(pending);
      broker.scheduler().after(HOLD_MS, () -> release(pending, PendingRequest::tryLater));
      await(pending);
    }
    return true;
  }

  private void await(PendingRequest pending) {
    Need need = pending.call().key() == ApiKeys.OFFSET_FETCH ? Need.COPY : Need.TAKE;
    List<String> closed = closedGroupsOf(pending);
    var failures = new ArrayList<Failure>();
    var gather = new Gather();
    closed.forEach(name -> passes.ask(name, need, gather.part(it -> it.ifPresent(failures::add))));
    gather.then(
        () -> {
          Optional<Errors> refusal = asKafkaWouldRefuse(pending.call().key());
          if (closedGroupsOf(pending).isEmpty() || (need == Need.COPY && failures.isEmpty())) {
            release(pending, admit);
          } else if (failures.contains(SourcePasses.FULL)
              || failures.contains(SourcePasses.ENDED)) {
            release(pending, PendingRequest::tryLater);
          } else if (closed.size() == 1
              && failures.contains(Failure.HAS_MEMBERS)
              && refusal.isPresent()) {
            release(pending, it -> it.answer(it.failure(refusal.get().exception())));
          } else if (held.contains(pending)) {
            await(pending);
          }
        });
  }

  private void release(PendingRequest pending, Consumer<PendingRequest> step) {
    if (held.remove(pending)) {
      step.accept(pending);
    }
  }

  private List<String> closedGroupsOf(PendingRequest pending) {
    return Adoptions.isFronted(broker.catalog().adoptedKafka())
        ? ImportGate.groupsOf(pending.call()).distinct().filter(passes::isClosed).toList()
        : List.of();
  }

  private static boolean isHarmless(ClientCall call) {
    return ClientCall.isLeave(call.request())
        || call.key() == ApiKeys.DESCRIBE_GROUPS
        || call.key() == ApiKeys.CONSUMER_GROUP_DESCRIBE;
  }

  private static boolean isOfMember(ClientCall call) {
    return switch (call.request()) {
      case OffsetCommitRequestData commit -> commit.generationIdOrMemberEpoch() >= 0;
      case ConsumerGroupHeartbeatRequestData beat -> beat.memberEpoch() > 0;
      default -> call.key() == ApiKeys.HEARTBEAT || call.key() == ApiKeys.SYNC_GROUP;
    };
  }

  /** In a group with members. If such a change waited instead, it would undo their last commits. */
  private static Optional<Errors> asKafkaWouldRefuse(ApiKeys key) {
    return switch (key) {
      case OFFSET_COMMIT -> Optional.of(Errors.UNKNOWN_MEMBER_ID);
      case OFFSET_DELETE, DELETE_GROUPS -> Optional.of(Errors.NON_EMPTY_GROUP);
      default -> Optional.empty();
    };
  }

  public void answer(SourceCall call, Consumer<Reply> done) {
    if (broker.catalog().version() < call.getCatalogVersion() || log.isCatalogBehind()) {
      broker.topics().confirm(_ -> done.accept(notYet("a copy of the catalog is behind")));
    } else if (call.hasTake()) {
      passes.askFor(call.getTake(), Need.TAKE, it -> done.accept(replyOf(it)));
    } else if (call.hasBackUp()) {
      passes.askFor(call.getBackUp(), Need.BACKUP, it -> done.accept(replyOf(it)));
    } else if (call.hasSettle()) {
      passes.settle(it -> done.accept(replyOf(it)));
    } else {
      passes.whyNotHandedBack().ifPresentOrElse(it -> done.accept(notYet(it)), () -> seal(done));
    }
  }

  /** The entry has the catalog's version, so no later term goes by an order that admits groups. */
  private void seal(Consumer<Reply> done) {
    log.append(KeyedWrite.newBuilder(), () -> {});
    log.replyAfterWrites(Replies.OK, done);
  }

  private static Reply replyOf(Optional<String> obstacle) {
    return obstacle.map(SourceGate::notYet).orElse(Replies.OK);
  }

  private static Reply notYet(String reason) {
    return Replies.of(Status.OVERLOADED, reason);
  }
}
