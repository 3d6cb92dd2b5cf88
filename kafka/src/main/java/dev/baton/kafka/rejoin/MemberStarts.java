package dev.baton.kafka.rejoin;

import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;

import dev.baton.core.model.ConsumerStarts;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.ConsumerStart;
import dev.baton.core.proto.ConsumerStart.Step;
import dev.baton.core.proto.Request;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.StartAtEnd;
import dev.baton.groups.request.ClientCall;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData;

/**
 * Reports where consumers start, so that a member skips nothing if it must rejoin. Their look-ups
 * and first fetches name no group, and go to the partition's leader, which counts them. Only a
 * request by the connection of a member's join is surely that member's: kafkajs's look-up, or
 * Sarama's fetch.
 */
public final class MemberStarts {
  private MemberStarts() {}

  /** The barrier of a ListOffsets. A search by time may lead anywhere, as the start does. */
  public static Request barrierFor(
      Exchange lookup, PartitionId partition, long timestamp, boolean readCommitted) {
    ClientProfile client = lookup.client().profile();
    if (!client.has(Trait.REJOINS_TO_FOLLOW)) {
      return Requests.BARRIER;
    }
    client.uncommitted().lookups().onLookup(partition);
    Step step = timestamp == LATEST_TIMESTAMP ? Step.ASKED_FOR_END : Step.ASKED_FOR_START;
    return ConsumerStarts.barrier(stepOf(lookup, step).setReadCommitted(readCommitted));
  }

  public static boolean awaitsFetch(Client client) {
    return client.profile().uncommitted().lookups().awaitsFetch();
  }

  /** kafka-go and Sarama ask for both bounds, and then fetch by the same connection. */
  public static void onFetch(Mirror mirror, Exchange fetch, PartitionId partition, long offset) {
    if (fetch.client().profile().uncommitted().lookups().onFetch(partition)) {
      var step = stepOf(fetch, Step.FETCHED).setOffset(offset);
      StartAtEnd.Builder start = startOf(fetch.client().profile());
      mirror.call(
          partition,
          ConsumerStarts.barrier(step),
          bounds -> {
            if (!start.getMember().isEmpty()
                && Replies.isOk(bounds)
                && offset > bounds.getStartOffset()) {
              tell(
                  mirror,
                  start.setFetchedTopic(partition.topic()).setFetchedIndex(partition.index()));
            }
          });
    }
  }

  /**
   * The end must be the stable one, which kafkajs asks for by default, as that is what coordinators
   * log. If the news is lost, the member's start only stays unknown.
   */
  public static void onListOffsets(
      Mirror mirror, ClientProfile client, ListOffsetsRequestData request) {
    if (!client.uncommitted().lookups().isKafkajsMember()
        || request.isolationLevel() != IsolationLevel.READ_COMMITTED.id()) {
      return;
    }
    StartAtEnd.Builder start = startOf(client);
    for (var topic : request.topics()) {
      if (topic.partitions().stream().anyMatch(it -> it.timestamp() == LATEST_TIMESTAMP)) {
        start.addTopics(topic.name());
      }
    }
    if (start.getTopicsCount() > 0) {
      tell(mirror, start);
    }
  }

  private static StartAtEnd.Builder startOf(ClientProfile client) {
    return StartAtEnd.newBuilder()
        .setGroup(client.usage().group())
        .setMember(client.usage().memberId());
  }

  private static void tell(Mirror mirror, StartAtEnd.Builder start) {
    var call = GroupCall.newBuilder().setFormat(ClientCall.FORMAT).setStartAtEnd(start).build();
    mirror.call(
        PartitionId.shardOf(start.getGroup()),
        Request.newBuilder().setGroup(call.toByteString()).build(),
        _ -> {});
  }

  private static ConsumerStart.Builder stepOf(Exchange exchange, Step step) {
    return ConsumerStarts.step(step, exchange.header().clientId(), exchange.client().id());
  }
}
