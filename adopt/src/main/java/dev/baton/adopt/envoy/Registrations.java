package dev.baton.adopt.envoy;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.OwnPort;
import dev.baton.core.proto.NodeInfo;
import dev.baton.kafka.routing.Endpoint;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.message.BrokerRegistrationRequestData;
import org.apache.kafka.common.message.UnregisterBrokerRequestData;
import org.apache.kafka.common.requests.BrokerHeartbeatRequest;
import org.apache.kafka.common.requests.BrokerRegistrationRequest;
import org.apache.kafka.common.requests.UnregisterBrokerRequest;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.server.common.MetadataVersion;

/**
 * Registers Baton's nodes with Kafka's controller, and sends their heartbeats. A node's incarnation
 * id never changes, so registering again keeps its broker epoch and its places in ISRs.
 */
final class Registrations {
  /** "BatonDir". Kafka wants each broker to name a log directory. */
  private static final long DIRECTORY = 0x4261746f6e446972L;

  private final KafkaCluster kafka;
  private final ControllerCalls calls;
  private final OwnPort port;
  private final long realmId;

  Registrations(KafkaCluster kafka, ControllerCalls calls, OwnPort port, long realmId) {
    this.kafka = kafka;
    this.calls = calls;
    this.port = port;
    this.realmId = realmId;
  }

  /** A node that is down is fenced at once, so that Kafka's brokers cease to send clients there. */
  void keep(NodeInfo node, boolean isUp, KafkaView view) {
    BrokerRegistration known = view.image().cluster().broker(node.getId());
    if (view.image().cluster().controllers().containsKey(node.getId())
        || (known != null && !isOurs(known))) {
      return; // Kafka would give Baton's node the partitions of its own broker, if that is down.
    }
    Set<String> listeners = listenerNames(view);
    if (known == null ? isUp : !isCurrent(known, node, listeners)) {
      register(node, listeners, view);
    }
    if (known != null) {
      heartbeat(known, isUp, /* cordoned= */ true, view);
    }
  }

  /**
   * A cordon keeps Kafka from creating partitions on a node, but also refuses any reassignment that
   * names it. The controller takes a connection's requests in order, so the gap is short.
   */
  void withoutCordon(Set<Integer> nodes, IntPredicate isUp, KafkaView view, Runnable reassign) {
    List<BrokerRegistration> known =
        nodes.stream()
            .filter(id -> hasCordons(view) && view.isBaton(id))
            .map(view.image().cluster()::broker)
            .toList();
    known.forEach(it -> heartbeat(it, isUp.test(it.id()), /* cordoned= */ false, view));
    reassign.run();
    known.forEach(it -> heartbeat(it, isUp.test(it.id()), /* cordoned= */ true, view));
  }

  void remove(int node) {
    calls.send(
        new UnregisterBrokerRequest.Builder(new UnregisterBrokerRequestData().setBrokerId(node)));
  }

  private boolean isOurs(BrokerRegistration broker) {
    return broker.incarnationId().equals(KafkaView.incarnationOf(realmId, broker.id()));
  }

  private static Set<String> listenerNames(KafkaView view) {
    var names = new TreeSet<String>();
    view.image().cluster().brokers().values().forEach(it -> names.addAll(it.listeners().keySet()));
    return names;
  }

  private static boolean isCurrent(BrokerRegistration known, NodeInfo node, Set<String> listeners) {
    Endpoint address = Endpoint.of(node);
    return known.listeners().keySet().equals(listeners)
        && known.rack().equals(Optional.ofNullable(address.rack()))
        && known.nodes().stream()
            .allMatch(it -> it.host().equals(address.host()) && it.port() == address.port());
  }

  /** It claims only the features' present levels, so Kafka refuses to raise any of them. */
  private void register(NodeInfo node, Set<String> listeners, KafkaView view) {
    Endpoint address = Endpoint.of(node);
    var request =
        new BrokerRegistrationRequestData()
            .setBrokerId(node.getId())
            .setClusterId(kafka.clusterId())
            .setIncarnationId(KafkaView.incarnationOf(realmId, node.getId()))

            // Java takes a broker with two racks for two brokers, and mixes up their fetch
            // sessions.
            .setRack(address.rack())
            .setLogDirs(List.of(new Uuid(DIRECTORY, node.getId())));
    for (String name : listeners) {
      request
          .listeners()
          .add(
              new BrokerRegistrationRequestData.Listener()
                  .setName(name)
                  .setHost(address.host())
                  .setPort(address.port())
                  .setSecurityProtocol(port.protocol().id));
    }
    var levels = new TreeMap<>(view.image().features().finalizedVersions());
    levels.put(
        MetadataVersion.FEATURE_NAME,
        view.image().features().metadataVersionOrThrow().featureLevel());
    levels.forEach(
        (name, level) ->
            request
                .features()
                .add(
                    new BrokerRegistrationRequestData.Feature()
                        .setName(name)
                        .setMinSupportedVersion(level)
                        .setMaxSupportedVersion(level)));
    calls.send(new BrokerRegistrationRequest.Builder(request));
  }

  private void heartbeat(
      BrokerRegistration broker, boolean isUp, boolean cordoned, KafkaView view) {
    var request =
        new BrokerHeartbeatRequestData()
            .setBrokerId(broker.id())
            .setBrokerEpoch(broker.epoch())
            .setCurrentMetadataOffset(view.offset())
            .setWantFence(!isUp);
    if (hasCordons(view)) {
      request.setCordonedLogDirs(cordoned ? broker.directories() : List.of());
    }
    calls.send(new BrokerHeartbeatRequest.Builder(request));
  }

  private static boolean hasCordons(KafkaView view) {
    return view.image().features().metadataVersionOrThrow().isAtLeast(MetadataVersion.IBP_4_3_IV0);
  }
}
