package dev.baton.control.operator;

import dev.baton.control.placement.Survey;
import dev.baton.core.api.Adopter.KafkaSide.Findings;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.Routes;
import dev.baton.core.model.Sizes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.Topic;
import dev.baton.core.service.GroupBudget;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Whether what Kafka has would fit the nodes on which its partitions have their seats already. */
record KafkaFit(Map<Integer, NodeCount> counts, Findings found) {
  /** Of the partitions that a wave would take. */
  Stream<String> oversizedBatches(List<Survey.Item> taken) {
    return taken.stream()
        .flatMap(item -> oversizedBatch(item.topic(), BatchLimit.of(leastHeap(item))).stream());
  }

  static Optional<String> oversizedBatch(Topic topic, long limit) {
    long asked = largestBatch(topic);
    return Math.min(asked, BatchLimit.MAX_BYTES) <= limit
        ? Optional.empty()
        : Optional.of(
            "%s takes batches of %d bytes, and its nodes' heaps only %d; enlarge them, or lower max.message.bytes"
                .formatted(topic.getName(), asked, limit));
  }

  /** No heap helps these, and many clusters raise the config only so that it is out of the way. */
  static Stream<String> batchesOverMaximum(List<Survey.Item> taken) {
    return taken.stream()
        .map(Survey.Item::topic)
        .filter(topic -> largestBatch(topic) > BatchLimit.MAX_BYTES)
        .map(
            topic ->
                "%s takes batches of %d bytes, and Baton refuses those of over %d"
                    .formatted(topic.getName(), largestBatch(topic), BatchLimit.MAX_BYTES));
  }

  private static long largestBatch(Topic topic) {
    return Math.min(TopicSetting.MAX_MESSAGE_BYTES.of(topic), Adoptions.segmentBytes(topic));
  }

  /** Of all partitions, as groups come at the release, when no wave can go back. */
  Stream<String> oversizedCommits(List<Survey.Item> all) {
    ToLongFunction<Survey.Item> bytes = it -> found.commitBytes().getOrDefault(it.id(), 0L);
    Stream<String> ofNodes =
        byNode(all, bytes).entrySet().stream()
            .flatMap(
                it ->
                    ifOver("node " + it.getKey(), it.getValue(), commitLimit(heapOf(it.getKey()))));
    return Stream.concat(
        ofNodes,
        all.stream()
            .flatMap(
                it ->
                    ifOver(
                        it.name(),
                        bytes.applyAsLong(it),
                        GroupBudget.ofOnePartition(commitLimit(leastHeap(it))))));
  }

  /** What each node has yet to copy. A partition that has gone back to Kafka keeps its copy. */
  Map<Integer, Long> diskBytes(List<Survey.Item> taken) {
    return byNode(taken, this::bytesToCopy);
  }

  long bytesToCopy(Survey.Item item) {
    return item.route().getUpstream().getCaughtUp() ? 0 : found.bytes().getOrDefault(item.id(), 0L);
  }

  private static long commitLimit(long heapBytes) {
    return HeapShare.COMMITTED_OFFSETS.limitOn(heapBytes);
  }

  private static Stream<String> ifOver(String holder, long bytes, long limit) {
    return bytes <= limit
        ? Stream.empty()
        : Stream.of(
            "%s needs %s of heap for groups' offsets, and has room for %s; enlarge the heaps, or delete unused groups"
                .formatted(holder, Sizes.text(bytes), Sizes.text(limit)));
  }

  private static Map<Integer, Long> byNode(
      List<Survey.Item> items, ToLongFunction<Survey.Item> bytes) {
    var sums = new TreeMap<Integer, Long>();
    for (Survey.Item item : items) {
      Routes.nodes(item.route().getLeg())
          .forEach(node -> sums.merge(node, bytes.applyAsLong(item), Long::sum));
    }
    return sums;
  }

  private long leastHeap(Survey.Item item) {
    return Routes.nodes(item.route().getLeg()).stream().mapToLong(this::heapOf).min().orElseThrow();
  }

  /** The plan warns elsewhere of a node that has not answered. */
  private long heapOf(int node) {
    NodeCount count = counts.get(node);
    return count == null ? Long.MAX_VALUE : count.getHeap().getHeapBytes();
  }
}
