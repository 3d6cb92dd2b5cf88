package dev.baton.cli.endtoend;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;

/** Stands before Kafka's controllers, and can keep one broker from reading their metadata log. */
final class ControllerProxy implements AutoCloseable {
  private final TestKafka kafka;
  private final int broker;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final CompletableFuture<Void> healed = new CompletableFuture<>();
  private volatile boolean armed;
  private volatile boolean deaf;

  private final AtomicReference<Trap> trap = new AtomicReference<>();

  private record Trap(BiPredicate<RequestHeader, String> matches, Runnable action) {}

  interface Pump {
    void run() throws IOException;
  }

  ControllerProxy(TestKafka kafka, int broker) throws IOException {
    this.kafka = kafka;
    this.broker = broker;
    for (int controller : TestKafka.BROKERS) {
      var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
      listeners.add(listener);
      inBackground(
          () -> {
            while (true) {
              Socket client = listener.accept();
              inBackground(() -> forward(client, kafka.controllerPort(controller)));
            }
          });
    }
  }

  /** The lines that make a node of Kafka reach the controllers only through this. */
  String settings(int node) {
    String voters =
        TestKafka.BROKERS.stream()
            .map(it -> it + "@" + address(it))
            .collect(Collectors.joining(","));
    String own = node < listeners.size() ? ",CONTROLLER://" + address(node) : "";
    return "controller.quorum.voters=%s%nadvertised.listeners=PLAINTEXT://%s%s%n"
        .formatted(voters, kafka.address(node), own);
  }

  /** The same for Baton, whose nodes go back to these addresses whenever they lose a controller. */
  Map<String, String> properties() {
    return Map.of(
        "bootstrap.controllers",
        TestKafka.BROKERS.stream().map(this::address).collect(Collectors.joining(",")));
  }

  /** The broker then learns of nothing after it has added Baton's node to the ISR. */
  void deafenAtNextIsrChange() {
    armed = true;
  }

  /**
   * Runs the action once, when a request has left its sender and has yet to reach the controller.
   *
   * @param matches gets the request's header, and its body as text
   */
  Future<?> beforeNext(BiPredicate<RequestHeader, String> matches, Callable<?> action) {
    var task = new FutureTask<>(action);
    trap.set(new Trap(matches, task));
    return task;
  }

  void heal() {
    healed.complete(null);
  }

  @Override
  public void close() throws IOException {
    heal();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private String address(int controller) {
    return "127.0.0.1:" + listeners.get(controller).getLocalPort();
  }

  private void forward(Socket client, int port) throws IOException {
    try (client;
        var server = new Socket(InetAddress.getLoopbackAddress(), port)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      var isBrokersFeed = new AtomicBoolean();
      inBackground(
          () ->
              pass(
                  server,
                  client,
                  _ -> {
                    if (deaf && isBrokersFeed.get()) {
                      healed.join();
                    }
                  }));
      pass(
          client,
          server,
          request -> {
            RequestHeader header = RequestHeader.parse(request);
            springTrap(header, request);
            isBrokersFeed.set(header.clientId().equals("raft-client-" + broker));
            if (armed && header.apiKey() == ApiKeys.ALTER_PARTITION) {
              deaf = true;
            }
          });
    }
  }

  private void springTrap(RequestHeader header, ByteBuffer request) {
    Trap set = trap.get();
    if (set != null) {
      ApiMessage body = header.apiKey().messageType.newRequest();
      body.read(new ByteBufferAccessor(request), header.apiVersion());
      if (set.matches().test(header, body.toString()) && trap.compareAndSet(set, null)) {
        set.action().run();
      }
    }
  }

  static void pass(Socket from, Socket to, Consumer<ByteBuffer> beforeEach) throws IOException {
    try (to) {
      var in = new DataInputStream(from.getInputStream());
      while (true) {
        var frame = new byte[in.readInt()];
        in.readFully(frame);
        beforeEach.accept(ByteBuffer.wrap(frame));
        to.getOutputStream()
            .write(
                ByteBuffer.allocate(Integer.BYTES + frame.length)
                    .putInt(frame.length)
                    .put(frame)
                    .array());
      }
    }
  }

  static void inBackground(Pump pump) {
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                pump.run();
              } catch (IOException _) {
                // A closed socket is how each of them ends.
              }
            });
  }
}
