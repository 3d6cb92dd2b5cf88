package dev.baton.adopt.envoy;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaPartition;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AlterPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The envoy's requests to Kafka's controller. Their effects are read from the metadata log, so an
 * answer serves only to tell the operator of a refusal.
 */
final class ControllerCalls {
  private static final Logger LOG = LoggerFactory.getLogger(Envoy.class);
  private static final int TIMEOUT_MS = 2_000;
  private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  /** A repeat, or a race that Kafka's controller has settled. */
  private static final Set<Errors> HARMLESS =
      EnumSet.of(
          Errors.NONE,
          Errors.ELECTION_NOT_NEEDED,
          Errors.NO_REASSIGNMENT_IN_PROGRESS,
          Errors.INVALID_UPDATE_VERSION,
          Errors.FENCED_LEADER_EPOCH,
          Errors.NEW_LEADER_ELECTED);

  private final KafkaCluster kafka;
  private final Runnable onAnswer;
  private final Map<String, Integer> unanswered = new ConcurrentHashMap<>();
  private final Map<String, Long> loggedAtNanos = new ConcurrentHashMap<>();

  /** {@code onAnswer} runs on another thread. */
  ControllerCalls(KafkaCluster kafka, Runnable onAnswer) {
    this.kafka = kafka;
    this.onAnswer = onAnswer;
  }

  boolean isIdle(String lane) {
    return !unanswered.containsKey(lane);
  }

  /** No replicas cancel a partition's reassignment. The request waits for {@code first}. */
  void reassign(
      String lane, CompletableFuture<?> first, Map<TopicPartition, List<Integer>> targets) {
    var topics = new TreeMap<String, AlterPartitionReassignmentsRequestData.ReassignableTopic>();
    targets.forEach(
        (partition, replicas) ->
            topics
                .computeIfAbsent(
                    partition.topic(),
                    name ->
                        new AlterPartitionReassignmentsRequestData.ReassignableTopic()
                            .setName(name))
                .partitions()
                .add(
                    new AlterPartitionReassignmentsRequestData.ReassignablePartition()
                        .setPartitionIndex(partition.partition())
                        .setReplicas(replicas.isEmpty() ? null : replicas)));
    var request =
        new AlterPartitionReassignmentsRequest.Builder(
            new AlterPartitionReassignmentsRequestData()
                .setTimeoutMs(TIMEOUT_MS)
                .setTopics(List.copyOf(topics.values())));
    sendAfter(lane, first, List.of(request));
  }

  /** They go in order, and none waits for the answer to another. */
  void sendAfter(
      String lane, CompletableFuture<?> first, List<AbstractRequest.Builder<?>> requests) {
    // The lane is busy from now on.
    var _ =
        watch(
            lane,
            requests.getFirst().apiKey(),
            first.thenApply(
                _ -> {
                  for (AbstractRequest.Builder<?> request : requests) {
                    var _ = send(lane, request);
                  }
                  return Set.of();
                }));
  }

  void elect(String lane, List<TopicPartition> partitions) {
    var _ =
        send(lane, new ElectLeadersRequest.Builder(ElectionType.PREFERRED, partitions, TIMEOUT_MS));
  }

  void setIsr(KafkaPartition seen, List<Integer> isr) {
    var _ = watch("", ApiKeys.ALTER_PARTITION, kafka.setIsr(seen, isr).thenApply(_ -> Set.of()));
  }

  /** The result completes with the answer or the failure alike. */
  CompletableFuture<Void> send(String lane, AbstractRequest.Builder<?> request) {
    return watch(lane, request.apiKey(), errorsOf(lane, request));
  }

  private CompletableFuture<Set<Errors>> errorsOf(String lane, AbstractRequest.Builder<?> request) {
    return kafka.toController(lane, request).thenApply(it -> it.errorCounts().keySet());
  }

  private CompletableFuture<Void> watch(
      String lane, ApiKeys api, CompletableFuture<Set<Errors>> answer) {
    unanswered.merge(lane, 1, Integer::sum);
    return answer
        .exceptionally(failure -> Set.of(errorOf(failure)))
        .thenAccept(
            errors -> {
              unanswered.computeIfPresent(lane, (_, count) -> count == 1 ? null : count - 1);
              errors.stream()
                  .filter(it -> !HARMLESS.contains(it))
                  .forEach(it -> log(api.name + " with " + it));
              onAnswer.run();
            });
  }

  private static Errors errorOf(Throwable failure) {
    return Errors.maybeUnwrapException(failure) instanceof DisconnectException
        ? Errors.NETWORK_EXCEPTION
        : Errors.forException(failure);
  }

  private void log(String failure) {
    long nowNanos = System.nanoTime();
    Long lastNanos = loggedAtNanos.get(failure);
    if (lastNanos == null || nowNanos - lastNanos > LOG_INTERVAL_NANOS) {
      loggedAtNanos.put(failure, nowNanos);
      LOG.warn("A request to Kafka's controller has failed: {}", failure);
    }
  }
}
