package dev.baton.adopt;

import dev.baton.adopt.envoy.RetiredTopics;
import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaSettings;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.link.SettingsWatch;
import dev.baton.adopt.survey.FirstContact;
import dev.baton.adopt.survey.OwnListeners;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Sender;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.KafkaNotes;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.routing.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in taking over a Kafka cluster, on the protocol loop. A realm that adopts nothing
 * never loads this class.
 */
public final class Adoption implements KafkaSide, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Adoption.class);
  private static final long REVIEW_MS = 1_000;

  /** Longer than the metadata log's long poll and most elections, and far from a fence at 9 s. */
  private static final long LOST_AFTER_MS = 3_000;

  /** A retired Kafka that has been silent for so long is taken to be switched off. */
  private static final long GONE_AFTER_MS = 600_000;

  /** Longer than a cut may take. */
  private static final long MAX_AWAIT_MS = 3_000;

  private static final long POLL_MS = 20;

  private final Broker broker;
  private final Adopter adopter;
  private final OwnListeners listeners;
  private final Executor loop;
  private final SettingsWatch settings = new SettingsWatch();
  private volatile @Nullable Parts parts;
  private long lastHeardMs;
  private String lastFailure = "";

  public Adoption(Broker broker, Adopter adopter, OwnListeners listeners, Executor loop) {
    this.broker = broker;
    this.adopter = adopter;
    this.listeners = listeners;
    this.loop = loop;
    lastHeardMs = broker.scheduler().nowMs();
  }

  /** Founds a realm for the cluster that the properties lead to. The answer comes on the loop. */
  public static void init(
      Map<String, String> properties, Adopter adopter, Executor loop, Consumer<Reply> done) {
    Runnable contact =
        () -> {
          try {
            AdoptedKafka kafka = FirstContact.make(properties);
            loop.execute(() -> adopter.init(kafka, done));
          } catch (RuntimeException | InterruptedException e) {
            loop.execute(
                () -> done.accept(Replies.refused("cannot adopt Kafka: " + e.getMessage())));
          }
        };
    Thread.ofPlatform().name("kafka-contact").daemon().start(contact);
  }

  /** Connects to Kafka, and again whenever its settings change, until it is gone for good. */
  public void start() {
    AdoptedKafka wanted = broker.catalog().adoptedKafka();
    if (wanted.getPropertiesCount() == 0) {
      close();
      return;
    }
    forgetIfGone(wanted);
    report();
    var _ =
        CompletableFuture.supplyAsync(() -> settings.poll(wanted.getPropertiesMap()))
            .whenComplete(
                (changed, failure) ->
                    loop.execute(
                        () -> {
                          broker.scheduler().after(REVIEW_MS, this::start);
                          if (failure == null) {
                            lastFailure = "";
                            changed.ifPresent(it -> reconnect(wanted, it));
                            demote(wanted.getPropertiesMap());
                          } else {
                            noteFailure("" + Errors.maybeUnwrapException(failure).getMessage());
                          }
                        }));
  }

  private void demote(Map<String, String> polled) {
    Map<String, String> left = settings.withoutDemoted(polled);
    if (!left.equals(polled) && polled.equals(broker.catalog().adoptedKafka().getPropertiesMap())) {
      var properties = AdoptionChange.Properties.newBuilder().putAllAll(left);
      adopter.change(AdoptionChange.newBuilder().setSetProperties(properties).build(), _ -> {});
    }
  }

  private void report() {
    Parts running = parts;
    KafkaNotes.Builder notes =
        KafkaNotes.newBuilder()
            .setConnection(lastFailure)
            .setLostController(!lastFailure.isEmpty());
    if (running != null) {
      notes
          .setConnection(running.kafka().problem().orElse(lastFailure))
          .setLostController(running.kafka().viewAgeMs() > LOST_AFTER_MS)
          .addAllSilentBrokers(running.relay().silentBrokers());
      running.addNotes(notes);
    }
    adopter.report(notes.build());
  }

  private void noteFailure(String failure) {
    if (!failure.equals(lastFailure)) {
      LOG.warn("Cannot use the properties for Kafka: {}", failure);
    }
    lastFailure = failure;
  }

  private void forgetIfGone(AdoptedKafka wanted) {
    Parts running = parts;
    long nowMs = broker.scheduler().nowMs();
    if (running == null || running.kafka().problem().isEmpty() || !wanted.getRetired()) {
      lastHeardMs = nowMs;
    }
    // A Kafka of which Baton was only a client sends nobody to it, and needs nothing more.
    if (wanted.getRetired()
        && (Adoptions.isAsClient(wanted) || nowMs - lastHeardMs > GONE_AFTER_MS)) {
      lastHeardMs = nowMs;
      adopter.change(
          AdoptionChange.newBuilder()
              .setSetProperties(AdoptionChange.Properties.getDefaultInstance())
              .build(),
          _ -> {});
    }
  }

  @Override
  public CompletableFuture<ApiMessage> serveFollower(FetchRequestData request) {
    if (!(parts instanceof BrokerParts running)) {
      return notConnected();
    }
    var answer = new CompletableFuture<ApiMessage>();
    loop.execute(() -> running.standbyPort.fetch(request, answer::complete));
    return answer;
  }

  @Override
  public CompletableFuture<ApiMessage> relay(ApiMessage request, short version, Sender sender) {
    Parts running = parts;
    return running == null ? notConnected() : running.relay(request, version, sender);
  }

  @Override
  public Optional<String> placeholder(Uuid id) {
    return asBroker().flatMap(it -> RetiredTopics.placeholder(it.kafka().view(), id));
  }

  @Override
  public CompletableFuture<Boolean> awaitTopics(List<String> names) {
    return await(
        running ->
            () -> {
              var topics = new RetiredTopics(running.kafka().view(), broker.catalog());
              return !broker.catalog().adoptedKafka().getRetired()
                  || running.kafka().problem().isPresent()
                  || names.stream().allMatch(topics::describes);
            });
  }

  @Override
  public CompletableFuture<Boolean> awaitGroups() {
    return await(running -> running.groups.endOfPresentCuts());
  }

  private CompletableFuture<Boolean> await(Function<BrokerParts, BooleanSupplier> condition) {
    if (!(parts instanceof BrokerParts running)) {
      return CompletableFuture.completedFuture(true);
    }
    var held = new CompletableFuture<Boolean>();
    loop.execute(
        () -> poll(condition.apply(running), broker.scheduler().nowMs() + MAX_AWAIT_MS, held));
    return held;
  }

  private void poll(BooleanSupplier condition, long deadlineMs, CompletableFuture<Boolean> held) {
    boolean holds = condition.getAsBoolean();
    if (holds || broker.scheduler().nowMs() >= deadlineMs) {
      held.complete(holds);
    } else {
      broker.scheduler().after(POLL_MS, () -> poll(condition, deadlineMs, held));
    }
  }

  @Override
  public boolean isSilent() {
    Parts running = parts;
    return running == null || running.relay().isSilent();
  }

  @Override
  public @Nullable Endpoint broker(int id, String listener) {
    return asBroker()
        .map(it -> it.kafka().view())
        .map(it -> new KafkaView(it.image(), listeners.counterpartOf(listener, it)).broker(id))
        .map(KafkaView.Broker::node)
        .filter(it -> !it.isEmpty())
        .map(it -> new Endpoint(id, it.host(), it.port(), it.rack()))
        .orElse(null);
  }

  private Optional<BrokerParts> asBroker() {
    return parts instanceof BrokerParts it ? Optional.of(it) : Optional.empty();
  }

  private static CompletableFuture<ApiMessage> notConnected() {
    return CompletableFuture.failedFuture(
        new KafkaException("this node is not connected to Kafka"));
  }

  /** Any thread may call it, once the loop has stopped. */
  @Override
  public void close() {
    Parts running = parts;
    if (running != null) {
      running.close();
    }
    parts = null;
  }

  private void reconnect(AdoptedKafka wanted, KafkaSettings with) {
    close();
    var kafka = new KafkaCluster(with, wanted.getClusterId(), wanted.getListener());
    parts =
        Adoptions.isAsClient(wanted)
            ? new ClientParts(broker, adopter, kafka, listeners, loop)
            : new BrokerParts(broker, adopter, kafka, listeners, loop);
  }
}
