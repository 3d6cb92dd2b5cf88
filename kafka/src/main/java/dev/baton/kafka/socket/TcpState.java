package dev.baton.kafka.socket;

import io.netty.channel.unix.Socket;

/** What the kernel knows of a connection. */
public interface TcpState {
  /** Whether this end has yet to close it. */
  boolean isOpen();

  /**
   * Whether neither end has closed it. The kernel knows that before the loop does. Any thread may
   * ask.
   */
  boolean isEstablished();

  /** Whether the client's kernel has acknowledged all that was sent. */
  boolean isAllAcknowledged();

  static TcpState of(Socket socket) {
    return new TcpState() {
      @Override
      public boolean isOpen() {
        return socket.isOpen();
      }

      @Override
      public boolean isEstablished() {
        return ClientSocket.isEstablished(socket);
      }

      @Override
      public boolean isAllAcknowledged() {
        return TcpInfo.of(socket).filter(TcpInfo::isAllAcknowledged).isPresent();
      }
    };
  }
}
