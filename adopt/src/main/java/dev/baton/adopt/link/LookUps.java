package dev.baton.adopt.link;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.BrokerNotAvailableException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;

/**
 * Asks Kafka's brokers what any of them can answer. A client's acknowledgements wait behind its
 * Metadata request, so that must not wait for a dead broker, which Kafka lists for 9 s more, or for
 * ever if its controllers are down too. Any thread may call it.
 */
final class LookUps {
  /** After this, another broker is asked as well. */
  private static final long PATIENCE_MS = 400;

  private final BiFunction<Node, AbstractRequest.Builder<?>, CompletableFuture<AbstractResponse>>
      link;

  /** Those that failed to answer their last request. */
  private final Set<Integer> silent = ConcurrentHashMap.newKeySet();

  private final Set<Integer> probed = ConcurrentHashMap.newKeySet();

  LookUps(BiFunction<Node, AbstractRequest.Builder<?>, CompletableFuture<AbstractResponse>> link) {
    this.link = link;
  }

  boolean anyAnswers(List<Node> brokers) {
    return !answering(brokers).isEmpty();
  }

  /** It also probes them all, for a later call. */
  List<Integer> silentAmong(List<Node> brokers) {
    brokers.forEach(this::probe);
    return brokers.stream().map(Node::id).filter(silent::contains).sorted().toList();
  }

  /** One that has answered since the call. */
  CompletableFuture<Node> findRunning(List<Node> brokers) {
    return askInTurn(brokers, it -> ping(it).thenApply(_ -> it));
  }

  /** Gives the first answer, and fails only if all the brokers are silent. */
  CompletableFuture<AbstractResponse> ask(List<Node> brokers, AbstractRequest.Builder<?> request) {
    return askInTurn(brokers, it -> send(it, request));
  }

  /** Whoever passes over a silent broker probes it, so that a later call finds it back. */
  private List<Node> answering(List<Node> brokers) {
    brokers.stream().filter(it -> silent.contains(it.id())).forEach(this::probe);
    return brokers.stream().filter(it -> !silent.contains(it.id())).toList();
  }

  private void probe(Node broker) {
    if (probed.add(broker.id())) {
      var _ = ping(broker).whenComplete((_, _) -> probed.remove(broker.id()));
    }
  }

  private CompletableFuture<AbstractResponse> ping(Node broker) {
    return send(broker, new MetadataRequest.Builder(List.of(), false));
  }

  private <T> CompletableFuture<T> askInTurn(
      List<Node> brokers, Function<Node, CompletableFuture<T>> question) {
    List<Node> left = answering(brokers);
    if (left.isEmpty()) {
      return noBroker();
    }
    Node chosen = anyOf(left);
    List<Node> others = left.stream().filter(it -> !it.equals(chosen)).toList();
    return Hedge.after(PATIENCE_MS, question.apply(chosen), () -> askInTurn(others, question));
  }

  private static Node anyOf(List<Node> brokers) {
    return brokers.get(ThreadLocalRandom.current().nextInt(brokers.size()));
  }

  private static <T> CompletableFuture<T> noBroker() {
    return CompletableFuture.failedFuture(
        new BrokerNotAvailableException("no broker of Kafka is known to be up"));
  }

  private CompletableFuture<AbstractResponse> send(
      Node broker, AbstractRequest.Builder<?> request) {
    return link.apply(broker, request)
        .whenComplete(
            (_, failure) -> {
              // Any other failure is that of the request, such as a version that Kafka lacks.
              if (failure instanceof DisconnectException
                  || failure instanceof AuthenticationException) {
                silent.add(broker.id());
              } else if (failure == null) {
                silent.remove(broker.id());
              }
            });
  }
}
