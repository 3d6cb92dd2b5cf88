package dev.baton.groups.offsets;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.Exchange;
import dev.baton.groups.request.FencedCommits;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.jspecify.annotations.Nullable;

/** OffsetCommit and OffsetDelete. Kafka's classes validate them, and data partitions store them. */
public final class OffsetWriter {
  private static final short TOPIC_IDS_VERSION = 10;

  /** No client repeats a commit after this code, or rejoins. */
  public static final Errors REWIND_REFUSED = Errors.INVALID_COMMIT_OFFSET_SIZE;

  private final Broker broker;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final Ledger ledger;
  private final OffsetStore store;
  private final ReplayGuard guard;

  public OffsetWriter(
      Broker broker,
      ShardLog log,
      KafkaShard kafka,
      Ledger ledger,
      OffsetStore store,
      ReplayGuard guard) {
    this.broker = broker;
    this.log = log;
    this.kafka = kafka;
    this.ledger = ledger;
    this.store = store;
    this.guard = guard;
  }

  public void commit(Exchange exchange, OffsetCommitRequestData request) {
    for (var asked : request.topics()) {
      Topic topic = find(exchange, asked);
      for (var partition : asked.partitions()) {
        if (topic == null || !TopicIds.has(topic, partition.partitionIndex())) {
          log.stepWithCurrentCatalog(exchange, () -> commitKnown(exchange, request));
          return;
        }
      }
    }
    commitKnown(exchange, request);
  }

  private void commitKnown(Exchange exchange, OffsetCommitRequestData request) {
    var found = new ArrayList<@Nullable Topic>();
    boolean anyExists = false;
    for (var asked : request.topics()) {
      Topic topic = find(exchange, asked);
      found.add(topic);
      if (topic != null) {
        asked.setName(topic.getName()).setTopicId(TopicIds.of(broker.catalog(), topic));
        anyExists |=
            asked.partitions().stream().anyMatch(p -> TopicIds.has(topic, p.partitionIndex()));
      }
    }
    // The response has the request's shape, so the two are walked side by side.
    OffsetCommitResponseData response;
    boolean refused = false;
    try {
      // Validation creates a group that is missing, which a commit to no partition must not do.
      response =
          anyExists
              ? kafka.read(groups -> groups.commitOffset(exchange.context(), request)).response()
              : OffsetCommitRequest.getErrorResponse(request, Errors.NONE);
    } catch (ApiException refusal) {
      response = OffsetCommitRequest.getErrorResponse(request, Errors.forException(refusal));
      refused = true;
    }
    var batch = new Batch(exchange, request.groupId());
    var sender = ReplayGuard.Sender.of(request, exchange.origin());
    for (int t = 0; t < found.size(); t++) {
      Topic topic = found.get(t);
      var offsets = request.topics().get(t).partitions();
      for (int p = 0; p < offsets.size(); p++) {
        var offset = offsets.get(p);
        var result = response.topics().get(t).partitions().get(p);
        if (topic == null && exchange.version() >= TOPIC_IDS_VERSION) {
          result.setErrorCode(Errors.UNKNOWN_TOPIC_ID.code());
        } else if (topic == null || !TopicIds.has(topic, offset.partitionIndex())) {
          result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        } else if (result.errorCode() == Errors.NONE.code()) {
          batch.commit(topic, offset, sender, result::setErrorCode);
        }
      }
    }
    if (refused) {
      log.answerProven(exchange, response);
    } else {
      batch.send(response);
    }
  }

  public void delete(Exchange exchange, OffsetDeleteRequestData request) {
    if (request.groupId().isEmpty()) {
      throw Errors.INVALID_GROUP_ID.exception();
    }
    log.stepWithCurrentCatalog(exchange, () -> deleteKnown(exchange, request));
  }

