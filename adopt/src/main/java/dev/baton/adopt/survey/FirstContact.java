package dev.baton.adopt.survey;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.apache.kafka.clients.admin.AdminClientConfig.BOOTSTRAP_CONTROLLERS_CONFIG;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPoll;
import dev.baton.adopt.link.KafkaSettings;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.link.OpenLogins;
import dev.baton.adopt.link.Polled;
import dev.baton.core.proto.AdoptedKafka;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/**
 * Which cluster an operator's properties lead to, as its brokers say. All of it blocks, and throws
 * a {@link KafkaException} whose message is fit for the operator.
 *
 * @param patienceMs for each step
 */
public record FirstContact(
    KafkaSettings settings, int patienceMs, String clusterId, Collection<Node> brokers) {
  /** Both steps must fit in a request to the admin port. */
  private static final int PATIENCE_OF_INIT_MS = 4_000;

  /** Also learns that the metadata log can be read. */
  public static AdoptedKafka make(Map<String, String> properties) throws InterruptedException {
    var settings = KafkaSettings.read(properties);
    try (var _ = new OpenLogins(settings);
        Admin admin = Admin.create(settings.forBrokers())) {
      FirstContact contact = with(settings, admin, PATIENCE_OF_INIT_MS);
      return AdoptedKafka.newBuilder()
          .setClusterId(contact.clusterId)
          .setListener((settings.isAsClient() ? contact.pollAll() : contact.readLog()).listener())
          .setAsClient(settings.isAsClient())
          .putAllProperties(properties)
          .build();
    }
  }

  static FirstContact with(KafkaSettings settings, Admin admin, int patienceMs)
      throws InterruptedException {
    DescribeClusterResult cluster =
        admin.describeCluster(new DescribeClusterOptions().timeoutMs(patienceMs));
    try {
      return new FirstContact(
          settings, patienceMs, cluster.clusterId().get(), cluster.nodes().get());
    } catch (ExecutionException e) {
      throw new KafkaException(
          e.getCause() instanceof AuthenticationException
              ? "Kafka refuses Baton's login: %s; mend the file's sasl. or ssl. lines"
                  .formatted(Answers.why(e))
              : "no broker answers at bootstrap.servers: %s; check the addresses, and that security.protocol is their listener's"
                  .formatted(Answers.why(e)),
          e);
    }
  }

  /** As a client. */
  KafkaView poll() {
    try (var link = new KafkaLink("contact", settings.forBrokers(), patienceMs)) {
      return new KafkaPoll(List.copyOf(brokers), clusterId, link::send)
          .take(Polled.Copied.NOTHING, 0, true);
    } catch (CompletionException e) {
      throw new KafkaException(
          "Kafka does not describe itself: %s; Baton needs Kafka 2.8 or later, and must reach its brokers at the addresses that they advertise, none of which may lead to Baton"
              .formatted(Answers.why(e)),
          e);
    }
  }

  private KafkaView pollAll() {
    KafkaView view = poll();
    view.polled()
        .flatMap(Polled::unreadableAcls)
        .ifPresent(
            why -> {
              throw new KafkaException(why + ", and run baton check-kafka");
            });
    return view;
  }

  /** ZooKeeper's controller gives its orders in requests that KRaft's brokers lack. */
  boolean hasZooKeeper() {
    try (var link = new KafkaLink("contact", settings.forBrokers(), patienceMs / 4)) {
      return Answers.of(
              link,
              brokers,
              _ -> new ApiVersionsRequest.Builder(),
              it -> ((ApiVersionsResponseData) it.data()).apiKeys())
          .join()
          .given()
          .values()
          .stream()
          .anyMatch(it -> it.find(ApiKeys.LEADER_AND_ISR.id) != null);
    }
  }

  KafkaView readLog() throws InterruptedException {
    if (hasZooKeeper()) {
      throw new KafkaException(
          "Kafka keeps its metadata in ZooKeeper, and Baton joins only KRaft; add adopt.as=client to the file, or upgrade it to 3.9, and finish Kafka's migration to KRaft");
    }
    if (!settings.properties().containsKey(BOOTSTRAP_CONTROLLERS_CONFIG)) {
      throw new KafkaException(
          "the file has no bootstrap.controllers; add it, with the HOST:PORT of each controller in the brokers' controller.quorum.voters or controller.quorum.bootstrap.servers, or add adopt.as=client if they are out of reach");
    }
    try (var kafka = new KafkaCluster(settings, clusterId, "")) {
      var read = new CompletableFuture<KafkaView>();
      kafka.onChange(() -> read.complete(kafka.view()));
      try {
        return dialled(
            kafka.view().offset() >= 0 ? kafka.view() : read.get(patienceMs, MILLISECONDS));
      } catch (TimeoutException | ExecutionException e) {
        throw new KafkaException(
            kafka.problem().orElse("Kafka's controller is slow")
                + "; Baton must reach this cluster's KRaft controllers at bootstrap.controllers, as a super user, and lines that begin with controller. give them another login",
            e);
      }
    }
  }

  /** Kafka describes its brokers by the listener at which it was asked. */
  KafkaView dialled(KafkaView view) {
    List<Node> own =
        brokers.stream()
            .filter(node -> view.broker(node.id()) != null && !view.isBaton(node.id()))
            .toList();
    return own.stream()
        .flatMap(
            node ->
                view.image().cluster().broker(node.id()).listeners().values().stream()
                    .filter(it -> it.host().equals(node.host()) && it.port() == node.port()))
        .findFirst()
        .map(it -> new KafkaView(view.image(), it.listener()))
        .orElseThrow(() -> new KafkaException("no broker of Kafka's own is at bootstrap.servers"));
  }
}
