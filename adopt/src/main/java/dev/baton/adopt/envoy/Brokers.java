package dev.baton.adopt.envoy;

import dev.baton.adopt.link.KafkaView;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Who is registered with Kafka's controller, by id.
 *
 * @param baton those that are Baton's nodes
 * @param unfenced those of either side that Kafka may elect, or admit to an ISR
 */
record Brokers(Set<Integer> baton, Set<Integer> unfenced) {
  static Brokers of(KafkaView view) {
    var brokers = new Brokers(new TreeSet<>(), new TreeSet<>());
    for (int id : view.image().cluster().brokers().keySet()) {
      KafkaView.Broker broker = Objects.requireNonNull(view.broker(id));
      if (broker.isBaton()) {
        brokers.baton.add(id);
      }
      if (!broker.fenced()) {
        brokers.unfenced.add(id);
      }
    }
    return brokers;
  }

  List<Integer> ofBaton(Collection<Integer> ids) {
    return ids.stream().filter(baton::contains).toList();
  }

  List<Integer> ofKafka(Collection<Integer> ids) {
    return ids.stream().filter(id -> !baton.contains(id)).toList();
  }
}
