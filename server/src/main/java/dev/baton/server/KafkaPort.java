package dev.baton.server;

import dev.baton.core.api.Broker;
import dev.baton.core.proto.NodeStats;
import dev.baton.kafka.KafkaListener;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.login.SaslSettings;
import dev.baton.kafka.metrics.PortCounts;
import dev.baton.kafka.socket.TlsPort;
import dev.baton.server.net.Address;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.Sockets;
import dev.baton.server.signpost.Signpost;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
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

  private final InetSocketAddress address;
  private final String advertised;
  private final Optional<TlsPort> tls;
  private final Optional<SaslSettings> sasl;
  private final ProtocolLoop protocolLoop;
  private final EventLoopGroup acceptLoop;
  private final EventLoopGroup clientLoops;
  private volatile @Nullable KafkaListener listener;
  private @Nullable Signpost signpost;

  KafkaPort(
      NodeConfig.Endpoint config,
      Optional<TlsPort> tls,
      Optional<SaslSettings> sasl,
      ProtocolLoop protocolLoop,
      EventLoopGroup acceptLoop,
      EventLoopGroup clientLoops) {
    this.address = config.listen();
    this.advertised = config.advertise().toString();
    this.tls = tls;
    this.sasl = sasl;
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
              address,
              tls,
              sasl,
              adopted);
    } catch (UncheckedIOException e) {
      throw new StartupException(String.valueOf(e.getMessage()));
    }
    LOG.info("Serving Kafka clients on port {}", address.getPort());
  }

  /** Any thread but an event loop may call it. */
  void dismissClients() {
    KafkaListener open = listener;
    if (open != null) {
      open.dismissClients();
    }
  }

  /** Drops all clients, and passes those that come from now on through to the given nodes. */
  void becomeSignpost(List<String> nodes) throws StartupException {
    dismissClients();
    close();
    List<Address> targets =
        nodes.stream().filter(node -> !node.equals(advertised)).map(Address::parse).toList();
    try {
      signpost =
          Signpost.start(
              List.of(new Address(address.getHostString(), address.getPort())),
              targets,
              tls.isPresent() ? Address.parse(advertised).host() : null);
    } catch (IOException e) {
      throw new StartupException(String.valueOf(e.getMessage()));
    }
  }

  void closeSignpost() {
    if (signpost != null) {
      signpost.close();
    }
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
