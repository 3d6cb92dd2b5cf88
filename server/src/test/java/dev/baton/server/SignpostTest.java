package dev.baton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.server.net.Address;
import dev.baton.server.signpost.Signpost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SignpostTest {
  @AutoClose private final ServerSocket node = listen();
  private final Address old = unused();

  SignpostTest() throws IOException {}

  @Test
  void skipsADeadNodeAndPassesOnItsClose() throws IOException {
    try (var _ = Signpost.start(List.of(old), List.of(unused(), addressOf(node)));
        Socket client = Loopback.connect(old.port());
        Socket served = node.accept()) {
      served.getOutputStream().write("last answer".getBytes(UTF_8));
      served.shutdownOutput();
      assertThat(client.getInputStream()).hasContent("last answer");
    }
  }

  @Test
  void answersReachAClientThatHasFinishedSending() throws IOException {
    try (var _ = Signpost.start(List.of(old), List.of(addressOf(node)));
        Socket client = Loopback.connect(old.port())) {
      client.getOutputStream().write("request".getBytes(UTF_8));
      client.shutdownOutput();
      try (Socket served = node.accept()) {
        served.getOutputStream().write(served.getInputStream().readAllBytes());
      }
      assertThat(client.getInputStream()).hasContent("request");
    }
  }

  @Test
  void dropsAClientWhenNoNodeAnswers() throws IOException {
    try (var _ = Signpost.start(List.of(old), List.of(unused()));
        Socket client = Loopback.connect(old.port())) {
      assertThat(client.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void refusesAnAddressInUseAndALoop() {
    Address taken = addressOf(node);
    assertThatThrownBy(() -> Signpost.start(List.of(taken), List.of(old)))
        .hasMessageStartingWith("cannot listen on " + taken);
    assertThatThrownBy(() -> Signpost.start(List.of(old), List.of(old)))
        .hasMessageContaining("cannot point to itself");
  }

  private static ServerSocket listen() throws IOException {
    return new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  }

  private static Address unused() throws IOException {
    try (ServerSocket port = listen()) {
      return addressOf(port);
    }
  }

  private static Address addressOf(ServerSocket port) {
    return new Address(port.getInetAddress().getHostAddress(), port.getLocalPort());
  }
}
