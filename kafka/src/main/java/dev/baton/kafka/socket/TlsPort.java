package dev.baton.kafka.socket;

import java.net.InetAddress;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** The TLS of a port. Any loop may use it. */
public interface TlsPort {
  /** A server's engine, with the present certificates. */
  SSLEngine newEngine();

  void failed(InetAddress client, SSLException cause);
}
