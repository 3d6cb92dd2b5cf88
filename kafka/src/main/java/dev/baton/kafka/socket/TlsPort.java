package dev.baton.kafka.socket;

import java.net.InetAddress;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The TLS of a port. Any loop may use it. */
public interface TlsPort {
  /** The certificate that a client has shown. It belongs to the connection's loop. */
  interface ClientCertificate {
    String user();

    /** False once it is revoked or expired, or its authority is not trusted. It is cheap to ask. */
    boolean isTrusted();
  }

  /**
   * The server's side of one connection.
   *
   * @param certificate for use after the handshake. It gives null if the port asks for none
   */
  record Side(SSLEngine engine, Supplier<@Nullable ClientCertificate> certificate) {}

  /** With the present certificates. */
  Side newSide();

  void failed(InetAddress client, SSLException cause);
}
