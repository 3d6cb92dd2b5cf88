package dev.baton.bench;

import dev.baton.bench.client.Group;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Makes stock clients. Every setting that the bench changes is in this file. */
record ClientFactory(Load load, String bootstrap) {
  Admin admin() {
    return Admin.create(settings(Map.of()));
  }

  Producer<byte[], byte[]> producer() {
    return new KafkaProducer<>(
        settings(
            Map.of(
                ProducerConfig.COMPRESSION_TYPE_CONFIG, load.producers().compression(),
                ProducerConfig.LINGER_MS_CONFIG, load.producers().lingerMs())),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  Consumer<byte[], byte[]> member(Group group) {
    return consumer(
        Map.of(
            ConsumerConfig.GROUP_ID_CONFIG, group.name(),
            ConsumerConfig.GROUP_PROTOCOL_CONFIG, group.protocol().name()));
  }

  Consumer<byte[], byte[]> loneReader() {
    return consumer(Map.of());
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
