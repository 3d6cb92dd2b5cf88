package dev.baton.adopt.envoy;

import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.RealmView;
import dev.baton.core.proto.Topic;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.image.TopicImage;

/** Makes the changes in a retired Kafka that {@link RetiredTopics} finds, some at a time. */
final class TopicAnnouncer {
  private static final String LANE = "topics";
  private static final long PAUSE_MS = 250;
  private static final long REPORTED_AFTER_MS = 5_000;

  private final RealmView realm;
  private final ControllerCalls calls;
  private long dueMs;
  private long agreedAtMs;
  private String outdated = "";

  TopicAnnouncer(RealmView realm, ControllerCalls calls) {
    this.realm = realm;
    this.calls = calls;
    dueMs = realm.scheduler().nowMs();
  }

  /** Why clients that start at Kafka are misled, or nothing. */
  String obstacle() {
    return outdated.isEmpty() || realm.scheduler().nowMs() - agreedAtMs < REPORTED_AFTER_MS
        ? ""
        : "its brokers still describe topic " + outdated + " as it was";
  }

  void advance(KafkaView view, Function<List<Integer>, CompletableFuture<?>> liftCordons) {
    long nowMs = realm.scheduler().nowMs();
    if (nowMs < dueMs || !calls.isIdle(LANE)) {
      return;
    }
    dueMs = nowMs + PAUSE_MS;
    var topics = new RetiredTopics(view, realm.catalog());
    List<TopicImage> deleted = topics.toDelete();
    List<Topic> extended = topics.toExtend();
    agreedAtMs = outdated.isEmpty() ? nowMs : agreedAtMs;
    outdated =
        Stream.concat(deleted.stream().map(TopicImage::name), extended.stream().map(Topic::getName))
            .findFirst()
            .orElse("");
    if (!outdated.isEmpty()) {
      List<Integer> nodes = List.copyOf(Brokers.of(view).baton());
      // A cordon also keeps clients from having Kafka create a deleted topic again.
      boolean adds =
          !extended.isEmpty()
              || deleted.stream().anyMatch(it -> realm.catalog().topic(it.name()) != null);
      CompletableFuture<?> lifted = liftCordons.apply(adds ? nodes : List.of());
      calls.sendAfter(
          LANE, lifted, new TopicRequests(topics, realm::route, nodes).of(deleted, extended));
    }
  }
}
