package dev.baton.adopt.survey;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeLogDirsRequest;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.ListTransactionsRequest;

/** What a survey asks each of the brokers that it is given, in either way of adopting Kafka. */
record BrokerQuestions(KafkaLink toBrokers) {
  record Writer(String topic, KafkaWriter producer, boolean hasMarker) {}

  CompletableFuture<Answers<Map<Long, String>>> transactionalIds(List<Node> brokers) {
    return Answers.of(
        toBrokers,
        brokers,
        _ -> new ListTransactionsRequest.Builder(new ListTransactionsRequestData()),
        response -> {
          var answer = (ListTransactionsResponseData) response.data();
          Errors.forCode(answer.errorCode()).maybeThrow();
          var ids = new HashMap<Long, String>();
          answer.transactionStates().forEach(it -> ids.put(it.producerId(), it.transactionalId()));
          return ids;
        });
  }

  CompletableFuture<Answers<List<Writer>>> writers(List<Node> brokers, List<KafkaPartition> taken) {
    return Answers.of(
        toBrokers,
        brokers,
        broker -> {
          var request = new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
          taken.stream()
              .filter(it -> it.leader() == broker.id())
              .collect(groupingBy(KafkaPartition::topic, mapping(KafkaPartition::index, toList())))
              .forEach((topic, indexes) -> request.addTopic(topic).setPartitionIndexes(indexes));
          return request;
        },
        response -> {
          var writers = new ArrayList<Writer>();
          for (var topic : ((DescribeProducersResponseData) response.data()).topics()) {
            for (var partition : topic.partitions()) {
              Errors.forCode(partition.errorCode()).maybeThrow();
              partition
                  .activeProducers()
                  .forEach(
                      it ->
                          writers.add(
                              new Writer(
                                  topic.name(), new KafkaWriter(it), it.coordinatorEpoch() >= 0)));
            }
          }
          return writers;
        });
  }

  CompletableFuture<Answers<List<ListedGroup>>> groups(List<Node> brokers) {
    return Answers.of(
        toBrokers,
        brokers,
        _ -> new ListGroupsRequest.Builder(new ListGroupsRequestData()),
        response -> {
          var answer = (ListGroupsResponseData) response.data();
          Errors.forCode(answer.errorCode()).maybeThrow();
          return answer.groups();
        });
  }

  CompletableFuture<Answers<Map<TopicPartition, Long>>> sizes(List<Node> brokers) {
    return Answers.of(
        toBrokers,
        brokers,
        _ -> new DescribeLogDirsRequest.Builder(new DescribeLogDirsRequestData().setTopics(null)),
        response -> {
          var answer = (DescribeLogDirsResponseData) response.data();
          Errors.forCode(answer.errorCode()).maybeThrow();
          var sizes = new HashMap<TopicPartition, Long>();
          answer.results().stream()
              .flatMap(folder -> folder.topics().stream())
              .forEach(
                  topic ->
                      topic
                          .partitions()
                          .forEach(
                              it ->
                                  sizes.put(
                                      new TopicPartition(topic.name(), it.partitionIndex()),
                                      it.partitionSize())));
          return sizes;
        });
  }

  CompletableFuture<CommitSizes> commits(
      List<Node> brokers, Answers<List<ListedGroup>> listed, int groupsInARequest) {
    return CommitSizes.measure(
        toBrokers,
        brokers,
        groupsInARequest,
        broker ->
            listed.given().getOrDefault(broker.id(), List.of()).stream()
                .map(ListedGroup::groupId)
                .toList());
  }
}
