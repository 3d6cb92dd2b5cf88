package dev.baton.adopt.envoy;

import static org.apache.kafka.common.internals.Topic.isInternal;

import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.Catalog;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/**
 * A retired Kafka's topics beside the catalog's. Its brokers give clients their first Metadata for
 * as long as they run, so it must follow the catalog now. A topic that is created on Baton gets a
 * <em>placeholder</em> there: a topic of that name, with no replica on a broker.
 */
public record RetiredTopics(KafkaView view, Catalog catalog) {
  /**
   * "BatonTop", in a config that means nothing without a log. It tells placeholders from others.
   */
  static final Map.Entry<String, String> MARK =
      Map.entry(TopicConfig.FLUSH_MS_CONFIG, Long.toString(0x4261746f6e546f70L));

  /**
   * The name of the placeholder with that id. Kafka chose the id, and its clients bring it along.
   */
  public static Optional<String> placeholder(KafkaView view, Uuid id) {
    return Optional.ofNullable(view.image().topics().getTopic(id))
        .map(TopicImage::name)
        .filter(name -> isMarked(view, name));
  }

  private static boolean isMarked(KafkaView view, String name) {
    return MARK.getValue().equals(view.configs(name).get(MARK.getKey()));
  }

  /** The catalog's topic for one of Kafka's. */
  @Nullable Topic counterpartOf(Uuid id, String name) {
    return isPlaceholder(name) ? catalog.topic(name) : TopicIds.find(catalog, id);
  }

  /** Never one that a client has made in Kafka since the retirement, whose records may be there. */
  List<TopicImage> toDelete() {
    return theirs()
        .filter(
            it ->
                (lacksCounterpart(it) && isExpected(it))
                    || ((isPlaceholder(it.name()) || lacksMark(it)) && isLarger(it)))
        .toList();
  }

  /** Those that Kafka lacks, or has with too few partitions or without the mark. */
  List<Topic> toExtend() {
    return catalog.topics().stream()
        .filter(
            ours -> {
              TopicImage named = view.image().topics().getTopic(ours.getName());
              return named == null
                  ? ours.getKafkaId().isEmpty()
                  : lacksMark(named)
                      || (!lacksCounterpart(named)
                          && named.partitions().size() < ours.getFirstLegsCount());
            })
        .toList();
  }

  /** Whether Kafka's brokers describe the catalog's topic of that name, if it has one, as it is. */
  public boolean describes(String name) {
    Topic ours = catalog.topic(name);
    TopicImage named = view.image().topics().getTopic(name);
    return ours == null
        || (named != null
            && !lacksCounterpart(named)
            && named.partitions().size() == ours.getFirstLegsCount());
  }

  /** Whether a client has created, grown or deleted a topic in Kafka since the retirement. */
  boolean wereChangedInKafka() {
    return theirs()
            .anyMatch(
                it ->
                    lacksCounterpart(it)
                        ? !isExpected(it) && !lacksMark(it)
                        : !isPlaceholder(it.name()) && isLarger(it))
        || catalog.topics().stream()
            .filter(it -> !it.getKafkaId().isEmpty())
            .anyMatch(it -> view.image().topics().getTopic(TopicIds.of(catalog, it)) == null);
  }

  /** Whether a client has had Kafka create one of Baton's new topics before the envoy could. */
  boolean lacksMark(TopicImage topic) {
    Topic ours = catalog.topic(topic.name());
    return ours != null
        && ours.getKafkaId().isEmpty()
        && !isExpected(topic)
        && view.isOnBatonAlone(topic);
  }

  private Stream<TopicImage> theirs() {
    return view.image().topics().topicsById().values().stream()
        .filter(it -> !isInternal(it.name()));
  }

  private boolean lacksCounterpart(TopicImage topic) {
    return counterpartOf(topic.id(), topic.name()) == null;
  }

  private boolean isLarger(TopicImage topic) {
    Topic ours = catalog.topic(topic.name());
    return ours != null && topic.partitions().size() > ours.getFirstLegsCount();
  }

  private boolean isExpected(TopicImage topic) {
    return isPlaceholder(topic.name())
        || catalog.adoptedKafka().containsLastDigests(LateChanges.keyOf(topic))
        || wasRetiredAtLevel9(topic);
  }

  /** That release had one digest for all topics. But a cut raises each partition's leader epoch. */
  private boolean wasRetiredAtLevel9(TopicImage topic) {
    return catalog.adoptedKafka().containsLastDigests("topics")
        && view.isOnBatonAlone(topic)
        && topic.partitions().values().stream().allMatch(it -> it.leaderEpoch > 0);
  }

  private boolean isPlaceholder(String name) {
    return catalog.adoptedKafka().getRetired() && isMarked(view, name);
  }
}
