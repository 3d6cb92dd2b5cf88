package dev.baton.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.baton.server.Loopback;
import dev.baton.server.TestNames;
import dev.baton.server.net.Address;
import dev.baton.server.security.Authority;
import dev.baton.server.security.TestFiles;
import java.net.InetAddress;
import java.security.KeyStore;
import java.security.cert.Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;

class HttpCallTest {
  @Test
  void withTlsItGoesToTheChosenAddressOfAName() throws Exception {
    assertThat(callNodeCertifiedFor(TestNames.FIRST_IS_DOWN)).isEqualTo(204);
  }

  @Test
  void andStillChecksTheCertificateAgainstTheName() {
    assertThatThrownBy(() -> callNodeCertifiedFor("127.0.0.1")).isInstanceOf(SSLException.class);
  }

  private static int callNodeCertifiedFor(String host) throws Exception {
    SSLContext tls = contextFor(host);
    HttpsServer node = HttpsServer.create(Loopback.ANY_PORT, 0);
    node.setHttpsConfigurator(new HttpsConfigurator(tls));
    node.createContext("/", exchange -> exchange.sendResponseHeaders(204, -1));
    node.start();
    try {
      var name = new Address(TestNames.FIRST_IS_DOWN, node.getAddress().getPort());
      var port = new AdminPort(name, InetAddress.ofLiteral("127.0.0.1"));
      long patienceMs = 1_000L * Loopback.PATIENCE_SECONDS;
      return HttpCall.send(
              port, tls.getSocketFactory(), AdminRoute.READY, null, new byte[0], patienceMs)
          .code();
    } finally {
      node.stop(0);
    }
  }

  private static SSLContext contextFor(String host) throws Exception {
    Authority authority = Authority.create("ours");
    Authority.Identity own = TestFiles.issue(authority, host);
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry("own", own.key(), new char[0], new Certificate[] {own.certificate()});
    store.setCertificateEntry("authority", authority.identity().certificate());
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, new char[0]);
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}
