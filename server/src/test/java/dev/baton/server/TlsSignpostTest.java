package dev.baton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.kafka.socket.Introduction;
import dev.baton.server.net.Address;
import dev.baton.server.security.Authority;
import dev.baton.server.signpost.Signpost;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The signpost that a node with TLS becomes. */
@Timeout(60)
class TlsSignpostTest {
  private static final int GREETING = 42;

  private final Authority authority = Authority.create("test");
  @AutoClose private final ServerSocket one = Loopback.listen();
  @AutoClose private final ServerSocket other = Loopback.listen();
  @AutoClose private final Socket oldPort = Loopback.deadPort();
  private final Address old = Address.parse(Loopback.address(oldPort.getLocalPort()));

  TlsSignpostTest() throws IOException, GeneralSecurityException {}

  @Test
  void aClientIsClosedRatherThanShownTheWrongCertificate() throws Exception {
    try (var _ = Signpost.start(List.of(old), List.of(serve(one, "new.example")), "old.example")) {
      assertThatThrownBy(() -> greetingFrom("old.example"))
          .isInstanceOf(IOException.class)
          .extracting(Throwable::getCause)
          .matches(cause -> !(cause instanceof CertificateException));
    }
  }

  @Test
  void clientsGoToTheNodesThatNameTheHostThatTheyDialled() throws Exception {
    List<Address> nodes = List.of(serve(one, "old.example"), serve(other, "*.kafka.example"));
    try (var _ = Signpost.start(List.of(old), nodes, "old.example")) {
      for (String host :
          List.of("old.example", "old.example", "a.kafka.example", "b.kafka.example")) {
        assertThat(greetingFrom(host)).isEqualTo(GREETING);
      }
    }
  }

  private int greetingFrom(String host) throws IOException {
    SSLSocketFactory sockets =
        sockets(SslContextBuilder.forClient().trustManager(authority.identity().certificate()));
    try (var client =
        (SSLSocket) sockets.createSocket(Loopback.connect(old.port()), host, old.port(), true)) {
      SSLParameters checked = client.getSSLParameters();
      checked.setEndpointIdentificationAlgorithm("HTTPS");
      client.setSSLParameters(checked);
      client.startHandshake();
      return client.getInputStream().read();
    }
  }

  private Address serve(ServerSocket port, String host) throws Exception {
    Authority.Identity identity = authority.issue("node", List.of(host), Duration.ofDays(1));
    SSLSocketFactory sockets =
        sockets(SslContextBuilder.forServer(identity.key(), identity.certificate()));
    Thread.startVirtualThread(
        () -> {
          while (!port.isClosed()) {
            try (Socket client = afterAnyIntroduction(port.accept(), sockets)) {
              client.getOutputStream().write(GREETING);
              client.getInputStream().read();
            } catch (IOException _) {
              // The client has gone, or the test is over.
            }
          }
        });
    return Address.parse(Loopback.address(port.getLocalPort()));
  }

  private static Socket afterAnyIntroduction(Socket plain, SSLSocketFactory sockets)
      throws IOException {
    byte[] introduction = Introduction.of(plain.getInetAddress());
    byte[] first = plain.getInputStream().readNBytes(introduction.length);
    if (Arrays.equals(first, introduction)) {
      plain.getOutputStream().write(first, 0, Introduction.ECHOED_BYTES);
      first = new byte[0];
    }
    return sockets.createSocket(plain, new ByteArrayInputStream(first), true);
  }

  private static SSLSocketFactory sockets(SslContextBuilder context) throws IOException {
    return ((JdkSslContext) context.sslProvider(SslProvider.JDK).build())
        .context()
        .getSocketFactory();
  }
}
