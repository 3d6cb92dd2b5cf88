package dev.baton.bench.run;

import dev.baton.bench.check.Violations;
import dev.baton.bench.client.Filler;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.Recheck;
import dev.baton.bench.load.Load;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Makes stock clients. Every setting that the bench changes is in this file. */
record ClientFactory(Load load, String bootstrap) {
  Admin admin() {
    return Admin.create(settings(Map.of()));
  }

  Admin adminWithoutRetries() {
    Map<String, Object> settings = settings(Map.of());
    settings.put(CommonClientConfigs.RETRIES_CONFIG, 0);
    return Admin.create(settings);
  }

  /** Asks the brokers about a violation, over connections of its own. */
  List<String> recheck(Violations.Dispute dispute, Collection<Node> brokers) {
    try (Metrics metrics = new Metrics();
        NetworkClient network =
            ClientUtils.createNetworkClient(
                new AdminClientConfig(settings(Map.of())),
                List.of(),
                "baton-bench-recheck",
                metrics,
                "recheck",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                1,
                Recheck.TIMEOUT_MS,
                null,
                new ManualMetadataUpdater(),
                new DefaultHostResolver(),
                null,
                null)) {
      return new Recheck(network).ask(dispute, brokers);
    }
  }

  Producer<byte[], byte[]> producer() {
    return producer(
        Map.of(
            ProducerConfig.COMPRESSION_TYPE_CONFIG, load.producers().compression(),
            ProducerConfig.LINGER_MS_CONFIG, load.producers().lingerMs()));
  }

  Producer<byte[], byte[]> filler() {
    return producer(
        Map.of(
            ProducerConfig.BATCH_SIZE_CONFIG,
            Filler.BATCH_BYTES,
            ProducerConfig.LINGER_MS_CONFIG,
            100));
  }

  Consumer<byte[], byte[]> member(Group group) {
    return consumer(membership(group));
  }

  /** It buffers little, so that even at a slow pace it keeps fetching. */
  Consumer<byte[], byte[]> slowMember(Group group) {
    Map<String, Object> settings = new HashMap<>(membership(group));
    settings.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, 2 * Filler.BATCH_BYTES);
    settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 64);
    settings.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
    return consumer(settings);
  }

  Consumer<byte[], byte[]> loneReader() {
    return consumer(Map.of());
  }

  private static Map<String, Object> membership(Group group) {
    return Map.of(
        ConsumerConfig.GROUP_ID_CONFIG, group.name(),
        ConsumerConfig.GROUP_PROTOCOL_CONFIG, group.protocol().name());
  }

  private Producer<byte[], byte[]> producer(Map<String, Object> own) {
    return new KafkaProducer<>(settings(own), new ByteArraySerializer(), new ByteArraySerializer());
  }

  private Consumer<byte[], byte[]> consumer(Map<String, Object> membership) {
    Map<String, Object> settings = settings(membership);
    // An automatic commit tells nobody what it sent, or whether it was acknowledged.
    settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    // A new group must start at 0. Any later reset then shows as a rewind.
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private Map<String, Object> settings(Map<String, Object> own) {
    Map<String, Object> settings = new HashMap<>(own);
    settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrap);
    // The default reporter registers hundreds of JMX beans for each client.
    settings.put(CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG, "");
    settings.putAll(load.clientProperties());
    return settings;
  }
}
