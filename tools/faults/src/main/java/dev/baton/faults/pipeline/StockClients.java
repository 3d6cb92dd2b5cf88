package dev.baton.faults.pipeline;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Makes Kafka's Java clients, with their defaults but for what exactly-once processing needs. */
record StockClients(String bootstrap) {
  KafkaProducer<String, String> producer(Map<String, Object> own) {
    return new KafkaProducer<>(with(own), new StringSerializer(), new StringSerializer());
  }

  KafkaConsumer<String, String> consumer(Map<String, Object> own) {
    Map<String, Object> configs = with(own);
    configs.put("isolation.level", "read_committed");
    configs.put("auto.offset.reset", "earliest");
    configs.put("enable.auto.commit", false);
    return new KafkaConsumer<>(configs, new StringDeserializer(), new StringDeserializer());
  }

  Admin admin() {
    return Admin.create(with(Map.of()));
  }

  private Map<String, Object> with(Map<String, Object> own) {
    var configs = new HashMap<>(own);
    configs.put("bootstrap.servers", bootstrap);
    return configs;
  }
}
