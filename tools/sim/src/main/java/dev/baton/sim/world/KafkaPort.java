package dev.baton.sim.world;

import dev.baton.core.api.Broker;
import dev.baton.kafka.KafkaService;
import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.listener.PortSettings;
import dev.baton.kafka.socket.Platform;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.LongSupplier;

/** A process's Kafka port: the production code above the sockets, on two client loops. */
final class KafkaPort {
  private final Loop process;
  private final Timeline timeline;
  private final Dice dice;
  private final Listener listener = Listener.open(new InetSocketAddress(0));
  private final KafkaService service;

  KafkaPort(Broker broker, Loop process, Timeline timeline, Dice dice) {
    this.process = process;
    this.timeline = timeline;
    this.dice = dice;
    LongSupplier nanos = () -> timeline.nowMicros() * 1_000;
    service =
        new KafkaService(
            broker,
            new KafkaService.Loops(newLoop(), List.of(newLoop(), newLoop()), List.of()),
            new Platform(nanos, nanos, dice),
            PortSettings.of(listener));
    service.attachTo(broker);
  }

  /** The kernel completes the handshake, even while the process is paused. */
  TcpConnection connect(InetAddress from, TcpConnection.Receiver client) {
    var connection = new TcpConnection(process, timeline, dice.spread(20, 3_000), client);
    long dialledAtMs = timeline.nowMs();
    process.run(
        () -> {
          long waitedMs = timeline.nowMs() - dialledAtMs;
          if (!service.acceptor().accept(listener, from, waitedMs, connection::accept)) {
            throw new Violation("NoException", "a port has no room for a connection");
          }
        });
    return connection;
  }

  private PortLoop newLoop() {
    return new PortLoop(process, timeline, dice);
  }
}
