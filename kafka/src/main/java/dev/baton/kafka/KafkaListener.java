package dev.baton.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Invariants;
import dev.baton.core.proto.NodeStats;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.login.SaslSettings;
import dev.baton.kafka.metrics.PortCounts;
import dev.baton.kafka.socket.Platform;
import dev.baton.kafka.socket.TlsPort;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.stream.StreamSupport;

/** A node's Kafka port: its sockets, and the {@link KafkaService} behind them. */
public final class KafkaListener implements AutoCloseable {
  /** After a drain of 25 s, this still fits into the 30 s that a supervisor waits. */
  private static final long LAST_ANSWERS_MS = 2_000;

  private final KafkaService service;
  private final SocketAcceptor sockets;
  private final Port port;

  private KafkaListener(KafkaService service, SocketAcceptor sockets, Port port) {
    this.service = service;
    this.sockets = sockets;
    this.port = port;
  }

  /**
   * Binds the port. Call it off the protocol loop, once the node may serve.
   *
   * @param server names the loop that accepts and the client loops, which must use epoll
   * @param sasl how clients log in, if they must
   * @param adopted the Kafka cluster that the realm takes over, if it does
   * @throws UncheckedIOException if the address cannot be bound
   */
  public static KafkaListener start(
      Broker broker,
      EventLoop protocolLoop,
      ServerBootstrap server,
      InetSocketAddress bind,
      Optional<TlsPort> tls,
      Optional<SaslSettings> sasl,
      Optional<KafkaSide> adopted) {
    Invariants.check(!protocolLoop.inEventLoop(), "the listener starts off the protocol loop");
    List<EventLoop> clientLoops = loopsOf(server.config().childGroup());
    var loops = new KafkaService.Loops(protocolLoop, clientLoops, loopsOf(server.config().group()));
    var service = new KafkaService(broker, loops, Platform.SYSTEM, tls, sasl, adopted);
    var sockets = new SocketAcceptor(service.acceptor(), clientLoops);
    // Netty insists on a handler for the accepted channels, though the acceptor passes none on.
    server.handler(sockets).childHandler(new ChannelInboundHandlerAdapter());
    try {
      var port = new Port(broker, server, bind);
      service.onStarved(port::pause);
      protocolLoop.execute(() -> port.keepReporting(service.acceptor()));
      service.attachTo(broker);
      return new KafkaListener(service, sockets, port);
    } catch (UncheckedIOException e) {
      service.close();
      throw e;
    }
  }

  public InetSocketAddress address() {
    return port.address();
  }

  /** Answered on the protocol loop. */
  public void addStats(NodeStats.Builder stats, Runnable done) {
    service.addStats(stats, done);
  }

  /** Any thread may ask. */
  public PortCounts counts() {
    return service.acceptor().counts();
  }

  /** Why every client is turned away, if that is so. */
  public Optional<String> whyRefusing() {
    return service.whyRefusing();
  }

  /**
   * For a planned end. Starts no more requests, and waits a little for the writes under way to be
   * answered, as their producers would store them again. Call it off the event loops.
   */
  public void dismissClients() {
    port.close();
    try {
      var _ = service.dismissClients().await(LAST_ANSWERS_MS, MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Drops all clients. Call it off the event loops, while they still run. */
  @Override
  public void close() {
    port.close();
    sockets.closeSockets();
    service.close();
  }

  private static List<EventLoop> loopsOf(EventLoopGroup group) {
    return StreamSupport.stream(group.spliterator(), false).map(EventLoop.class::cast).toList();
  }
}
