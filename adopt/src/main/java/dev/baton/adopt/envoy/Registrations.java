package dev.baton.adopt.envoy;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.OwnListeners;
import dev.baton.core.model.Listeners;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeInfo;
import dev.baton.kafka.routing.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.message.BrokerRegistrationRequestData;
import org.apache.kafka.common.message.UnregisterBrokerRequestData;
import org.apache.kafka.common.requests.BrokerHeartbeatRequest;
import org.apache.kafka.common.requests.BrokerRegistrationRequest;
import org.apache.kafka.common.requests.UnregisterBrokerRequest;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.server.common.MetadataVersion;

/**
 * Registers Baton's nodes with Kafka's controller, and sends their heartbeats. A node's incarnation
 * id never changes, so registering again keeps its broker epoch and its places in ISRs.
 */
final class Registrations {
  /** "BatonDir". Kafka wants each broker to name a log directory. */
  private static final long DIRECTORY = 0x4261746f6e446972L;

  private static final long LIFTED_MS = 1_000;

  private final KafkaCluster kafka;
  private final ControllerCalls calls;
  private final OwnListeners own;
  private final long realmId;
  private final Scheduler scheduler;
  private final Map<Integer, Long> liftedAtMs = new HashMap<>();

  Registrations(
      KafkaCluster kafka,
      ControllerCalls calls,
      OwnListeners own,
      long realmId,
      Scheduler scheduler) {
    this.kafka = kafka;
    this.calls = calls;
    this.own = own;
    this.realmId = realmId;
    this.scheduler = scheduler;
  }

  /** A node that is down is fenced at once, so that Kafka's brokers cease to send clients there. */
  void keep(NodeInfo node, boolean isUp, KafkaView view) {
    BrokerRegistration known = view.image().cluster().broker(node.getId());
    if (view.image().cluster().controllers().containsKey(node.getId())
        || (known != null && !isOurs(known))) {
      return; // Kafka would give Baton's node the partitions of its own broker, if that is down.
    }
    if (!calls.isIdle(laneOf(node.getId()))) {
      return;
    }
    Map<String, Endpoint> addresses = addressesOf(node, own, view);
    if (!addresses.isEmpty() && (known == null ? isUp : !isCurrent(known, addresses))) {
      var request = registration(node, realmId, own, view).setClusterId(kafka.clusterId());
      var _ = calls.send(laneOf(node.getId()), new BrokerRegistrationRequest.Builder(request));
    }
    if (known != null) {
      var _ = heartbeat(known, isUp, view);
    }
  }

  /**
   * A cordon keeps Kafka from creating partitions on a node, but also refuses any reassignment that
   * names it. So it is lifted for a moment. The result completes once Kafka has been told.
   */
  CompletableFuture<?> liftCordons(List<Integer> nodes, IntPredicate isUp, KafkaView view) {
    var told = new ArrayList<CompletableFuture<?>>();
    for (int node : nodes) {
      BrokerRegistration known = view.image().cluster().broker(node);
      boolean isLifted = !isCordoned(node) && known.hasUncordonedDirs();
      liftedAtMs.put(node, scheduler.nowMs());
      if (hasCordons(view) && !isLifted) {
        told.add(heartbeat(known, isUp.test(node), view));
      }
    }
    return CompletableFuture.allOf(told.toArray(CompletableFuture<?>[]::new));
  }

  void remove(int node) {
    if (calls.isIdle(laneOf(node))) {
      var _ =
          calls.send(
              laneOf(node),
              new UnregisterBrokerRequest.Builder(
                  new UnregisterBrokerRequestData().setBrokerId(node)));
    }
  }

  private static String laneOf(int node) {
    return "node " + node;
  }

  private boolean isCordoned(int node) {
    Long sinceMs = liftedAtMs.get(node);
    return sinceMs == null || scheduler.nowMs() - sinceMs > LIFTED_MS;
  }

  private boolean isOurs(BrokerRegistration broker) {
    return broker.incarnationId().equals(KafkaView.incarnationOf(realmId, broker.id()));
  }

  /** By the names of Kafka's listeners. Empty if the node would turn the clients of any away. */
  private static Map<String, Endpoint> addressesOf(
      NodeInfo node, OwnListeners own, KafkaView view) {
    var addresses = new TreeMap<String, Endpoint>();
    for (String name : view.listenerNames()) {
      String address = Listeners.addressFor(node, own.standInFor(name));
      if (address == null) {
        return Map.of();
      }
      addresses.put(name, Endpoint.at(address, node));
    }
    return addresses;
  }

  private static boolean isCurrent(BrokerRegistration known, Map<String, Endpoint> addresses) {
    var registered = new HashMap<String, Endpoint>();
    known
        .listeners()
        .forEach(
            (name, it) ->
                registered.put(
                    name,
                    new Endpoint(known.id(), it.host(), it.port(), known.rack().orElse(null))));
    return registered.equals(addresses);
  }

  /**
   * It claims only the features' present levels, so Kafka refuses to raise any of them. The
   * quorum's own level is not in the image, and Baton follows a static quorum as it does a dynamic
   * one.
   */
  static BrokerRegistrationRequestData registration(
      NodeInfo node, long realmId, OwnListeners own, KafkaView view) {

    var request =
        new BrokerRegistrationRequestData()
            .setBrokerId(node.getId())
            .setIncarnationId(KafkaView.incarnationOf(realmId, node.getId()))

            // Java takes a broker with two racks for two brokers, and mixes up their fetch
            // sessions.
            .setRack(Endpoint.of(node).rack())
            .setLogDirs(List.of(new Uuid(DIRECTORY, node.getId())));
    addressesOf(node, own, view)
        .forEach(
            (name, address) ->
                request
                    .listeners()
                    .add(
                        new BrokerRegistrationRequestData.Listener()
                            .setName(name)
                            .setHost(address.host())
                            .setPort(address.port())
                            .setSecurityProtocol(
                                SecurityProtocol.forName(own.standInFor(name).getProtocol()).id)));
    var levels = new TreeMap<>(view.image().features().finalizedVersions());
    levels.put(
        MetadataVersion.FEATURE_NAME,
        view.image().features().metadataVersionOrThrow().featureLevel());
    levels.forEach((name, level) -> request.features().add(feature(name, level, level)));
    request
        .features()
        .add(
            feature(
                KRaftVersion.FEATURE_NAME,
                KRaftVersion.KRAFT_VERSION_0.featureLevel(),
                KRaftVersion.KRAFT_VERSION_1.featureLevel()));
    return request;
  }

  private static BrokerRegistrationRequestData.Feature feature(String name, short min, short max) {
    return new BrokerRegistrationRequestData.Feature()
        .setName(name)
        .setMinSupportedVersion(min)
        .setMaxSupportedVersion(max);
  }

  private CompletableFuture<Void> heartbeat(
      BrokerRegistration broker, boolean isUp, KafkaView view) {
    var request =
        new BrokerHeartbeatRequestData()
            .setBrokerId(broker.id())
            .setBrokerEpoch(broker.epoch())
            .setCurrentMetadataOffset(view.offset())
            .setWantFence(!isUp);
    if (hasCordons(view)) {
      request.setCordonedLogDirs(isCordoned(broker.id()) ? broker.directories() : List.of());
    }
    return calls.send(laneOf(broker.id()), new BrokerHeartbeatRequest.Builder(request));
  }

  private static boolean hasCordons(KafkaView view) {
    return view.image().features().metadataVersionOrThrow().isAtLeast(MetadataVersion.IBP_4_3_IV0);
  }
}
