package dev.baton.adopt.link;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.image.MetadataImage;

/** One node's access to the Kafka cluster that its realm adopts. Any thread may use it. */
public final class KafkaCluster implements AutoCloseable {
  private static final int CONTROLLER_TIMEOUT_MS = 2_000;

  private record Lane(String name, Node controller) {}

  private final KafkaSettings settings;
  private final String clusterId;
  private final Feed feed;
  private final KafkaLink toController;
  private final List<KafkaLink> links = new CopyOnWriteArrayList<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final IsrChanges isrChanges = new IsrChanges(this::toController);
  private final Map<Lane, Node> aliases = new ConcurrentHashMap<>();
  private final AtomicInteger lastAlias = new AtomicInteger();
  private volatile KafkaView view;
  private volatile Polled.Copied copied = Polled.Copied.NOTHING;

  /** {@code listener} names the one at which Kafka's brokers are dialled. */
  public KafkaCluster(KafkaSettings settings, String clusterId, String listener) {
    this.settings = settings;
    this.clusterId = clusterId;
    view = new KafkaView(MetadataImage.EMPTY, listener);
    toController = new KafkaLink("controller", settings.forControllers(), CONTROLLER_TIMEOUT_MS);
    links.add(toController);
    feed =
        settings.isAsClient()
            ? new PolledFeed(settings, clusterId, () -> copied, this::publish)
            : new MetadataFeed(
                settings, clusterId, image -> publish(new KafkaView(image, listener)));
    feed.start();
  }

  public KafkaSettings settings() {
    return settings;
  }

  public String clusterId() {
    return clusterId;
  }

  /** Empty until the whole metadata log has been read once. It never goes back. */
  public KafkaView view() {
    return view;
  }

  /** A view with all that had committed at the time of the call. It fails within 3 s. */
  public CompletableFuture<KafkaView> freshView() {
    return feed.catchUp().thenApply(_ -> view);
  }

  /** The same, but its configs may be some seconds old, which spares Kafka most of a poll. */
  public CompletableFuture<KafkaView> freshButForConfigs() {
    return feed.catchUpButForConfigs().thenApply(_ -> view);
  }

  /** Polls must know this, as answers alone show neither their order nor a deletion. */
  public void noteCopied(Polled.Copied latest) {
    copied = latest;
  }

  /** Why the view has ceased to follow Kafka, if it has. */
  public Optional<String> problem() {
    return Optional.of(feed.problem()).filter(it -> !it.isEmpty());
  }

  /** A view that is taken after this call has all that had committed so long ago. */
  public long viewAgeMs() {
    return feed.ageMs();
  }

  /** The listener runs on the thread that reads the metadata log, and must not block. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** A link to Kafka's brokers, which is closed with this. */
  public KafkaLink newLink(String name) {
    return newLink(name, KafkaLink.TIMEOUT_MS);
  }

  public KafkaLink newLink(String name, int timeoutMs) {
    var link = new KafkaLink(name, settings.forBrokers(), timeoutMs);
    links.add(link);
    return link;
  }

  /** Requests reach the active controller in the order of these calls. */
  public CompletableFuture<AbstractResponse> toController(AbstractRequest.Builder<?> request) {
    return toController("", request);
  }

  /**
   * Each lane is a connection of its own. The controller reads a connection's next request only
   * once it has committed and answered the last, which takes tens of milliseconds.
   */
  public CompletableFuture<AbstractResponse> toController(
      String lane, AbstractRequest.Builder<?> request) {
    Node active = feed.controller();
    Node alias =
        aliases.computeIfAbsent(
            new Lane(lane, active),
            _ -> new Node(lastAlias.incrementAndGet(), active.host(), active.port()));
    return toController.send(alias, request);
  }

  /**
   * Sets the ISR in the name of the Baton node that leads. Kafka refuses if anything about the
   * partition has changed since it was seen. The answer is its leader epoch afterwards, or else a
   * {@code KafkaException}.
   */
  public CompletableFuture<Integer> setIsr(KafkaPartition seen, List<Integer> isr) {
    KafkaView now = view;
    if (!now.isBaton(seen.leader())) {
      return CompletableFuture.failedFuture(Errors.NOT_LEADER_OR_FOLLOWER.exception());
    }
    return isrChanges.add(seen, isr, now.image().cluster());
  }

  @Override
  public void close() {
    feed.close();
    links.forEach(KafkaLink::close);
  }

  private void publish(KafkaView next) {
    view = next;
    listeners.forEach(Runnable::run);
  }
}
