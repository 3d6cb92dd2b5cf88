package dev.baton.kafka.fetch;

import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Request;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import java.util.LongSummaryStatistics;
import java.util.function.LongConsumer;
import org.apache.kafka.common.IsolationLevel;

/**
 * Gives a kafkajs consumer its {@linkplain Places place} for the end, while a change of some leader
 * or coordinator may be making it rejoin. Its consumers ask for the last stable offset, which may
 * lag in Kafka too. Its admin client asks for the true end, and gets that.
 */
public final class Rejoins {
  // The highest that kafkajs knows.
  private static final short FETCH_VERSION = 11;
  private static final short LOOKUP_VERSION = 3;

  private final Mirror broker;
  private final Leaders leaders;
  private final Places places;

  public Rejoins(Mirror broker, Leaders leaders, Places places) {
    this.broker = broker;
    this.leaders = leaders;
    this.places = places;
  }

  /** The end is -1 if it is not known. */
  void fetched(Exchange fetch, PartitionId partition, long offset, long endOffset) {
    if (fetch.version() == FETCH_VERSION
        && offset >= 0
        && fetch.client().profile().mayBeKafkajs()) {
      places.fetched(fetch.client(), partition, offset, endOffset);
    }
  }

  boolean concerns(Exchange lookup, byte isolationLevel) {
    return lookup.version() == LOOKUP_VERSION
        && isolationLevel == IsolationLevel.READ_COMMITTED.id()
        && lookup.client().profile().mayBeKafkajs();
  }

  /** Gives an offset between the two. */
  void findEnd(
      Client client, PartitionId partition, long startOffset, long endOffset, LongConsumer done) {
    var offsets = new LongSummaryStatistics();
    offsets.accept(endOffset);
    var gather = new Gather();
    String name = Places.nameOf(client);
    if (isRecent(leaders.lastChangeMs())) {
      places.lowestOfConnected(name, partition).ifPresent(offsets);
    }
    if (isRecent(leaders.leaderSinceMs(partition))) {
      for (int node : leaders.formerLeaders(partition)) {
        if (node == broker.self().getId()) {
          places.lowest(name, partition).ifPresent(offsets);
          continue;
        }
        var question = Request.Barrier.newBuilder().setBehindWritesAt(node).setPlaceOf(name);
        broker.call(
            partition,
            Request.newBuilder().setBarrier(question).build(),
            gather.part(
                reply -> offsets.accept(Replies.isOk(reply) ? reply.getOffset() : endOffset)));
      }
    }
    gather.then(
        () -> {
          long offset = Math.max(startOffset, offsets.getMin());
          places.offered(client, partition, offset);
          done.accept(offset);
        });
  }

  private boolean isRecent(long timeMs) {
    return timeMs > broker.scheduler().nowMs() - Places.KEEP_MS;
  }
}
