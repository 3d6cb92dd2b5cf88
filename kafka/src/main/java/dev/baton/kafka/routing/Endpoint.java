package dev.baton.kafka.routing;

import dev.baton.core.proto.NodeInfo;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.jspecify.annotations.Nullable;

/** A node as Kafka clients know it. */
public record Endpoint(int id, String host, int port, @Nullable String rack) {
  public static Endpoint of(NodeInfo node) {
    String address = node.getKafkaAddress();
    int colon = address.lastIndexOf(':');
    String host = address.substring(0, colon).replace("[", "").replace("]", "");
    int port = Integer.parseInt(address.substring(colon + 1));
    String rack = node.getZone().isEmpty() ? null : node.getZone();
    return new Endpoint(node.getId(), host, port, rack);
  }

  Endpoint withId(int other) {
    return new Endpoint(other, host, port, rack);
  }

  public MetadataResponseBroker toBroker() {
    return new MetadataResponseBroker().setNodeId(id).setHost(host).setPort(port).setRack(rack);
  }
}
