package dev.baton.adopt.survey;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaSettings;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.proto.AdoptedKafka;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;

/** Learns which cluster an operator's properties lead to, and that its metadata log can be read. */
public final class FirstContact {
  private static final int TIMEOUT_MS = 4_000;

  private FirstContact() {}

  /** It blocks, and throws a {@link KafkaException} whose message is fit for the operator. */
  public static AdoptedKafka make(Map<String, String> properties) throws InterruptedException {
    var settings = KafkaSettings.read(properties);
    settings.verify();
    try (Admin admin = Admin.create(settings.forBrokers())) {
      DescribeClusterResult cluster =
          admin.describeCluster(new DescribeClusterOptions().timeoutMs(TIMEOUT_MS));
      String clusterId = cluster.clusterId().get();
      return AdoptedKafka.newBuilder()
          .setClusterId(clusterId)
          .setListener(listenerOf(cluster.nodes().get(), readMetadata(settings, clusterId)))
          .putAllProperties(properties)
          .build();
    } catch (ExecutionException e) {
      throw new KafkaException("no broker answers at bootstrap.servers: " + Answers.why(e), e);
    }
  }

  private static KafkaView readMetadata(KafkaSettings settings, String clusterId)
      throws InterruptedException, ExecutionException {
    try (var kafka = new KafkaCluster(settings, clusterId, "")) {
      var read = new CompletableFuture<KafkaView>();
      kafka.onChange(() -> read.complete(kafka.view()));
      try {
        return kafka.view().offset() >= 0 ? kafka.view() : read.get(TIMEOUT_MS, MILLISECONDS);
      } catch (TimeoutException e) {
        throw new KafkaException(
            kafka.problem().orElse("Kafka's controller is slow")
                + "; Baton needs KRaft controllers, not ZooKeeper, and a broker's rights there",
            e);
      }
    }
  }

  /** Kafka describes its brokers by the listener at which it was asked. */
  private static String listenerOf(Collection<Node> described, KafkaView view) {
    return described.stream()
        .filter(node -> view.broker(node.id()) != null && !view.isBaton(node.id()))
        .flatMap(
            node ->
                view.image().cluster().broker(node.id()).listeners().values().stream()
                    .filter(it -> it.host().equals(node.host()) && it.port() == node.port()))
        .findFirst()
        .orElseThrow(() -> new KafkaException("no broker of Kafka's own is at bootstrap.servers"))
        .listener();
  }
}
