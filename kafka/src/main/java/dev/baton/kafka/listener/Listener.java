package dev.baton.kafka.listener;

import dev.baton.core.model.Listeners;
import dev.baton.core.proto.ListenerInfo;
import dev.baton.kafka.socket.TlsPort;
import java.net.InetSocketAddress;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.jspecify.annotations.Nullable;

/**
 * One of the addresses at which a node takes Kafka clients.
 *
 * @param info what other nodes know of it
 * @param tokens null unless it offers OAUTHBEARER
 * @param plainUsers null if PLAIN is checked against the catalog's users
 */
public record Listener(
    ListenerInfo info,
    InetSocketAddress bind,
    Authentication authentication,
    @Nullable TlsPort tls,
    @Nullable TokenVerifier tokens,
    @Nullable PlainUsers plainUsers) {

  /** How a client comes by the user whose ACLs apply to it. */
  public enum Authentication {
    /** It has none, and may do all but manage users and ACLs. */
    NONE,

    /** All are {@code User:ANONYMOUS}. */
    ANONYMOUS,

    CERTIFICATE,
    SASL
  }

  /** The default listener, with neither TLS nor logins. */
  public static Listener open(InetSocketAddress bind) {
    var info =
        ListenerInfo.newBuilder()
            .setName(Listeners.DEFAULT)
            .setProtocol(SecurityProtocol.PLAINTEXT.name);
    return new Listener(info.build(), bind, Authentication.NONE, null, null, null);
  }
}
