package dev.baton.adopt.link;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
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
  private static final int MAX_VOTING_BROKERS = 5;

  /** The brokers that have answered, and the topics that they all have. */
  private record Votes(Set<Integer> brokers, Set<Uuid> agreed) {}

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

  /**
   * Those that exist. While the controller is silent, most of the brokers must agree instead.
   *
   * <p>Only a controller takes dead brokers off the list, so without one, most may never answer. If
   * {@code lostByAll} says that no node reaches it, a topic's replicas can vouch for it alone.
   */
  public CompletableFuture<Set<Uuid>> find(Set<Uuid> topics, boolean lostByAll) {
    return Hedge.after(
        PATIENCE_MS,
        freshView.get().thenApply(fresh -> named(topics, fresh).keySet()),
        () -> askBrokers(topics, view.get(), lostByAll));
  }

  private static Map<Uuid, String> named(Set<Uuid> topics, KafkaView view) {
    return topics.stream()
        .flatMap(id -> Stream.ofNullable(view.image().topics().getTopic(id)))
        .collect(Collectors.toMap(TopicImage::id, TopicImage::name));
  }

  private CompletableFuture<Set<Uuid>> askBrokers(
      Set<Uuid> topics, KafkaView last, boolean lostByAll) {
    Map<Uuid, String> names = named(topics, last);
    List<Node> all = last.liveBrokers().stream().sorted(Comparator.comparingInt(Node::id)).toList();
    // Always the same, or repeats would in the end find enough that are out of date.
    List<Node> voters = all.stream().limit(MAX_VOTING_BROKERS).toList();
    int most = voters.size() / 2 + 1;
    CompletableFuture<Set<Uuid>> byMost =
        poll(names, voters, most)
            .thenCompose(
                votes ->
                    votes.brokers().size() >= most
                        ? CompletableFuture.completedFuture(votes.agreed())
                        : tooFew());
    return lostByAll
        ? Hedge.after(
            PATIENCE_MS,
            byMost,
            () -> poll(names, all, all.size()).thenCompose(votes -> byReplicas(votes, last)))
        : byMost;
  }

  /** Ends at {@code enough} answers, or once the rest have failed. */
  private CompletableFuture<Votes> poll(Map<Uuid, String> names, List<Node> brokers, int enough) {
    var request = new MetadataRequest.Builder(List.copyOf(names.values()), false);
    Set<Uuid> agreed = new ConcurrentHashMap<>(names).keySet();
    Set<Integer> heard = ConcurrentHashMap.newKeySet();
    var votes = new CompletableFuture<Votes>();
    Runnable end = () -> votes.complete(new Votes(Set.copyOf(heard), Set.copyOf(agreed)));
    BiConsumer<Node, AbstractResponse> take =
        (broker, response) -> {
          agreed.retainAll(
              ((MetadataResponseData) response.data())
                  .topics().stream().map(it -> it.topicId()).collect(Collectors.toSet()));
          heard.add(broker.id());
          if (heard.size() >= enough) {
            end.run();
          }
        };
    var _ =
        CompletableFuture.allOf(
                brokers.stream()
                    .map(
                        it -> link.apply(it, request).thenAccept(answer -> take.accept(it, answer)))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> end.run());
    return votes;
  }

  /** A failed check is repeated and holds up the next, so it fails only if no topic could pass. */
  private static CompletableFuture<Set<Uuid>> byReplicas(Votes votes, KafkaView view) {
    Map<Uuid, TopicImage> topics = view.image().topics().topicsById();
    if (topics.values().stream().noneMatch(it -> areAllReplicas(votes.brokers(), it, view))) {
      return tooFew();
    }
    return CompletableFuture.completedFuture(
        votes.agreed().stream()
            .filter(it -> areAllReplicas(votes.brokers(), view.image().topics().getTopic(it), view))
            .collect(Collectors.toSet()));
  }

  /** Those that hold all of Kafka's copies would take the topic's writes on their own word too. */
  private static boolean areAllReplicas(Set<Integer> brokers, TopicImage topic, KafkaView view) {
    List<Integer> replicas =
        topic.partitions().values().stream()
            .flatMap(it -> IntStream.of(it.replicas).boxed())
            .filter(it -> !view.isBaton(it))
            .toList();
    return !replicas.isEmpty() && brokers.containsAll(replicas);
  }

  private static CompletableFuture<Set<Uuid>> tooFew() {
    return CompletableFuture.failedFuture(new KafkaException("too few of Kafka's brokers answer"));
  }
}
