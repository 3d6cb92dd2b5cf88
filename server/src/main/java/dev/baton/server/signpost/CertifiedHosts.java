package dev.baton.server.signpost;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/**
 * The hosts that each node's certificate names, as a recent handshake showed them. A client would
 * take any other certificate for an attack, and Java's then gives up for good.
 */
final class CertifiedHosts {
  private record Seen(List<String> hosts, long atNs) {}

  private static final Duration KEPT_FOR = Duration.ofSeconds(10);
  private static final int TIMEOUT_MS = 2_000;
  private static final Integer DNS_NAME = 2;
  private static final Integer IP_ADDRESS = 7;

  private final Map<InetSocketAddress, Seen> seen = new ConcurrentHashMap<>();

  /** False also if the node cannot be reached. */
  boolean include(InetSocketAddress node, List<String> anyOf) {
    Seen latest = seen.get(node);
    if (latest == null || System.nanoTime() - latest.atNs() > KEPT_FOR.toNanos()) {
      latest = new Seen(ask(node), System.nanoTime());
      // A name's addresses come and go.
      seen.values().removeIf(old -> System.nanoTime() - old.atNs() > KEPT_FOR.toNanos());
      seen.put(node, latest);
    }
    return latest.hosts().stream()
        .anyMatch(named -> anyOf.stream().anyMatch(it -> covers(named, it)));
  }

  private static boolean covers(String named, String host) {
    byte[] ip = NetUtil.createByteArrayFromIpAddressString(host);
    if (ip != null) {
      return Arrays.equals(ip, NetUtil.createByteArrayFromIpAddressString(named));
    }
    int dot = host.indexOf('.');
    return named.equalsIgnoreCase(host)
        || (dot > 0 && named.equalsIgnoreCase("*" + host.substring(dot)));
  }

  /** The certificate is only read: nothing is sent, and it is for the client to trust it or not. */
  private static List<String> ask(InetSocketAddress node) {
    try (var plain = new Socket(Proxy.NO_PROXY)) {
      plain.connect(node, TIMEOUT_MS);
      plain.setSoTimeout(TIMEOUT_MS);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      try (var tls =
          (SSLSocket)
              context
                  .getSocketFactory()
                  .createSocket(plain, node.getHostString(), node.getPort(), true)) {
        return hostsOf((X509Certificate) tls.getSession().getPeerCertificates()[0]);
      }
    } catch (IOException | GeneralSecurityException | InvalidNameException _) {
      return List.of();
    }
  }

  /** As clients have it, the common name counts only where there is no DNS name. */
  private static List<String> hostsOf(X509Certificate certificate)
      throws GeneralSecurityException, InvalidNameException {
    Collection<List<?>> given = certificate.getSubjectAlternativeNames();
    var hosts = new ArrayList<String>();
    boolean hasDnsName = false;
    for (List<?> name : given == null ? List.<List<?>>of() : given) {
      hasDnsName |= DNS_NAME.equals(name.getFirst());
      if (DNS_NAME.equals(name.getFirst()) || IP_ADDRESS.equals(name.getFirst())) {
        hosts.add(String.valueOf(name.get(1)));
      }
    }
    if (!hasDnsName) {
      new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .filter(part -> part.getType().equalsIgnoreCase("CN"))
              .forEach(part -> hosts.add(String.valueOf(part.getValue())));
    }
    return hosts;
  }
}
