package dev.baton.kafka.fetch;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIERED_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.MAX_TIMESTAMP;

import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.rejoin.MemberStarts;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.OutgoingRecords;
import dev.baton.kafka.wire.StoredRecords;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** ListOffsets. Every answer follows a read barrier, so an end offset never goes backwards. */
public final class ListOffsetsApi {
  private record Found(long offset, long timestamp, int leaderEpoch) {}

  /** The negative timestamps that mean something, and the first version in which each does. */
  private static final Map<Long, Integer> SPECIAL_TIMESTAMPS =
      Map.of(
          LATEST_TIMESTAMP, 1,
          EARLIEST_TIMESTAMP, 1,
          MAX_TIMESTAMP, 7,
          EARLIEST_LOCAL_TIMESTAMP, 8,
          LATEST_TIERED_TIMESTAMP, 9,
          EARLIEST_PENDING_UPLOAD_TIMESTAMP, 11);

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Redirects redirects;
  private final TimeSearches searches;

  public ListOffsetsApi(Mirror mirror, MetadataCache metadataCache, Redirects redirects) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.redirects = redirects;
    this.searches = new TimeSearches(mirror.scheduler()::soon);
  }

  public void serve(Exchange exchange, ListOffsetsRequestData request) {
    if (namesMissingPartition(request) && exchange.awaitCatalog()) {
      return;
    }
    MemberStarts.onListOffsets(mirror, exchange.client().profile(), request);
    var response = new ListOffsetsResponseData();
    var gather = new Gather();
    Set<TopicPartition> repeated = repeated(request);
    boolean readCommitted = request.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    for (var askedTopic : request.topics()) {
      Topic topic = metadataCache.topic(askedTopic.name());
      var topicAnswer = new ListOffsetsTopicResponse().setName(askedTopic.name());
      response.topics().add(topicAnswer);
      for (var asked : askedTopic.partitions()) {
        var answer = new ListOffsetsPartitionResponse().setPartitionIndex(asked.partitionIndex());
        topicAnswer.partitions().add(answer);
        PartitionId partition = MetadataCache.partition(topic, asked.partitionIndex());
        if (repeated.contains(new TopicPartition(askedTopic.name(), asked.partitionIndex()))) {
          answer.setErrorCode(Errors.INVALID_REQUEST.code());
        } else if (!isMeaningful(asked.timestamp(), exchange.version())) {
          answer.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
        } else if (partition == null) {
          Errors error =
              MetadataCache.missing(exchange.isCatalogConfirmed(), topic, Uuid.ZERO_UUID);
          answer.setErrorCode(error.code());
        } else if (redirects.shed(partition, exchange.client())) {
          answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
        } else {
          gather.partStarted();
          var lookup = new Lookup(exchange, partition, asked.timestamp(), answer, gather);
          mirror.call(
              partition,
              MemberStarts.barrierFor(exchange, partition, asked.timestamp(), readCommitted),
              reply -> lookup.afterBarrier(reply, readCommitted));
        }
      }
    }
    gather.then(() -> exchange.answer(response));
  }

  private static Set<TopicPartition> repeated(ListOffsetsRequestData request) {
    var seen = new HashSet<TopicPartition>();
    var repeated = new HashSet<TopicPartition>();
    for (var topic : request.topics()) {
      for (var asked : topic.partitions()) {
        var partition = new TopicPartition(topic.name(), asked.partitionIndex());
        if (!seen.add(partition)) {
          repeated.add(partition);
        }
      }
    }
    return repeated;
  }

  private static boolean isMeaningful(long timestamp, short version) {
    return timestamp >= 0
        || version >= SPECIAL_TIMESTAMPS.getOrDefault(timestamp, Integer.MAX_VALUE);
  }

  private boolean namesMissingPartition(ListOffsetsRequestData request) {
    for (var asked : request.topics()) {
      Topic topic = metadataCache.topic(asked.name());
      for (var partition : asked.partitions()) {
        if (MetadataCache.partition(topic, partition.partitionIndex()) == null) {
          return true;
        }
      }
    }
    return false;
  }

  /** One partition's question. An answer left at offset -1 says that no record matches. */
  private final class Lookup {
    final Exchange exchange;
    final PartitionId partition;
    final long timestamp;
    final ListOffsetsPartitionResponse answer;
    final Gather gather;
    @Nullable Found best;

    /** No record from this offset on may be named. */
    long hiddenFrom = Long.MAX_VALUE;

    Lookup(
        Exchange exchange,
        PartitionId partition,
        long timestamp,
        ListOffsetsPartitionResponse answer,
        Gather gather) {
      this.exchange = exchange;
      this.partition = partition;
      this.timestamp = timestamp;
      this.answer = answer;
      this.gather = gather;
    }

    void afterBarrier(Reply reply, boolean readCommitted) {
      if (readCommitted) {
        hiddenFrom = LeaderEnd.stableOffsetOf(reply);
      }
      if (!Replies.isOk(reply) || reply.getLedByKafka()) {
        fail(Errors.NOT_LEADER_OR_FOLLOWER);
      } else if (timestamp == LATEST_TIMESTAMP) {
        succeed(Math.min(reply.getOffset(), hiddenFrom));
      } else if (timestamp == EARLIEST_TIMESTAMP || timestamp == EARLIEST_LOCAL_TIMESTAMP) {
        succeed(reply.getStartOffset());
      } else if (timestamp == LATEST_TIERED_TIMESTAMP
          || timestamp == EARLIEST_PENDING_UPLOAD_TIMESTAMP) {
        succeed(-1);
      } else {
        searches.add(() -> search(reply.getStartOffset()));
      }
    }

    private void search(long fromOffset) {
      if (exchange.client().isClosed()) {
        endSearch(Errors.NOT_LEADER_OR_FOLLOWER);
        return;
      }
      mirror.readByTimeInTurn(
          partition,
          fromOffset,
          timestamp == MAX_TIMESTAMP ? Long.MAX_VALUE : timestamp,
          reading -> {
            if (reading.status() != Status.OK) {
              endSearch(Errors.NOT_LEADER_OR_FOLLOWER);
            } else if (reading.batches().isEmpty()) {
              endSearch(Errors.NONE);
            } else {
              take(reading.batches().getFirst(), Math.max(fromOffset, reading.startOffset()));
            }
          });
    }

    private void take(Batch batch, long fromOffset) {
      try {
        scan(batch, fromOffset);
      } catch (RuntimeException unreadable) {
        endSearch(Errors.CORRUPT_MESSAGE);
        return;
      }
      // In a batch that straddles the start offset, the record that led here may have been deleted.
      boolean misled =
          timestamp == MAX_TIMESTAMP
              ? best == null || best.timestamp() < batch.getMaxTimestamp()
              : best == null && timestamp != Long.MAX_VALUE;
      if (misled) {
        search(batch.getBaseOffset() + batch.getCount());
      } else {
        endSearch(Errors.NONE);
      }
    }

    private void scan(Batch batch, long fromOffset) {
      var stored = OutgoingRecords.copyOf(batch).firstBatch();
      try (var record = new StoredRecords(stored)) {
        while ((best == null || timestamp == MAX_TIMESTAMP) && record.next()) {
          boolean better =
              best == null ? record.timestamp() >= timestamp : record.timestamp() > best.timestamp;
          if (better && record.offset() >= fromOffset) {
            best = new Found(record.offset(), record.timestamp(), batch.getLeaderEpoch());
          }
        }
      }
    }

    private void endSearch(Errors error) {
      searches.ended();
      if (error != Errors.NONE) {
        fail(error);
      } else if (best == null || best.offset() >= hiddenFrom) {
        succeed(-1);
      } else {
        answer.setTimestamp(best.timestamp());
        answer.setLeaderEpoch(exchange.version() >= 4 ? best.leaderEpoch() : -1);
        succeed(best.offset());
      }
    }

    private void succeed(long offset) {
      answer.setOffset(offset);
      gather.partDone();
    }

    private void fail(Errors error) {
      answer.setErrorCode(error.code());
      gather.partDone();
    }
  }
}
