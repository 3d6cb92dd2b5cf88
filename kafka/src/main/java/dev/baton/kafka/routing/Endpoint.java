package dev.baton.kafka.routing;

import dev.baton.core.proto.NodeInfo;
import org.jspecify.annotations.Nullable;

/** A node as Kafka clients know it. */
public record Endpoint(int id, String host, int port, @Nullable String rack) {
  static Endpoint of(NodeInfo node) {
    String address = node.getKafkaAddress();
    int colon = address.lastIndexOf(':');
    String host = address.substring(0, colon).replace("[", "").replace("]", "");
    int port = Integer.parseInt(address.substring(colon + 1));
    String rack = node.getZone().isEmpty() ? null : node.getZone();
    return new Endpoint(node.getId(), host, port, rack);
  }
}
