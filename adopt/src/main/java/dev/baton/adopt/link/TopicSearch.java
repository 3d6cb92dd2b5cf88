package dev.baton.adopt.link;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.image.TopicImage;

/** Finds out which topics Kafka still has, by what it says after the question. */
public final class TopicSearch {
  /** Acknowledgements wait for the answer, and an election among controllers takes seconds. */
  private static final long PATIENCE_MS = 100;

  private static final int TIMEOUT_MS = 2_000;
  private static final int MAX_BROKERS_ASKED = 5;

  private final Supplier<KafkaView> view;
  private final Supplier<CompletableFuture<KafkaView>> freshView;
  private final BiFunction<Node, AbstractRequest.Builder<?>, CompletableFuture<AbstractResponse>>
      link;

  public TopicSearch(KafkaCluster kafka) {
    this(kafka::view, kafka::freshView, kafka.newLink("topics", TIMEOUT_MS)::send);
  }

  TopicSearch(
      Supplier<KafkaView> view,
      Supplier<CompletableFuture<KafkaView>> freshView,
      BiFunction<Node, AbstractRequest.Builder<?>, CompletableFuture<AbstractResponse>> link) {
    this.view = view;
    this.freshView = freshView;
    this.link = link;
  }

  /** Those that exist. While the controller is silent, most of the brokers must agree instead. */
  public CompletableFuture<Set<Uuid>> find(Set<Uuid> topics) {
    CompletableFuture<Set<Uuid>> byController =
        freshView.get().thenApply(fresh -> named(topics, fresh).keySet());
    CompletableFuture<Set<Uuid>> answer =
        byController
            .copy()
            .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
            .exceptionallyCompose(_ -> askBrokers(topics, view.get()))
            .exceptionallyCompose(_ -> byController);
    var _ = byController.thenAccept(answer::complete);
    return answer;
  }

  private static Map<Uuid, String> named(Set<Uuid> topics, KafkaView view) {
    return topics.stream()
        .flatMap(id -> Stream.ofNullable(view.image().topics().getTopic(id)))
        .collect(Collectors.toMap(TopicImage::id, TopicImage::name));
  }

  /** It always asks the same, or its repeats would in the end find enough that are out of date. */
  private CompletableFuture<Set<Uuid>> askBrokers(Set<Uuid> topics, KafkaView last) {
    Map<Uuid, String> names = named(topics, last);
    List<Node> brokers =
        last.liveBrokers().stream()
            .sorted(Comparator.comparingInt(Node::id))
            .limit(MAX_BROKERS_ASKED)
            .toList();
    var request = new MetadataRequest.Builder(List.copyOf(names.values()), false);
    Set<Uuid> agreed = new ConcurrentHashMap<>(names).keySet();
    var needed = new AtomicInteger(brokers.size() / 2 + 1);
    var answer = new CompletableFuture<Set<Uuid>>();
    Consumer<AbstractResponse> take =
        response -> {
          agreed.retainAll(
              ((MetadataResponseData) response.data())
                  .topics().stream().map(it -> it.topicId()).collect(Collectors.toSet()));
          if (needed.decrementAndGet() == 0) {
            answer.complete(Set.copyOf(agreed));
          }
        };
    Set<Integer> heard = ConcurrentHashMap.newKeySet();
    var _ =
        CompletableFuture.allOf(
                brokers.stream()
                    .map(
                        it ->
                            link.apply(it, request)
                                .thenAccept(take)
                                .thenRun(() -> heard.add(it.id())))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) -> {
                  if (!answer.isDone()
                      && !heard.isEmpty()
                      && agreed.stream().allMatch(it -> areAllReplicas(heard, it, last))) {
                    answer.complete(Set.copyOf(agreed));
                  } else {
                    answer.completeExceptionally(
                        new KafkaException("too few of Kafka's brokers answer"));
                  }
                });
    return answer;
  }

  /** Those that hold all of Kafka's copies would take the topic's writes on their own word too. */
  private static boolean areAllReplicas(Set<Integer> brokers, Uuid topic, KafkaView view) {
    List<Integer> replicas =
        view.image().topics().getTopic(topic).partitions().values().stream()
            .flatMap(it -> IntStream.of(it.replicas).boxed())
            .filter(it -> !view.isBaton(it))
            .toList();
    return !replicas.isEmpty() && brokers.containsAll(replicas);
  }
}
