package dev.baton.kafka.produce;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerRanges;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Records.Predecessor;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.routing.Directory;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.shedding.ProducerTraffic;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.ClientProfile;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.RefusedBatches;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequiredAcksException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Produce. Every batch waits for its quorum, whatever its {@code acks}, on whichever node. */
public final class ProduceApi {
  private final Broker broker;
  private final Directory directory;
  private final Redirects redirects;
  private final ProducerTraffic traffic;
  private final FirstOffsets firstOffsets;

  public ProduceApi(
      Broker broker, Directory directory, Redirects redirects, ProducerTraffic traffic) {
    this.broker = broker;
    this.directory = directory;
    this.redirects = redirects;
    this.traffic = traffic;
    this.firstOffsets = new FirstOffsets(broker);
  }

  /** Checks and copies the batches on the client's loop, and gives the step that writes them. */
  public Runnable prepare(Exchange exchange, ProduceRequestData request) {
    var production = new Production(exchange, request.acks() != 0);
    var checker = new BatchChecker(exchange.version(), request.acks());
    for (var topic : request.topicData()) {
      var topicAnswer =
          new TopicProduceResponse().setName(topic.name()).setTopicId(topic.topicId());
      production.response.responses().add(topicAnswer);
      for (var partition : topic.partitionData()) {
        var answer = new PartitionProduceResponse().setIndex(partition.index()).setBaseOffset(-1);
        topicAnswer.partitionResponses().add(answer);
        try {
          checkOptions(request);
          BatchChecker.Checked batch = checker.check(partition.records());
          Request write = Requests.write(Entry.newBuilder().setRecords(batch.records()));
          production.writes.add(new Write(topicAnswer, answer, write, batch.sentBytes()));
        } catch (ApiException e) {
          production.fail(answer, Errors.forException(e), e.getMessage());
        }
      }
    }
    exchange.addBytes(checker.splitBytes());
    exchange.setExpandedBytes(checker.decompressedBytes());
    return production;
  }

  private static void checkOptions(ProduceRequestData request) {
    if (request.acks() < -1 || request.acks() > 1) {
      throw new InvalidRequiredAcksException("acks must be 0, 1 or -1, not " + request.acks());
    }
    if (request.transactionalId() != null) {
      throw new TransactionalIdAuthorizationException("Baton does not support transactions");
    }
  }

  /** Only facts get a code that makes a client give up, or change its epoch. */
  private static Errors errorOf(Status status) {
    return switch (status) {
      case OUT_OF_SEQUENCE -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
      case STALE_PRODUCER_EPOCH -> Errors.INVALID_PRODUCER_EPOCH;
      case PRODUCER_FORGOTTEN -> Errors.UNKNOWN_PRODUCER_ID;
      case REFUSED -> Errors.INVALID_RECORD;
      case OUTCOME_UNKNOWN -> Errors.REQUEST_TIMED_OUT;
      case TOO_FEW_COPIES -> Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND;
      case DISK_FULL -> Errors.KAFKA_STORAGE_ERROR;
      case OVERLOADED -> Errors.NOT_ENOUGH_REPLICAS;
      default -> Errors.NOT_LEADER_OR_FOLLOWER;
    };
  }

  private record Write(
      TopicProduceResponse topic, PartitionProduceResponse answer, Request request, int sentBytes) {
    Records records() {
      return request.getWrite().getRecords();
    }
  }

  /** One request, from its checked batches to its response. */
  private final class Production implements Api.TopicStep {
    final Exchange exchange;
    final boolean wantsAnswer;
    final ProduceResponseData response = new ProduceResponseData();
    final List<Write> writes = new ArrayList<>(2);
    final Gather gather = new Gather();
    boolean failed;

    Production(Exchange exchange, boolean wantsAnswer) {
      this.exchange = exchange;
      this.wantsAnswer = wantsAnswer;
    }

    @Override
    public void run() {
      for (Write write : writes) {
        if (Directory.partition(topicOf(write), write.answer.index()) == null
            && exchange.awaitCatalog()) {
          return;
        }
      }
      exchange.client().profile().served(broker.scheduler().nowMs());
      writes.forEach(this::start);
      gather.then(this::finish);
    }

    @Override
    public void refuseTopics(Api.TopicCheck check) {
      for (TopicProduceResponse topic : response.responses()) {
        Errors error = check.of(topic.name(), topic.topicId());
        if (error != Errors.NONE) {
          topic.partitionResponses().forEach(answer -> fail(answer, error, null));
        }
      }
      writes.removeIf(write -> write.answer.errorCode() != Errors.NONE.code());
    }

    private @Nullable Topic topicOf(Write write) {
      return directory.topic(write.topic.name(), write.topic.topicId());
    }

