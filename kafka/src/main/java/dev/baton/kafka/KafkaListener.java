package dev.baton.kafka;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Invariants;
import dev.baton.core.proto.ClientKind;
import dev.baton.core.proto.Vitals;
import dev.baton.kafka.login.SaslSettings;
import dev.baton.kafka.wire.AcceptTime;
import dev.baton.kafka.wire.Acceptor;
import dev.baton.kafka.wire.ClientKinds;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;

/**
 * A node's Kafka port. Sockets, parsing, the checking of batches and encoding run on the client
 * loops. Whatever touches the {@link Broker} runs on the protocol loop, which may be one of them.
 */
public final class KafkaListener implements AutoCloseable {
  private final EventLoop protocolLoop;
  private final Services services;
  private final Acceptor acceptor;
  private final Channel port;
  private final ChannelGroup sockets;

  private KafkaListener(
      EventLoop protocolLoop,
      Services services,
      Acceptor acceptor,
      Channel port,
      ChannelGroup sockets) {
    this.protocolLoop = protocolLoop;
    this.services = services;
    this.acceptor = acceptor;
    this.port = port;
    this.sockets = sockets;
  }

  /**
   * Binds the port. Call it off the protocol loop, once the node may serve.
   *
   * @param server names the client loops, the transport and its options
   * @param encrypt puts TLS on an accepted socket, if the port has it
   * @param sasl how clients log in, if they must
   * @throws UncheckedIOException if the address cannot be bound
   */
  public static KafkaListener start(
      Broker broker,
      EventLoop protocolLoop,
      ServerBootstrap server,
      InetSocketAddress bind,
      Consumer<Channel> encrypt,
      Optional<SaslSettings> sasl) {
    Invariants.check(!protocolLoop.inEventLoop(), "the listener starts off the protocol loop");
    Services services =
        protocolLoop
            .submit(() -> new Services(new GuardedBroker(broker), sasl, protocolLoop))
            .syncUninterruptibly()
            .resultNow();
    var sockets = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true);
    int clientLoops =
        (int) StreamSupport.stream(server.config().childGroup().spliterator(), false).count();
    var acceptor =
        new Acceptor(
            services.apis(), services.clients(), protocolLoop, clientLoops, sockets, encrypt);
    ChannelFuture bound =
        server
            .handler(new AcceptTime(services.clients()::nowMs))
            .childHandler(acceptor)
            .bind(bind)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      protocolLoop.execute(services::close);
      String cause = bound.cause().getMessage();
      throw new UncheckedIOException(
          "cannot listen for Kafka clients on " + bind + ": " + cause,
          new IOException(bound.cause()));
    }
    return new KafkaListener(protocolLoop, services, acceptor, bound.channel(), sockets);
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) port.localAddress();
  }

  /** Call it on the protocol loop. */
  public void addVitals(Vitals.Builder vitals) {
    services.addVitals(vitals);
    vitals.setDeferredRequests(acceptor.deferredRequests());
  }

  /** Call it on the protocol loop. */
  public List<ClientKind> clientKinds() {
    return ClientKinds.of(services.clients());
  }

  /** Why every client is turned away, if that is so. Call it on the protocol loop. */
  public Optional<String> whyRefusing() {
    return services.whyRefusing();
  }

  /** Drops all clients. Call it off the event loops, while they still run. */
  @Override
  public void close() {
    port.close().awaitUninterruptibly();
    sockets.close().awaitUninterruptibly();
    protocolLoop.execute(services::close);
  }
}
