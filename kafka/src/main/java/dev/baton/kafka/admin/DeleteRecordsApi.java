package dev.baton.kafka.admin;

import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Trim;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.wire.Exchange;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResultCollection;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;

/** DeleteRecords. */
public final class DeleteRecordsApi {
  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Redirects redirects;

  /** A request is served again after each of its waits. */
  private final Set<Exchange> seen = Collections.newSetFromMap(new WeakHashMap<>());

  public DeleteRecordsApi(Mirror mirror, MetadataCache metadataCache, Redirects redirects) {
    this.redirects = redirects;
    this.mirror = mirror;
    this.metadataCache = metadataCache;
  }

  public void serve(Exchange exchange, DeleteRecordsRequestData request) {
    if (awaitTurn(exchange, request) || exchange.awaitCatalogToChange()) {
      return;
    }
    var response = new DeleteRecordsResponseData();
    var outcomes = new Outcomes(exchange, metadataCache, response, List.of());
    for (var topic : request.topics()) {
      var topicResult = new DeleteRecordsTopicResult().setName(topic.name());
      topicResult.setPartitions(
          new DeleteRecordsPartitionResultCollection(topic.partitions().size() + 1));
      response.topics().add(topicResult);
      for (var asked : topic.partitions()) {
        int index = asked.partitionIndex();
        var result = new DeleteRecordsPartitionResult().setPartitionIndex(index);
        topicResult.partitions().add(result);
        Consumer<Reply> noteStart = reply -> result.setLowWatermark(reply.getStartOffset());
        outcomes.attempt(
            asked,
            done -> {
              Topic existing = outcomes.existing(topic.name(), Uuid.ZERO_UUID);
              PartitionId partition = MetadataCache.partition(existing, index);
              if (partition == null) {
                throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
              }
              if (!CleanupPolicy.deletes(existing)) {
                throw Errors.POLICY_VIOLATION.exception("its cleanup.policy lacks delete");
              }
              ClientProfile profile = exchange.client().profile();
              if ((profile.has(Trait.REMEMBERS_LEADERS) || profile.has(Trait.KEEPS_LEADERS))
                  && redirects.shed(partition, exchange.client())) {
                throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
              }
              trim(exchange, partition, asked.offset(), noteStart.andThen(done));
            },
            error -> {
              if (error.isFailure()) {
                Errors cause =
                    error.is(Errors.NOT_CONTROLLER) ? Errors.NOT_LEADER_OR_FOLLOWER : error.error();
                result.setErrorCode(cause.code()).setLowWatermark(-1);
              }
            });
      }
    }
    outcomes.answerWhenDone();
  }

  /** Once the client has given up, an offset may lie past what it has written or changed since. */
  private void trim(
      Exchange sender, PartitionId partition, long beforeOffset, Consumer<Reply> done) {
    if (beforeOffset == DeleteRecordsRequest.HIGH_WATERMARK) {
      mirror.call(
          partition,
          Requests.BARRIER,
          Replies.then(reply -> trim(sender, partition, reply.getOffset(), done), done));
    } else if (beforeOffset < 0) {
      throw Errors.OFFSET_OUT_OF_RANGE.exception();
    } else {
      var trim = Entry.newBuilder().setTrim(Trim.newBuilder().setBeforeOffset(beforeOffset));
      sender.ask(
          mirror,
          (broker, back) -> broker.call(partition, Requests.write(trim), sender, back),
          done);
    }
  }

  /** A deletion up to the end never waits, as it would then take the records written meanwhile. */
  private boolean awaitTurn(Exchange exchange, DeleteRecordsRequestData request) {
    if (!seen.add(exchange) || exchange.isCatalogConfirmed()) {
      return false;
    }
    var offsets = new LinkedHashMap<PartitionId, Long>();
    boolean compacts = false;
    for (var topic : request.topics()) {
      Topic known = metadataCache.topic(topic.name(), Uuid.ZERO_UUID);
      if (known == null) {
        return false;
      }
      for (var asked : topic.partitions()) {
        PartitionId partition = MetadataCache.partition(known, asked.partitionIndex());
        if (partition == null || asked.offset() < 0) {
          return false;
        }
        offsets.merge(partition, asked.offset(), Math::max);
        compacts |= CleanupPolicy.compacts(known) && CleanupPolicy.deletes(known);
      }
    }
    if (compacts) {
      new DeletionTurn(mirror.scheduler(), mirror::call, offsets, exchange.suspend())
          .await(request.timeoutMs());
    }
    return compacts;
  }
}