    private void start(Write write) {
      Topic topic = topicOf(write);
      PartitionId partition = Directory.partition(topic, write.answer.index());
      if (topic == null || partition == null) {
        boolean confirmed = exchange.isCatalogConfirmed();
        fail(write.answer, Directory.missing(confirmed, topic, write.topic.topicId()), null);
        return;
      }
      exchange
          .client()
          .profile()
          .produced(partition, exchange.version(), write.records().hasProducerId());
      int bytes = write.sentBytes;
      long maxBytes = TopicSetting.MAX_MESSAGE_BYTES.of(topic);
      if (bytes > maxBytes) {
        String cause = "The batch has " + bytes + " bytes, and max.message.bytes is " + maxBytes;
        fail(write.answer, Errors.MESSAGE_TOO_LARGE, cause);
        exchange.client().refusedBatches().onRefused(partition, write.records());
      } else if (!shed(write, partition)) {
        gather.partStarted();
        if (write.records().hasProducerId()) {
          call(write, partition, withPredecessor(write, topic, partition));
        } else {
          traffic.admit(exchange.client(), partition, () -> call(write, partition, write.request));
        }
      }
    }

    /** Only a producer of a deleted topic has a reason to begin past sequence 0. */
    private Request withPredecessor(Write write, Topic topic, PartitionId partition) {
      Records batch = write.records();
      Predecessor known = exchange.client().refusedBatches().onSent(partition, batch);
      boolean tell =
          known == Predecessor.NONE
              ? ProducerRanges.cover(
                  topic.getFormerProducersList(), batch.getProducerId(), batch.getProducerEpoch())
              : known == Predecessor.REFUSED;
      return tell
          ? Requests.write(Entry.newBuilder().setRecords(batch.toBuilder().setPredecessor(known)))
          : write.request;
    }

    private void call(Write write, PartitionId partition, Request request) {
      broker.call(partition, request, reply -> written(write, partition, reply));
    }

    /** Refuses the batch, if its producer is due to move and can be sent on in that way. */
    private boolean shed(Write write, PartitionId partition) {
      Redirect redirect = redirects.of(broker.route(partition));
      if (redirect == null
          || !traffic.refuses(exchange.client(), partition, write.records(), wantsAnswer)) {
        return false;
      }
      fail(write.answer, Errors.NOT_LEADER_OR_FOLLOWER, null);
      hint(write.answer, redirect);
      return true;
    }

    private void written(Write write, PartitionId partition, Reply reply) {
      boolean tooOld =
          Replies.isOk(reply)
              ? reply.getOffset() < 0
              : reply.getStatus() == Status.PRODUCER_FORGOTTEN;
      if (tooOld && write.records().getScheduledCount() == 0) {
        firstOffsets.find(
            exchange.client(),
            partition,
            write.records(),
            reply,
            better -> answer(write, partition, better));
      } else {
        answer(write, partition, reply);
      }
    }

    private void answer(Write write, PartitionId partition, Reply reply) {
      RefusedBatches refused = exchange.client().refusedBatches();
      if (Replies.isOk(reply)) {
        refused.onStored(partition, write.records());
        write.answer.setBaseOffset(reply.getOffset()).setLogStartOffset(reply.getStartOffset());
      } else {
        refused.onRefused(partition, write.records());
        Errors error = errorOf(reply.getStatus());
        fail(write.answer, error, reply.getReason().isEmpty() ? null : reply.getReason());
        Redirect redirect = redirects.of(broker.route(partition));
        if (error == Errors.NOT_LEADER_OR_FOLLOWER && redirect != null) {
          hint(write.answer, redirect);
        } else if (error == Errors.UNKNOWN_PRODUCER_ID) {
          // Java takes -1 to mean "try again", and would never start a new epoch.
          write.answer.setLogStartOffset(0);
        }
      }
      gather.partDone();
    }

    private void hint(PartitionProduceResponse answer, Redirect redirect) {
      redirects.sent(exchange.client(), redirect);
      if (exchange.version() < ClientProfile.FIRST_PRODUCE_WITH_HINTS) {
        return;
      }
      Endpoint leader = redirect.leader();
      answer.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(redirect.leaderEpoch());
      if (response.nodeEndpoints().find(leader.id()) == null) {
        response
            .nodeEndpoints()
            .add(
                new NodeEndpoint()
                    .setNodeId(leader.id())
                    .setHost(leader.host())
                    .setPort(leader.port())
                    .setRack(leader.rack()));
      }
    }

    void fail(PartitionProduceResponse answer, Errors error, @Nullable String cause) {
      answer.setErrorCode(error.code()).setErrorMessage(cause);
      failed = true;
    }

    /** As in Kafka, a closed connection is the only sign of failure that acks=0 can be given. */
    private void finish() {
      if (wantsAnswer) {
        exchange.answer(response.setThrottleTimeMs(traffic.throttleMs(exchange.client())));
        return;
      }
      if (failed) {
        exchange.client().closeAfterAnswers();
      }
      exchange.finish();
    }
  }
}
