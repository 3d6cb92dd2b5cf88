package dev.baton.server;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Listeners;
import dev.baton.core.proto.ListenerInfo;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeStats;
import dev.baton.kafka.KafkaListener;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.listener.PortSettings;
import dev.baton.kafka.metrics.PortCounts;
import dev.baton.server.net.Address;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.Sockets;
import dev.baton.server.signpost.Signpost;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Kafka port. It is closed while the node starts, so that clients are refused at once and ask
 * another. Once the node is retired, it is a {@link Signpost}: running clients go back to their
 * bootstrap addresses after a fault. One thread opens and closes it.
 */
final class KafkaPort {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaPort.class);

  private final PortSettings settings;
  private final ProtocolLoop protocolLoop;
  private final EventLoopGroup acceptLoop;
  private final EventLoopGroup clientLoops;
  private volatile @Nullable KafkaListener listener;
  private final List<Signpost> signposts = new ArrayList<>();

  KafkaPort(
      PortSettings settings,
      ProtocolLoop protocolLoop,
      EventLoopGroup acceptLoop,
      EventLoopGroup clientLoops) {
    this.settings = settings;
    this.protocolLoop = protocolLoop;
    this.acceptLoop = acceptLoop;
    this.clientLoops = clientLoops;
  }

  boolean isOpen() {
    return listener != null;
  }

  void open(Broker broker, Optional<KafkaSide> adopted) throws StartupException {
    if (isOpen()) {
      return;
    }
    try {
      listener =
          KafkaListener.start(
              broker,
              protocolLoop,
              Sockets.server(acceptLoop, clientLoops, protocolLoop::fail),
              settings,
              adopted);
    } catch (UncheckedIOException e) {
      throw new StartupException(String.valueOf(e.getMessage()));
    }
    for (Listener each : settings.listeners()) {
      LOG.info(
          "Serving Kafka clients on port {}: {}",
          each.bind().getPort(),
          Listeners.describe(each.info()));
    }
  }

  /** Any thread but an event loop may call it. */
  void dismissClients() {
    KafkaListener open = listener;
    if (open != null) {
      open.dismissClients();
    }
  }

  /** Drops all clients, and passes those that come from now on through to the given nodes. */
  void becomeSignpost(List<NodeInfo> nodes) throws StartupException {
    dismissClients();
    close();
    for (Listener each : settings.listeners()) {
      signposts.add(signpost(each, nodes));
    }
  }

  /** It leads to the same listener of the other nodes. It cannot see a client's SASL mechanism. */
  private static Signpost signpost(Listener listener, List<NodeInfo> nodes)
      throws StartupException {
    ListenerInfo own = listener.info().toBuilder().clearMechanisms().build();
    List<Address> targets =
        nodes.stream()
            .flatMap(node -> Stream.ofNullable(Listeners.addressFor(node, own)))
            .filter(address -> !address.equals(own.getAddress()))
            .map(Address::parse)
            .toList();
    try {
      return Signpost.start(
          List.of(new Address(listener.bind().getHostString(), listener.bind().getPort())),
          targets,
          listener.tls() == null ? null : Address.parse(own.getAddress()).host());
    } catch (IOException e) {
      throw new StartupException(String.valueOf(e.getMessage()));
    }
  }

  void closeSignpost() {
    signposts.forEach(Signpost::close);
  }

  /** For the protocol loop. */
  void addStats(NodeStats.Builder stats, Runnable done) {
    KafkaListener open = listener;
    if (open != null) {
      open.addStats(stats, done);
    } else {
      done.run();
    }
  }

  /** For the protocol loop. */
  Optional<String> whyRefusing() {
    return Optional.ofNullable(listener).flatMap(KafkaListener::whyRefusing);
  }

  /** Any thread may ask. */
  PortCounts counts() {
    KafkaListener open = listener;
    return open == null ? PortCounts.NONE : open.counts();
  }

  void close() {
    KafkaListener open = listener;
    if (open != null) {
      listener = null;
      open.close();
      LOG.info("Closed the Kafka port");
    }
  }
}
