package dev.baton.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Invariants;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeStats;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.listener.PortSettings;
import dev.baton.kafka.metrics.PortCounts;
import dev.baton.kafka.socket.Platform;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.StreamSupport;

/**
 * A node's Kafka port: the sockets of all its listeners, and the {@link KafkaService} behind them.
 */
public final class KafkaListener implements AutoCloseable {
  /** By then a write that is held through a stall has its outcome. */
  private static final long LAST_ANSWERS_MS = NodeDirectory.STALL_MS + 1_000;

  private final KafkaService service;
  private final SocketAcceptor sockets;
  private final List<Port> ports;

  private KafkaListener(KafkaService service, SocketAcceptor sockets, List<Port> ports) {
    this.service = service;
    this.sockets = sockets;
    this.ports = ports;
  }

  /**
   * Binds every listener. Call it off the protocol loop, once the node may serve.
   *
   * @param server names the loop that accepts and the client loops, which must use epoll
   * @param adopted the Kafka cluster that the realm takes over, if it does
   * @throws UncheckedIOException if an address cannot be bound
   */
  public static KafkaListener start(
      Broker broker,
      EventLoop protocolLoop,
      ServerBootstrap server,
      PortSettings settings,
      Optional<KafkaSide> adopted) {
    Invariants.check(!protocolLoop.inEventLoop(), "the listener starts off the protocol loop");
    List<EventLoop> clientLoops = loopsOf(server.config().childGroup());
    var loops = new KafkaService.Loops(protocolLoop, clientLoops, loopsOf(server.config().group()));
    var service = new KafkaService(broker, loops, Platform.SYSTEM, settings, adopted);
    var sockets = new SocketAcceptor(service.acceptor(), clientLoops);
    // Netty insists on a handler for the accepted channels, though the acceptor passes none on.
    server.childHandler(new ChannelInboundHandlerAdapter());
    var ports = new ArrayList<Port>();
    var started = new KafkaListener(service, sockets, ports);
    try {
      for (Listener each : settings.listeners()) {
        ports.add(new Port(broker, server.clone().handler(sockets.handlerFor(each)), each.bind()));
      }
    } catch (UncheckedIOException e) {
      started.close();
      throw e;
    }
    service.onStarved(() -> ports.forEach(Port::pause));
    protocolLoop.execute(() -> ports.getFirst().keepReporting(service.acceptor()));
    service.attachTo(broker);
    return started;
  }

  /** In the order of the listeners. */
  public List<InetSocketAddress> addresses() {
    return ports.stream().map(Port::address).toList();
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
   * For a planned end. Starts no more requests, and waits for the writes under way to be answered,
   * as their producers would store them again. Call it off the event loops.
   */
  public void dismissClients() {
    ports.forEach(Port::close);
    try {
      var _ = service.dismissClients().await(LAST_ANSWERS_MS, MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Drops all clients. Call it off the event loops, while they still run. */
  @Override
  public void close() {
    ports.forEach(Port::close);
    sockets.closeSockets();
    service.close();
  }

  private static List<EventLoop> loopsOf(EventLoopGroup group) {
    return StreamSupport.stream(group.spliterator(), false).map(EventLoop.class::cast).toList();
  }
}
