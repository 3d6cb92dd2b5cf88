package dev.baton.server.admin;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketAddress;
import javax.net.ssl.SSLSocketFactory;

/**
 * Makes an HTTPS connection go to a chosen address of its host's name. The JDK would try only the
 * first, and with an IP address in the URL it would not check the certificate against the name.
 */
final class PinnedTlsSockets extends SSLSocketFactory {
  private final SSLSocketFactory tls;
  private final InetSocketAddress pinned;

  PinnedTlsSockets(SSLSocketFactory tls, InetSocketAddress pinned) {
    this.tls = tls;
    this.pinned = pinned;
  }

  /** The JDK connects this plain socket, and then asks for TLS on top of it. */
  @Override
  public Socket createSocket() {
    return new Socket(Proxy.NO_PROXY) {
      @Override
      public void connect(SocketAddress firstOfName, int timeoutMs) throws IOException {
        super.connect(pinned, timeoutMs);
      }
    };
  }

  @Override
  public Socket createSocket(Socket plain, String host, int port, boolean autoClose)
      throws IOException {
    return tls.createSocket(plain, host, port, autoClose);
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    throw notPinned();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress from, int fromPort)
      throws IOException {
    throw notPinned();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    throw notPinned();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort)
      throws IOException {
    throw notPinned();
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return tls.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return tls.getSupportedCipherSuites();
  }

  private IOException notPinned() {
    return new IOException("cannot start TLS with " + pinned);
  }
}
