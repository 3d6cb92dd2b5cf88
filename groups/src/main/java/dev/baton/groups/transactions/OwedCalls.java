package dev.baton.groups.transactions;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.shard.ShardLog;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls that carry a decision out. Each must commit in the end, unless its partition is deleted.
 */
public final class OwedCalls {
  private static final long FIRST_PAUSE_MS = 10;
  private static final long LONGEST_PAUSE_MS = 250;
  private static final long WARNING_INTERVAL_MS = 60_000;
  private static final Logger LOG = LoggerFactory.getLogger(OwedCalls.class);

  private final Broker broker;
  private final ShardLog log;
  private long quietUntilMs = Long.MIN_VALUE;

  public OwedCalls(Broker broker, ShardLog log) {
    this.broker = broker;
    this.log = log;
  }

  /** Repeats the call until it is owed no longer, or the term ends and leaves it to the next. */
  void send(PartitionId partition, Request request, Consumer<Reply> done) {
    send(partition, request, FIRST_PAUSE_MS, done);
  }

  private void send(PartitionId partition, Request request, long pauseMs, Consumer<Reply> done) {
    if (log.isEnded()) {
      return;
    }
    long nextMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    Runnable again = () -> send(partition, request, nextMs, done);
    broker.call(
        partition,
        request,
        reply ->
            judge(
                partition,
                reply,
                isSettled -> {
                  if (isSettled) {
                    done.accept(reply);
                  } else {
                    broker.scheduler().after(pauseMs, again);
                  }
                }));
  }

  /** Makes the call once, and says whether it is owed no longer. */
  public void attempt(PartitionId partition, Request request, Consumer<Boolean> done) {
    broker.call(partition, request, reply -> judge(partition, reply, done));
  }

  private void judge(PartitionId partition, Reply reply, Consumer<Boolean> done) {
    switch (reply.getStatus()) {
      case OK, SUPERSEDED -> done.accept(true);
      case REFUSED -> {
        warn(partition, reply.getReason());
        done.accept(false);
      }
      default -> confirmAbsence(partition, done);
    }
  }

  private void warn(PartitionId partition, String reason) {
    long nowMs = broker.scheduler().nowMs();
    if (nowMs >= quietUntilMs) {
      quietUntilMs = nowMs + WARNING_INTERVAL_MS;
      LOG.warn("A transaction has been decided, but cannot complete in {}: {}", partition, reason);
    }
  }

  private void confirmAbsence(PartitionId partition, Consumer<Boolean> done) {
    if (isAbsent(partition)) {
      broker.topics().confirm(reply -> done.accept(Replies.isOk(reply) && isAbsent(partition)));
    } else {
      done.accept(false);
    }
  }

  private boolean isAbsent(PartitionId partition) {
    Topic topic = broker.catalog().topic(partition.topic());
    return partition.isData() && (topic == null || !TopicIds.has(topic, partition.index()));
  }
}
