package dev.baton.kafka.fetch;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.BarrierRequest.FindEpochEnd;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Exchange;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * OffsetForLeaderEpoch, by which a consumer asks a new leader whether what it has read is still
 * there. franz-go insists on that after a leader hint, and ignores epochs in Metadata without it.
 *
 * <p>Consumers read only what has committed, so a position lies past its epoch's end only if the
 * partition has gone back to snapshots. The consumer then goes on from that end, as on Kafka.
 *
 * <p>A partition's epoch only rises, so one that it has never had is of a deleted topic of the same
 * name. One below the topic's first ends where this log starts, and the consumer seeks there. If
 * the catalog did not know the deleted topic's epochs, it is a higher one. That has no end, and the
 * consumer resets its position. librdkafka would not, so it is sent to the start too.
 */
public final class EpochEndApi {
  private final Mirror mirror;
  private final MetadataCache metadataCache;

  public EpochEndApi(Mirror mirror, MetadataCache metadataCache) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
  }

  public void serve(Exchange exchange, OffsetForLeaderEpochRequestData request) {
    if (namesMissingPartition(request) && exchange.awaitCatalog()) {
      return;
    }
    var response = new OffsetForLeaderEpochResponseData();
    var gather = new Gather();
    for (var askedTopic : request.topics()) {
      Topic topic = metadataCache.topic(askedTopic.topic());
      var topicAnswer = new OffsetForLeaderTopicResult().setTopic(askedTopic.topic());
      for (var asked : askedTopic.partitions()) {
        var answer = new EpochEndOffset().setPartition(asked.partition());
        topicAnswer.partitions().add(answer);
        PartitionId partition = MetadataCache.partition(topic, asked.partition());
        if (partition == null) {
          Errors error =
              MetadataCache.missing(exchange.isCatalogConfirmed(), topic, Uuid.ZERO_UUID);
          answer.setErrorCode(error.code());
        } else if (asked.leaderEpoch() >= 0) {
          findEnd(
              exchange,
              requireNonNull(topic).getFirstEpoch(),
              partition,
              asked.leaderEpoch(),
              answer,
              gather);
        }
      }
      response.topics().add(topicAnswer);
    }
    gather.then(() -> exchange.answer(response));
  }

  /** Through a read barrier, as this node's own replica may end before the consumer's position. */
  private void findEnd(
      Exchange exchange,
      int firstEpoch,
      PartitionId partition,
      int epoch,
      EpochEndOffset answer,
      Gather gather) {
    FetchApi.onValidation(exchange.client(), partition);
    gather.partStarted();
    mirror.call(
        partition,
        new FindEpochEnd(epoch).toRequest(),
        reply -> {
          Route route =
              Replies.isOk(reply) && !reply.getLedByKafka() ? mirror.route(partition) : null;
          if (route != null && epoch < firstEpoch) {
            answer.setLeaderEpoch(firstEpoch).setEndOffset(reply.getStartOffset());
          } else if (route != null
              && isNeverCutShort(epoch, route, reply)
              && exchange.client().profile().has(Trait.READS_ON_WHILE_VALIDATING)) {
            answer.setLeaderEpoch(epoch).setEndOffset(Long.MAX_VALUE);
          } else if (route != null && epoch <= route.getLeaderEpoch()) {
            // A leader of an earlier release knows only where the next record will go.
            answer
                .setLeaderEpoch(reply.hasEndedEpoch() ? reply.getEndedEpoch() : epoch)
                .setEndOffset(
                    reply.hasEndedEpoch()
                        ? reply.getEpochEndOffset()
                        : Math.max(reply.getOffset(), reply.getNextOffset()));
          } else if (route == null
              || route.getVersion() < reply.getRouteVersion()
              || Routes.hasKafkasEpochs(route)) {
            answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
          } else if (exchange.client().profile().has(Trait.KEEPS_EPOCH_OF_DELETED_TOPIC)) {
            answer.setLeaderEpoch(route.getLeaderEpoch()).setEndOffset(reply.getStartOffset());
          }
          gather.partDone();
        });
  }

  /** With no restart since, no position in the epoch can be past its end, so none needs a bound. */
  private static boolean isNeverCutShort(int epoch, Route route, Reply barrier) {
    return route.getVersion() >= barrier.getRouteVersion()
        && route.getRestart().getLeaderEpoch() <= epoch
        && epoch <= route.getLeaderEpoch();
  }

  private boolean namesMissingPartition(OffsetForLeaderEpochRequestData request) {
    for (var asked : request.topics()) {
      Topic topic = metadataCache.topic(asked.topic());
      for (var partition : asked.partitions()) {
        if (MetadataCache.partition(topic, partition.partition()) == null) {
          return true;
        }
      }
    }
    return false;
  }
}
