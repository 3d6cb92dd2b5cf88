package dev.baton.adopt.envoy;

import dev.baton.adopt.envoy.CatalogDifferences.Change;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.ServerConfigs;
import dev.baton.core.api.Catalog;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KafkaQuestion.Kind;
import dev.baton.core.proto.Topic;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.image.MetadataImage;

/** What this node's catalog lacks of Kafka's metadata, and how far it is known to have followed. */
final class CatalogLag {
  private static final long POLL_MS = 20;
  private static final long PATIENCE_MS = 2_000;

  private final Scheduler scheduler;
  private final Catalog catalog;
  private final PolledConfigs configs;
  private final Supplier<KafkaView> latest;
  private final IntSupplier nodesForNewTopics;
  private final boolean haveLogins;
  private final Predicate<Topic> mayDelete;
  private final Predicate<Topic> keepsRetention;

  /** The answers of {@link #keepsRetention} on which the last comparison rests. */
  private final Map<Topic, Boolean> keeping = new HashMap<>();

  /** The offset of the last view of which the catalog had all of that kind. */
  private final Map<Kind, Long> copiedTo = new EnumMap<>(Kind.class);

  private List<Object> compared = List.of();
  private List<Change> found = List.of();
  private List<Change> changes = List.of();
  private Optional<String> doubt = Optional.empty();

  CatalogLag(
      Scheduler scheduler,
      Catalog catalog,
      PolledConfigs configs,
      Supplier<KafkaView> latest,
      IntSupplier nodesForNewTopics,
      boolean haveLogins,
      Predicate<Topic> mayDelete,
      Predicate<Topic> keepsRetention) {
    this.keepsRetention = keepsRetention;
    this.mayDelete = mayDelete;
    this.scheduler = scheduler;
    this.catalog = catalog;
    this.configs = configs;
    this.latest = latest;
    this.nodesForNewTopics = nodesForNewTopics;
    this.haveLogins = haveLogins;
  }

  /** Gives true once the catalog has been seen to agree with this view or a later one. */
  void await(Kind kind, KafkaView view, Consumer<Boolean> done) {
    await(kind, view.offset(), scheduler.nowMs() + PATIENCE_MS, done);
  }

  private void await(Kind kind, long offset, long deadlineMs, Consumer<Boolean> done) {
    var _ = differences(latest.get());
    boolean isCopied = copiedTo.getOrDefault(kind, Long.MIN_VALUE) >= offset;
    if (isCopied || scheduler.nowMs() >= deadlineMs) {
      done.accept(isCopied);
    } else {
      scheduler.after(POLL_MS, () -> await(kind, offset, deadlineMs, done));
    }
  }

  boolean hasAllOf(KafkaView view) {
    return differences(view).isPresent() && !lacks(Kind.ALL_COPIED, view);
  }

  /** As of the last comparison. See {@link CatalogDifferences#doubt}. */
  Optional<String> doubt() {
    return doubt;
  }

  /** Nothing if the catalog may have more of Kafka's metadata than the view. */
  Optional<List<Change>> differences(KafkaView view) {
    if (!CatalogDifferences.mayAgree(view, catalog)) {
      return Optional.empty();
    }
    ServerConfigs given = configs.current(view);
    int nodes = nodesForNewTopics.getAsInt();
    List<Object> source =
        List.of(catalog.version(), catalog.featureLevel(), nodes, given, copiedPartsOf(view));
    if (!source.equals(compared)
        || keeping.entrySet().stream()
            .anyMatch(it -> keepsRetention.test(it.getKey()) != it.getValue())) {
      keeping.clear();
      var differences =
          new CatalogDifferences(
              view,
              given,
              catalog,
              nodes,
              haveLogins,
              it -> keeping.computeIfAbsent(it, keepsRetention::test));
      found = differences.next();
      doubt = differences.doubt();
    }
    compared = source;
    changes =
        found.stream()
            .filter(it -> !(it instanceof Change.Delete(Topic topic)) || mayDelete.test(topic))
            .toList();
    for (Kind kind : List.of(Kind.ALL_COPIED, Kind.CONFIGS_COPIED, Kind.REVOCATIONS_COPIED)) {
      if (lacks(kind, view)) {
        copiedTo.computeIfPresent(kind, (_, offset) -> Math.min(offset, view.offset() - 1));
      } else {
        copiedTo.put(kind, view.offset());
      }
    }
    return Optional.of(changes)
        .filter(it -> it.isEmpty() || CatalogDifferences.areKnown(view, catalog));
  }

  /** Kafka keeps the parts of its image that a record leaves alone, so most compare at once. */
  private static List<Object> copiedPartsOf(KafkaView view) {
    MetadataImage image = view.image();
    var partitions = new HashMap<Uuid, Integer>();
    image
        .topics()
        .topicsById()
        .forEach((id, topic) -> partitions.put(id, topic.partitions().size()));
    return List.of(
        image.configs(),
        image.acls(),
        image.scram(),
        image.clientQuotas(),
        view.matchesRanges(),
        view.polled().map(it -> List.of(it.gone(), it.unreadable())),
        partitions);
  }

  private boolean lacks(Kind kind, KafkaView view) {
    if (kind == Kind.REVOCATIONS_COPIED) {
      return changes.stream()
          .anyMatch(it -> it instanceof Change.Access access && access.revokes());
    }
    if (kind == Kind.CONFIGS_COPIED) {
      return doubt.isPresent()
          || changes.stream()
              .anyMatch(it -> it instanceof Change.Defaults || it instanceof Change.Configure);
    }
    return !changes.isEmpty() || !configs.current(view).isKnown();
  }
}
