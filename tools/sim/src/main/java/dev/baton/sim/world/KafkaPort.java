package dev.baton.sim.world;

import dev.baton.core.api.Broker;
import dev.baton.kafka.KafkaService;
import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.listener.PortSettings;
import dev.baton.kafka.socket.Platform;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A process's Kafka port: the production code above the sockets. */
final class KafkaPort {
  /** As often as the real port. */
  private static final long REPORT_MS = 250;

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
    Hardware.Share share = process.share();
    PortLoop protocol = newLoop(share == null ? null : share.protocolLoop());
    List<PortLoop> clients =
        share == null
            ? List.of(newLoop(null), newLoop(null))
            : share.clientLoops().stream().map(this::newLoop).toList();
    service =
        new KafkaService(
            share == null ? broker : share.metered(broker),
            new KafkaService.Loops(protocol, clients, List.of()),
            new Platform(nanos, nanos, dice),
            PortSettings.of(listener));
    service.attachTo(broker);
    if (share != null) {
      keepReporting(broker);
    }
  }

  /** The kernel completes the handshake, even while the process is paused. */
  TcpConnection connect(InetAddress from, TcpConnection.Receiver client) {
    return connect(from, new TcpConnection.Delay(timeline, dice.spread(20, 3_000)), client);
  }

  TcpConnection connect(InetAddress from, TcpConnection.Path path, TcpConnection.Receiver client) {
    var connection = new TcpConnection(process, path, client);
    long dialledAtMs = timeline.nowMs();
    process.runHere(
        () -> {
          long waitedMs = timeline.nowMs() - dialledAtMs;
          if (!service.acceptor().accept(listener, from, waitedMs, connection::accept)) {
            throw new Violation("NoException", "a port has no room for a connection");
          }
        });
    return connection;
  }

  private void keepReporting(Broker broker) {
    broker.noteWriteDelays(service.acceptor().takeWriteDelays());
    process.after(REPORT_MS, () -> keepReporting(broker));
  }

  private PortLoop newLoop(@Nullable Executor thread) {
    return new PortLoop(process, timeline, dice, thread);
  }
}
