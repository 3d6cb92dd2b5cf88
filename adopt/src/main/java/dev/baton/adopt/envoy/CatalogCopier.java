package dev.baton.adopt.envoy;

import dev.baton.adopt.envoy.CatalogDifferences.Change;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the changes that {@link CatalogDifferences} finds, some at a time. */
final class CatalogCopier {
  private static final Logger LOG = LoggerFactory.getLogger(Envoy.class);
  private static final int MAX_IN_FLIGHT = 100;
  private static final long RETRY_PAUSE_MS = 1_000;

  private final Broker broker;
  private final Adopter adopter;
  private final CatalogLag lag;
  private final Supplier<KafkaView> latest;
  private KafkaView lastCopied;
  private boolean hasCopied;
  private boolean isUpToDate;
  private int inFlight;
  private long nextTryMs;
  private String lastRefusal = "";

  CatalogCopier(Broker broker, Adopter adopter, CatalogLag lag, Supplier<KafkaView> latest) {
    this.lag = lag;
    this.latest = latest;
    lastCopied = latest.get();
    this.broker = broker;
    this.adopter = adopter;
    nextTryMs = broker.scheduler().nowMs();
  }

  /** Why the catalog does not follow some of Kafka's metadata, or nothing. */
  String refusal() {
    return isUpToDate ? lag.doubt().orElse("") : lastRefusal;
  }

  /** Whether the catalog has had all of some view since this node became the envoy. */
  boolean hasCopied() {
    return hasCopied;
  }

  void standDown() {
    hasCopied = false;
  }

  /** Call it at a steady beat. */
  void copy() {
    if (inFlight == 0 && broker.scheduler().nowMs() >= nextTryMs) {
      // Under steady changes the catalog never agrees with the latest view, only with this one.
      var _ = lag.differences(lastCopied);
      KafkaView view = latest.get();
      lastCopied = view;
      Optional<List<Change>> found = lag.differences(view);
      List<Change> changes = found.orElse(List.of());
      isUpToDate = found.map(List::isEmpty).orElse(isUpToDate);
      hasCopied = hasCopied || lag.hasAllOf(view);
      if (!changes.isEmpty()) {
        make(changes, view.offsetOnceCopied());
      }
    }
  }

  /** The offset goes first, so whoever sees one of the changes also sees how new it may be. */
  private void make(List<Change> changes, long metadataOffset) {
    // An envoy that has been paused must not undo what its successor has copied since.
    long aclVersion = broker.catalog().adoptedKafka().getAclRecord().getVersion();
    Adopter.Copier sender =
        () -> {
          AdoptedKafka now = broker.catalog().adoptedKafka();
          return now.getMetadataOffset() == metadataOffset
              && !now.getRetired()
              && now.getAclRecord().getVersion() == aclVersion;
        };
    inFlight++;
    adopter.change(
        AdoptionChange.newBuilder().setRaiseMetadataOffset(metadataOffset).build(),
        reply -> {
          if (Replies.isOk(reply) && sender.isWaiting()) {
            changes.stream().limit(MAX_IN_FLIGHT).forEach(it -> make(it, sender));
          }
          finish(reply);
        });
  }

  private void make(Change change, Adopter.Copier sender) {
    inFlight++;
    Broker.Topics topics = adopter.topics().onBehalfOf(sender);
    switch (change) {
      case Change.Defaults it -> topics.configureRealm(it.set(), it.unset(), this::finish);
      case Change.Access it -> broker.changeAccess(it.change(), sender, this::finish);
      case Change.Create it -> adopter.createTopic(it.topic(), it.partitions(), this::finish);
      case Change.Grow it -> topics.grow(it.topic(), it.partitions(), this::finish);
      case Change.Configure it -> topics.configure(it.topic(), it.set(), it.unset(), this::finish);
      case Change.Delete it -> topics.delete(it.topic(), this::finish);
    }
  }

  private void finish(Reply reply) {
    inFlight--;
    if (!Replies.isOk(reply)) {
      nextTryMs = broker.scheduler().nowMs() + RETRY_PAUSE_MS;
      if (reply.getStatus() == Status.REFUSED && !reply.getReason().equals(lastRefusal)) {
        lastRefusal = reply.getReason();
        LOG.warn("The catalog refuses some of Kafka's metadata: {}", lastRefusal);
      }
    }
  }
}
