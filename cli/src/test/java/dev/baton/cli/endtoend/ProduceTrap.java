package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.Utils;

/** Stands before one broker, and delays the first produce request that has a certain value. */
final class ProduceTrap implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final CompletableFuture<Void> sprung = new CompletableFuture<>();
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private final String value;

  ProduceTrap(String broker, String value) throws IOException {
    this.value = value;
    ControllerProxy.inBackground(
        () -> {
          while (true) {
            Socket client = listener.accept();
            ControllerProxy.inBackground(() -> forward(client, broker));
          }
        });
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  boolean hasSprung() {
    return sprung.isDone();
  }

  /** The delayed request then reaches the broker, even if its sender has died. */
  void open() {
    opened.complete(null);
  }

  @Override
  public void close() throws IOException {
    open();
    listener.close();
  }

  private void forward(Socket client, String broker) throws IOException {
    try (client;
        var server = new Socket(Utils.getHost(broker), Utils.getPort(broker))) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      ControllerProxy.inBackground(() -> ControllerProxy.pass(server, client, _ -> {}));
      ControllerProxy.pass(client, server, this::delay);
    }
  }

  private void delay(ByteBuffer request) {
    if (request.getShort(0) == ApiKeys.PRODUCE.id
        && ISO_8859_1.decode(request).toString().contains(value)
        && sprung.complete(null)) {
      opened.join();
    }
  }
}
