package dev.baton.kafka.transaction;

import static org.apache.kafka.common.internals.Topic.GROUP_METADATA_TOPIC_NAME;

import dev.baton.core.api.Sender;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.groups.GroupApi;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.ShownTransactions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerPartitionResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerTopicResult;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * WriteTxnMarkers, as {@code kafka-transactions abort} sends it. A marker in one partition would
 * tear a transaction, so its coordinator aborts all of it instead, and nobody can commit one.
 *
 * <p>The coordinator of a Kafka that is being adopted also sends markers, for transactions whose
 * records Baton has refused. At an error it gives up, and their producers hang.
 */
public final class MarkersApi {
  private record Abort(
      WritableTxnMarker marker,
      PartitionId partition,
      WritableTxnMarkerPartitionResult result,
      @Nullable ShownTransactions shown) {
    boolean means(ProducerPosition producer) {
      return producer.id() == marker.producerId()
          && (shown == null || !shown.showedAnother(partition, producer));
    }
  }

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final GroupApi coordinators;

  /** The coordinators belong to the protocol loop. */
  public MarkersApi(Mirror mirror, MetadataCache metadataCache, GroupApi coordinators) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.coordinators = coordinators;
  }

  public void serve(Exchange exchange, WriteTxnMarkersRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    var response = new WriteTxnMarkersResponseData();
    var aborts = new ArrayDeque<Abort>();
    for (WritableTxnMarker marker : request.markers()) {
      var results = new WritableTxnMarkerResult().setProducerId(marker.producerId());
      response.markers().add(results);
      for (var asked : marker.topics()) {
        Topic topic = metadataCache.topic(asked.name());
        var ofTopic = new WritableTxnMarkerTopicResult().setName(asked.name());
        results.topics().add(ofTopic);
        for (int index : asked.partitionIndexes()) {
          var result = new WritableTxnMarkerPartitionResult().setPartitionIndex(index);
          ofTopic.partitions().add(result);
          PartitionId partition = MetadataCache.partition(topic, index);
          if (marker.transactionResult() && !isKafkaCoordinating()) {
            result.setErrorCode(Errors.INVALID_REQUEST.code());
          } else if (areImportedGroups(asked.name(), index)) {
            result.setErrorCode(Errors.NONE.code());
          } else if (partition == null) {
            result.setErrorCode(
                MetadataCache.missing(exchange.isCatalogConfirmed(), topic, Uuid.ZERO_UUID).code());
          } else {
            aborts.add(new Abort(marker, partition, result, exchange.client().shownTransactions()));
          }
        }
      }
    }
    abortInTurn(exchange, aborts, response);
  }

  private void abortInTurn(Exchange exchange, Queue<Abort> aborts, ApiMessage response) {
    Abort next = aborts.poll();
    if (next == null) {
      exchange.answer(response);
      return;
    }
    Errors ifNoneIsOpen =
        isKafkaCoordinating() ? answerToKafka(next.partition) : Errors.INVALID_TXN_STATE;
    mirror.<Errors>ask(
        (core, done) ->
            core.producers(
                next.partition, producers -> abort(producers, exchange, next, ifNoneIsOpen, done)),
        error -> {
          next.result.setErrorCode(error.code());
          abortInTurn(exchange, aborts, response);
        });
  }

  private void abort(
      Optional<List<ProducerPosition>> producers,
      Sender sender,
      Abort abort,
      Errors ifNoneIsOpen,
      Consumer<Errors> done) {
    // An old client's next transaction has the same epoch, so a late request would abort that.
    if (producers.isEmpty() || !sender.isWaiting()) {
      done.accept(Errors.NOT_LEADER_OR_FOLLOWER);
      return;
    }
    producers.get().stream()
        .filter(abort::means)
        .findAny()
        .map(ProducerPosition::transaction)
        .ifPresentOrElse(
            open -> {
              if (abort.marker.transactionResult()) {
                done.accept(Errors.INVALID_REQUEST);
              } else {
                coordinators.abort(
                    open.toBuilder().setProducerEpoch(abort.marker.producerEpoch()).build(), done);
              }
            },
            () -> done.accept(ifNoneIsOpen));
  }

  private boolean isKafkaCoordinating() {
    return Adoptions.isJoined(mirror.catalog().adoptedKafka());
  }

  private boolean areImportedGroups(String topic, int index) {
    return isKafkaCoordinating()
        && topic.equals(GROUP_METADATA_TOPIC_NAME)
        && mirror.catalog().adoptedKafka().getImportedGroupPartitionsList().contains(index);
  }

  private Errors answerToKafka(PartitionId partition) {
    Route route = mirror.route(partition);
    return route == null || Routes.isOnKafka(route) ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.NONE;
  }
}
