package dev.baton.adopt;

import dev.baton.adopt.envoy.Envoy;
import dev.baton.adopt.envoy.Outlook;
import dev.baton.adopt.importer.GroupImport;
import dev.baton.adopt.importer.Importer;
import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaRelay;
import dev.baton.adopt.link.KafkaSettings;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.standby.StandbyPort;
import dev.baton.adopt.standby.Standbys;
import dev.baton.adopt.survey.FirstContact;
import dev.baton.adopt.survey.KafkaSurvey;
import dev.baton.adopt.survey.OwnPort;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.routing.Endpoint;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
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

  /** A retired Kafka that has been silent for so long is taken to be switched off. */
  private static final long GONE_AFTER_MS = 600_000;

  private final Broker broker;
  private final Adopter adopter;
  private final OwnPort port;
  private final Executor loop;
  private Map<String, String> properties = Map.of();
  private volatile @Nullable Parts parts;
  private long lastHeardMs;
  private boolean hasFailed;

  public Adoption(Broker broker, Adopter adopter, OwnPort port, Executor loop) {
    this.broker = broker;
    this.adopter = adopter;
    this.port = port;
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

  /** Connects with the catalog's properties, and again whenever they change. */
  public void start() {
    broker.scheduler().after(REVIEW_MS, this::start);
    AdoptedKafka wanted = broker.catalog().adoptedKafka();
    if (!wanted.getPropertiesMap().equals(properties)) {
      reconnect(wanted);
    }
    Parts running = parts;
    long nowMs = broker.scheduler().nowMs();
    if (running == null || running.kafka.problem().isEmpty() || !wanted.getRetired()) {
      lastHeardMs = nowMs;
    } else if (nowMs - lastHeardMs > GONE_AFTER_MS) {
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
    Parts running = parts;
    if (running == null) {
      return notConnected();
    }
    var answer = new CompletableFuture<ApiMessage>();
    loop.execute(() -> running.standbyPort.fetch(request, answer::complete));
    return answer;
  }

  @Override
  public CompletableFuture<ApiMessage> relay(ApiMessage request, short version) {
    Parts running = parts;
    return running == null ? notConnected() : running.relay.send(request, version);
  }

  @Override
  public @Nullable Endpoint broker(int id) {
    return Optional.ofNullable(parts)
        .map(it -> it.kafka.view().broker(id))
        .map(KafkaView.Broker::node)
        .filter(it -> !it.isEmpty())
        .map(it -> new Endpoint(id, it.host(), it.port(), it.rack()))
        .orElse(null);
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

  private void reconnect(AdoptedKafka wanted) {
    close();
    try {
      if (wanted.getPropertiesCount() > 0) {
        parts = new Parts(wanted);
      }
      properties = wanted.getPropertiesMap();
      hasFailed = false;
    } catch (KafkaException | IllegalArgumentException e) {
      if (!hasFailed) {
        LOG.error(
            "Cannot use the properties for Kafka here. Does every node have the files that they name?",
            e);
      }
      hasFailed = true;
    }
  }

  private final class Parts {
    private final KafkaCluster kafka;
    private final KafkaSurvey survey;
    private final Envoy envoy;
    private final KafkaRelay relay;
    private final StandbyPort standbyPort;
    private final Importer importer;
    private final GroupImport groups;

    Parts(AdoptedKafka adopted) {
      kafka =
          new KafkaCluster(
              new KafkaSettings(adopted.getPropertiesMap()),
              adopted.getClusterId(),
              adopted.getListener());
      survey = new KafkaSurvey(kafka);
      relay = new KafkaRelay(kafka);
      var standbys = new Standbys(broker.scheduler());
      standbyPort = new StandbyPort(broker, standbys);
      importer = Importer.start(broker, kafka, standbys, loop);
      groups = new GroupImport(broker, adopter, kafka, relay, importer);
      var outlook = new Outlook(broker, kafka, survey, groups::routeOf, port, loop);
      adopter.attach(outlook);
      envoy = new Envoy(broker, adopter, kafka, outlook, port, loop);
      envoy.start();
    }

    void close() {
      envoy.stop();
      importer.close();
      groups.close();
      survey.close();
      kafka.close();
    }
  }
}
