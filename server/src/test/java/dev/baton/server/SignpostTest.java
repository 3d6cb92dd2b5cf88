package dev.baton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.kafka.socket.Introduction;
import dev.baton.server.net.Address;
import dev.baton.server.signpost.Signpost;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SignpostTest {
  private static final byte[] INTRODUCTION = Introduction.of(Loopback.ANY_PORT.getAddress());

  @AutoClose private final ServerSocket node = Loopback.listen();
  @AutoClose private final Socket oldPort = Loopback.deadPort();
  @AutoClose private final Socket deadPort = Loopback.deadPort();
  private final Address old = at(oldPort.getLocalPort());
  private final Address dead = at(deadPort.getLocalPort());
  private final Address live = at(node.getLocalPort());

  SignpostTest() throws IOException {}

  @Test
  void skipsADeadNodeAndPassesOnItsClose() throws IOException {
    try (var _ = Signpost.start(List.of(old), List.of(dead, live));
        Socket client = Loopback.connect(old.port());
        Socket served = acceptIntroduced()) {
      served.getOutputStream().write("last answer".getBytes(UTF_8));
      served.shutdownOutput();
      assertThat(client.getInputStream()).hasContent("last answer");
    }
  }

  @Test
  void answersReachAClientThatHasFinishedSending() throws IOException {
    try (var _ = Signpost.start(List.of(old), List.of(live));
        Socket client = Loopback.connect(old.port())) {
      client.getOutputStream().write("request".getBytes(UTF_8));
      client.shutdownOutput();
      try (Socket served = acceptIntroduced()) {
        served.getOutputStream().write(served.getInputStream().readAllBytes());
      }
      assertThat(client.getInputStream()).hasContent("request");
    }
  }

  @Test
  void dropsAClientWhenNoNodeAnswers() throws IOException {
    try (var _ = Signpost.start(List.of(old), List.of(dead));
        Socket client = Loopback.connect(old.port())) {
      client.getOutputStream().write("request".getBytes(UTF_8));
      assertThat(client.getInputStream().read()).isEqualTo(-1);
    }
  }

  /**
   * A signpost of feature level 5 would take a bare close for a node that knows no introductions.
   */
  @Test
  void butTellsAnotherSignpostSo() throws IOException {
    try (var _ = Signpost.start(List.of(old), List.of(dead));
        Socket other = Loopback.connect(old.port())) {
      other.getOutputStream().write(INTRODUCTION);
      assertThat(other.getInputStream()).hasBinaryContent(new byte[] {Introduction.REFUSAL});
    }
  }

  @Test
  void everyAddressOfANameIsTried() throws IOException {
    var named = new Address(TestNames.FIRST_IS_DOWN, live.port());
    try (var _ = Signpost.start(List.of(old), List.of(named));
        Socket _ = Loopback.connect(old.port())) {
      acceptIntroduced().close();
    }
  }

  @Test
  void aSignpostThatSaysSoIsPassedOver() throws IOException {
    try (ServerSocket other = Loopback.listen();
        var _ = Signpost.start(List.of(old), List.of(at(other.getLocalPort()), live));
        Socket _ = Loopback.connect(old.port())) {
      Thread.startVirtualThread(() -> refuseAll(other));

      acceptIntroduced().close();
    }
  }

  private static void refuseAll(ServerSocket signpost) {
    while (!signpost.isClosed()) {
      try (Socket refused = signpost.accept()) {
        var _ = refused.getInputStream().readNBytes(INTRODUCTION.length);
        refused.getOutputStream().write(Introduction.REFUSAL);
      } catch (IOException _) {
        // The dialler has gone, or the test is over.
      }
    }
  }

  @Test
  void refusesAnAddressInUseAndALoop() {
    assertThatThrownBy(() -> Signpost.start(List.of(live), List.of(old)))
        .hasMessageStartingWith("cannot listen on " + live);
    assertThatThrownBy(() -> Signpost.start(List.of(old), List.of(old)))
        .hasMessageContaining("cannot point to itself");
  }

  private Socket acceptIntroduced() throws IOException {
    Socket served = node.accept();
    assertThat(served.getInputStream().readNBytes(INTRODUCTION.length)).isEqualTo(INTRODUCTION);
    served.getOutputStream().write(INTRODUCTION, 0, Introduction.ECHOED_BYTES);
    return served;
  }

  private static Address at(int port) {
    return Address.parse(Loopback.address(port));
  }
}