  private void deleteKnown(Exchange exchange, OffsetDeleteRequestData request) {
    var response =
        kafka.read(groups -> groups.deleteOffsets(exchange.context(), request)).response();
    List<Integer> committedTopics = ledger.of(request.groupId()).getTopicsList();
    var batch = new Batch(exchange, request.groupId());
    batch.isDeletion = true;
    for (var asked : response.topics()) {
      Topic topic = broker.catalog().topic(asked.name());
      for (var result : asked.partitions()) {
        if (topic == null || !TopicIds.has(topic, result.partitionIndex())) {
          result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        } else if (result.errorCode() == Errors.NONE.code()
            && committedTopics.contains(topic.getNumber())) {
          var partition = new PartitionId(topic.getNumber(), result.partitionIndex());
          batch.add(partition, Commit.newBuilder(), result::setErrorCode);
        }
      }
    }
    batch.send(response);
  }

  private @Nullable Topic find(Exchange exchange, OffsetCommitRequestTopic asked) {
    return exchange.version() >= TOPIC_IDS_VERSION
        ? TopicIds.find(broker.catalog(), asked.topicId())
        : broker.catalog().topic(asked.name());
  }

  /** One request's writes, and what their outcomes mean for its answer. */
  private final class Batch {
    private final Exchange exchange;
    private final String group;
    private final List<OffsetStore.Write> writes = new ArrayList<>();
    private final Set<Integer> topics = new LinkedHashSet<>();
    private boolean superseded;
    private boolean fenced;
    private boolean isDeletion;

    Batch(Exchange exchange, String group) {
      this.exchange = exchange;
      this.group = group;
    }

    void commit(
        Topic topic,
        OffsetCommitRequestPartition offset,
        ReplayGuard.Sender sender,
        Consumer<Short> error) {
      var partition = new PartitionId(topic.getNumber(), offset.partitionIndex());
      var verdict = guard.admit(group, partition, sender);
      if (verdict == ReplayGuard.Verdict.ABANDONED_CONNECTION) {
        error.accept(Errors.NOT_COORDINATOR.code());
        return;
      }
      var commit =
          Commit.newBuilder()
              .setOffset(offset.committedOffset())
              .setLeaderEpoch(offset.committedLeaderEpoch())
              .setMetadata(Objects.requireNonNullElse(offset.committedMetadata(), ""))
              .setCommitter(sender.committer())
              .setForbidRewind(verdict == ReplayGuard.Verdict.STORE_UNLESS_LOWER);
      add(partition, commit, error);
    }

    void add(PartitionId partition, Commit.Builder commit, Consumer<Short> error) {
      topics.add(partition.topic());
      writes.add(
          new OffsetStore.Write(
              partition,
              commit.setGroup(group),
              status -> {
                switch (status) {
                  case OK -> {}
                  case FENCED -> {
                    fenced = true;
                    error.accept(FencedCommits.MARK.code());
                  }
                  case SUPERSEDED -> superseded = true;
                  case REWIND -> error.accept(REWIND_REFUSED.code());
                  default -> {
                    guard.failed(group, partition);
                    error.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
                  }
                }
              }));
    }

    void send(ApiMessage response) {
      long creation = ledger.enter(group, topics);
      writes.forEach(write -> write.commit().setGroupCreation(creation));
      store.write(exchange, group, writes, () -> answer(response));
    }

    private void answer(ApiMessage response) {
      if (superseded) {
        answerSuperseded(response);
      } else if (!isDeletion) {
        exchange.answer(response);
      } else if (fenced) {
        exchange.handBack();
      } else {
        log.answerProven(exchange, response);
      }
    }

    /**
     * If this term still runs, the commit that won was validated after this one, which counts as
     * stored and then replaced. Otherwise the winner may be the older of the two, so success would
     * be a lie; or the newer, so a repeat with a new token would rewind. The client must decide.
     */
    private void answerSuperseded(ApiMessage response) {
      log.prove(
          current -> {
            if (current && !fenced) {
              exchange.answer(response);
            } else {
              exchange.answer(exchange.failure(Errors.NOT_COORDINATOR.exception()));
            }
          });
    }
  }
}
