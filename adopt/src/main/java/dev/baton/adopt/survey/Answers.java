package dev.baton.adopt.survey;

import dev.baton.adopt.link.KafkaLink;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/** What some of Kafka's nodes said to one question, by their ids, and why the others did not. */
record Answers<T>(SortedMap<Integer, T> given, SortedMap<Integer, String> missing) {
  /** {@code read} throws if the answer is an error. The result never fails. */
  static <T> CompletableFuture<Answers<T>> of(
      KafkaLink link,
      Collection<Node> nodes,
      Function<Node, AbstractRequest.Builder<?>> question,
      Function<AbstractResponse, T> read) {
    var answers = new Answers<T>(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
    var asked = new ArrayList<CompletableFuture<?>>();
    for (Node node : nodes) {
      asked.add(
          link.send(node, question.apply(node))
              .thenApply(read)
              .whenComplete(
                  (answer, failure) -> {
                    if (failure == null) {
                      answers.given.put(node.id(), answer);
                    } else {
                      answers.missing.put(node.id(), why(failure) + "; " + remedy(failure));
                    }
                  }));
    }
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> answers);
  }

  static String why(Throwable failure) {
    return String.valueOf(Errors.maybeUnwrapException(failure).getMessage());
  }

  private static String remedy(Throwable failure) {
    return Errors.maybeUnwrapException(failure) instanceof UnsupportedVersionException
        ? "upgrade it"
        : "Baton must reach every broker that is up, as a super user";
  }

  Optional<String> firstMissing() {
    return missing.entrySet().stream()
        .findFirst()
        .map(it -> "Kafka's node %d gave no answer: %s".formatted(it.getKey(), it.getValue()));
  }
}
