package dev.baton.kafka.routing;

import dev.baton.core.proto.NodeInfo;
import io.netty.util.NetUtil;
import java.util.Locale;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.jspecify.annotations.Nullable;

/** A node as Kafka clients know it. */
public record Endpoint(int id, String host, int port, @Nullable String rack) {
  /** At its first listener. What a client is told comes from {@link Endpoints}. */
  public static Endpoint of(NodeInfo node) {
    return at(node.getKafkaAddress(), node);
  }

  public static Endpoint at(String address, NodeInfo node) {
    int colon = address.lastIndexOf(':');
    String host = address.substring(0, colon).replace("[", "").replace("]", "");
    int port = Integer.parseInt(address.substring(colon + 1));
    String rack = node.getZone().isEmpty() ? null : node.getZone();
    return new Endpoint(node.getId(), host, port, rack);
  }

  public Endpoint withId(int other) {
    return new Endpoint(other, host, port, rack);
  }

  /**
   * The same address in unusual text: a name in capitals, or a number with a leading zero. In IPv4
   * that makes it octal, as inet_aton(3) reads it.
   */
  public Endpoint respelt() {
    int last = Math.max(host.lastIndexOf('.'), host.lastIndexOf(':')) + 1;
    String end = host.substring(last);
    String other = host.toUpperCase(Locale.ROOT);
    if (NetUtil.isValidIpV4Address(host)) {
      other = host.substring(0, last) + "0" + Integer.toOctalString(Integer.parseInt(end));
    } else if (NetUtil.isValidIpV6Address(host) && end.length() < 4) {
      other = host.substring(0, last) + "0" + end;
    }
    return new Endpoint(id, other, port, rack);
  }

  public MetadataResponseBroker toBroker() {
    return new MetadataResponseBroker().setNodeId(id).setHost(host).setPort(port).setRack(rack);
  }
}
