package dev.baton.bench.client;

import dev.baton.bench.check.Payloads;
import dev.baton.bench.check.Stamp;
import dev.baton.bench.check.Violations.Dispute;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.utils.Time;

/**
 * Asks the brokers again about a violation, and puts their answers into words. The stock clients
 * would hide those answers, as they ask only the leader and retry or reset on an error.
 */
public record Recheck(KafkaClient network) {
  public static final int TIMEOUT_MS = 3_000;

  private interface Question {
    String ask() throws IOException;
  }

  /** One line for each answer, or for a question that got none. */
  public List<String> ask(Dispute dispute, Collection<Node> brokers) {
    List<String> answers = new ArrayList<>();
    for (Node broker : brokers) {
      try {
        ask(dispute, broker, answers);
        break;
      } catch (IOException | KafkaException e) {
        answers.add("node " + broker.id() + " gave no metadata: " + e.getMessage());
      }
    }
    return answers;
  }

  private void ask(Dispute dispute, Node first, List<String> answers) throws IOException {
    TopicPartition name = dispute.partition();
    var metadata =
        send(
            first,
            new MetadataRequest.Builder(List.of(name.topic()), false),
            MetadataResponse.class);
    var topic = metadata.topicMetadata().iterator().next();
    answers.add("node %d lists the topic with %s".formatted(first.id(), topic.error()));
    for (var partition : topic.partitionMetadata()) {
      if (partition.topicPartition.equals(name)) {
        answers.add(
            "its leader is %d at epoch %d, of the replicas %s"
                .formatted(
                    partition.leaderId.orElse(-1),
                    partition.leaderEpoch.orElse(-1),
                    partition.replicaIds));
        partition.replicaIds.stream()
            .flatMap(id -> Optional.ofNullable(metadata.brokersById().get(id)).stream())
            .forEach(replica -> answers.add(askReplica(replica, topic.topicId(), dispute)));
      }
    }
    String group = dispute.group();
    if (group != null) {
      answers.add(group + ": " + answerTo(() -> commit(first, group, name)));
    }
  }

  private String askReplica(Node replica, Uuid topicId, Dispute dispute) {
    TopicPartition name = dispute.partition();
    Question all =
        () -> {
          List<String> parts = new ArrayList<>();
          parts.add("start " + listed(replica, name, ListOffsetsRequest.EARLIEST_TIMESTAMP));
          parts.add("end " + listed(replica, name, ListOffsetsRequest.LATEST_TIMESTAMP));
          for (long offset : dispute.offsets()) {
            parts.add(
                "a fetch from " + offset + " gives " + fetched(replica, topicId, name, offset));
          }
          return String.join("; ", parts);
        };
    return "node " + replica.id() + ": " + answerTo(all);
  }

  private String listed(Node replica, TopicPartition name, long timestamp) throws IOException {
    var question =
        ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(OffsetQuestion.about(name, timestamp).topics());
    var answer =
        send(replica, question, ListOffsetsResponse.class)
            .topics()
            .getFirst()
            .partitions()
            .getFirst();
    return unlessError(answer.errorCode(), Long.toString(answer.offset()));
  }

  private String fetched(Node replica, Uuid topicId, TopicPartition name, long offset)
      throws IOException {
    var wanted = new FetchRequest.PartitionData(topicId, offset, -1, 1, Optional.empty());
    var question =
        FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 0, Map.of(name, wanted));
    FetchResponse whole = send(replica, question, FetchResponse.class);
    if (whole.data().responses().isEmpty()) {
      return whole.error().name();
    }
    var answer = whole.data().responses().getFirst().partitions().getFirst();
    for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
      for (var record : batch) {
        if (record.offset() >= offset) {
          Stamp stamp = Payloads.read(record.key(), record.value(), record.headers());
          return "%s at %d (producer id %d, epoch %d, sequence %d, leader epoch %d)"
              .formatted(
                  stamp == null ? "a damaged record" : "message " + stamp.message(),
                  record.offset(),
                  batch.producerId(),
                  batch.producerEpoch(),
                  record.sequence(),
                  batch.partitionLeaderEpoch());
        }
      }
    }
    return unlessError(answer.errorCode(), "nothing");
  }

  private String commit(Node any, String group, TopicPartition name) throws IOException {
    var search = new FindCoordinatorRequestData().setCoordinatorKeys(List.of(group));
    var found =
        send(any, new FindCoordinatorRequest.Builder(search), FindCoordinatorResponse.class)
            .coordinators()
            .getFirst();
    if (found.errorCode() != Errors.NONE.code()) {
      return "no coordinator, but " + Errors.forCode(found.errorCode()).name();
    }
    var question =
        new OffsetFetchRequestData()
            .setGroups(
                List.of(
                    new OffsetFetchRequestData.OffsetFetchRequestGroup()
                        .setGroupId(group)
                        .setTopics(
                            List.of(
                                new OffsetFetchRequestData.OffsetFetchRequestTopics()
                                    .setName(name.topic())
                                    .setPartitionIndexes(List.of(name.partition()))))));
    var answer =
        send(
                new Node(found.nodeId(), found.host(), found.port()),
                OffsetFetchRequest.Builder.forTopicNames(question, false),
                OffsetFetchResponse.class)
            .group(group);
    String commits =
        answer.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .map(each -> unlessError(each.errorCode(), Long.toString(each.committedOffset())))
            .collect(Collectors.joining(", "));
    return "node %d gives the commit %s"
        .formatted(found.nodeId(), unlessError(answer.errorCode(), commits));
  }

  private static String unlessError(short code, String answer) {
    return code == Errors.NONE.code() ? answer : Errors.forCode(code).name();
  }

  private static String answerTo(Question question) {
    try {
      return question.ask();
    } catch (IOException | KafkaException e) {
      return "no answer: " + e.getMessage();
    }
  }

  private <R extends AbstractResponse> R send(
      Node node, AbstractRequest.Builder<?> question, Class<R> answer) throws IOException {
    Time time = Time.SYSTEM;
    if (!NetworkClientUtils.awaitReady(network, node, time, TIMEOUT_MS)) {
      throw new IOException("it cannot be reached");
    }
    var request = network.newClientRequest(node.idString(), question, time.milliseconds(), true);
    return answer.cast(NetworkClientUtils.sendAndReceive(network, request, time).responseBody());
  }
}
