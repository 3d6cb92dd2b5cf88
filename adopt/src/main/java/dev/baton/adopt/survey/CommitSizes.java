package dev.baton.adopt.survey;

import dev.baton.adopt.link.KafkaLink;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/** One estimate of the heap that Kafka's committed offsets would take on Baton. */
final class CommitSizes {
  /** Besides its names and metadata, both while it is imported and in a partition's state. */
  private static final int COMMIT_BYTES = 270;

  /** A broker's groups together may have more offsets than one answer may hold. */
  static final int GROUPS_IN_A_REQUEST = 50;

  /** The plan must be answered before an operator's request times out. */
  private static final long PATIENCE_MS = 5_000;

  private final KafkaLink link;
  private final int groupsInARequest;
  private final long deadlineMs = Time.SYSTEM.hiResClockMs() + PATIENCE_MS;
  private final Map<String, Long> byGroup = new ConcurrentHashMap<>();
  private final Map<TopicPartition, Long> byPartition = new ConcurrentHashMap<>();
  private final AtomicInteger unmeasured = new AtomicInteger();

  private CommitSizes(KafkaLink link, int groupsInARequest) {
    this.groupsInARequest = groupsInARequest;
    this.link = link;
  }

  /** {@code groups} are those that each broker coordinates. The result never fails. */
  static CompletableFuture<CommitSizes> measure(
      KafkaLink link,
      List<Node> brokers,
      int groupsInARequest,
      Function<Node, List<String>> groups) {
    var sizes = new CommitSizes(link, groupsInARequest);
    brokers.forEach(it -> sizes.unmeasured.addAndGet(groups.apply(it).size()));
    return CompletableFuture.allOf(
            brokers.stream()
                .map(it -> sizes.ask(it, groups.apply(it), 0))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> sizes);
  }

  Map<TopicPartition, Long> byPartition() {
    return byPartition;
  }

  /** The groups for which the time ran out, or whose coordinator did not answer. */
  int unmeasured() {
    return unmeasured.get();
  }

  /** By the index of a partition of {@code __consumer_offsets}, which has so many. */
  SortedMap<Integer, Long> byOffsetsPartition(int partitions) {
    var sums = new TreeMap<Integer, Long>();
    byGroup.forEach(
        (group, bytes) -> sums.merge(Utils.abs(group.hashCode()) % partitions, bytes, Long::sum));
    return sums;
  }

  private CompletableFuture<Void> ask(Node broker, List<String> groups, int first) {
    if (first >= groups.size() || Time.SYSTEM.hiResClockMs() > deadlineMs) {
      return CompletableFuture.allOf();
    }
    var request = new OffsetFetchRequestData();
    List<String> asked = groups.subList(first, Math.min(first + groupsInARequest, groups.size()));
    for (String id : asked) {
      request
          .groups()
          .add(new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId(id).setTopics(null));
    }
    return link.send(broker, OffsetFetchRequest.Builder.forTopicNames(request, false))
        .thenCompose(
            response -> {
              asked.stream()
                  .map(((OffsetFetchResponse) response)::group)
                  .filter(it -> it.errorCode() == Errors.NONE.code())
                  .forEach(this::add);
              return ask(broker, groups, first + groupsInARequest);
            });
  }

  private void add(OffsetFetchResponseData.OffsetFetchResponseGroup group) {
    unmeasured.decrementAndGet();
    for (var topic : group.topics()) {
      for (var commit : topic.partitions()) {
        long bytes =
            (long) COMMIT_BYTES
                + Utils.utf8Length(group.groupId())
                + topic.name().length()
                + Utils.utf8Length(Objects.requireNonNullElse(commit.metadata(), ""));
        byGroup.merge(group.groupId(), bytes, Long::sum);
        byPartition.merge(
            new TopicPartition(topic.name(), commit.partitionIndex()), bytes, Long::sum);
      }
    }
  }
}
