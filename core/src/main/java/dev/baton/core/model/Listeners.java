package dev.baton.core.model;

import dev.baton.core.proto.ListenerInfo;
import dev.baton.core.proto.NodeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Matches the Kafka listeners of different nodes. */
public final class Listeners {
  /** The name of the one that {@code kafka.listen} sets up. */
  public static final String DEFAULT = "default";

  private Listeners() {}

  /** What the names of its settings begin with, before the dot. */
  public static String prefixOf(String name) {
    return name.equals(DEFAULT) ? "kafka" : "listener." + name;
  }

  /**
   * Where the node takes a client that has come to another node by {@code used}, or null if it
   * would turn that client away. The name is not enough: a client speaks one protocol to all nodes,
   * and takes a refused login as final.
   */
  public static @Nullable String addressFor(NodeInfo node, ListenerInfo used) {
    if (node.getListenersCount() == 0) {
      return used.getName().equals(DEFAULT) ? node.getKafkaAddress() : null;
    }
    for (ListenerInfo offered : node.getListenersList()) {
      if (offered.getName().equals(used.getName())
          && offered.getProtocol().equals(used.getProtocol())
          && offered.getNeedsCertificate() == used.getNeedsCertificate()
          && offered.getMechanismsList().containsAll(used.getMechanismsList())) {
        return offered.getAddress();
      }
    }
    return null;
  }

  public static boolean offers(NodeInfo node, ListenerInfo used) {
    return addressFor(node, used) != null;
  }

  public static List<String> addresses(NodeInfo node) {
    return node.getListenersCount() == 0
        ? List.of(node.getKafkaAddress())
        : node.getListenersList().stream().map(ListenerInfo::getAddress).toList();
  }

  /** As in "secure (SASL_SSL, PLAIN)". */
  public static String describe(ListenerInfo listener) {
    var text = new StringBuilder(listener.getName() + " (" + listener.getProtocol());
    listener.getMechanismsList().forEach(mechanism -> text.append(", ").append(mechanism));
    return text + (listener.getNeedsCertificate() ? ", certificate)" : ")");
  }
}
