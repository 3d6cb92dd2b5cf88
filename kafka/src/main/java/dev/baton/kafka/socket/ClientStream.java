package dev.baton.kafka.socket;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The node's end of a client's connection: a {@link ClientSocket}, or the simulator's. For its loop
 * only, which never calls its owner from inside one of the owner's own calls.
 */
public interface ClientStream extends TcpState {
  /** What speaks through the stream. */
  interface Owner {
    /** The bytes last only until this returns. */
    void received(ByteBuffer bytes);

    /**
     * Direct memory in which it would gather the next bytes, if it awaits many. A stream may read
     * straight into that, and then calls {@link #gathered} in place of {@link #received}.
     */
    default @Nullable ByteBuffer roomToGather() {
      return null;
    }

    default void gathered(int bytes) {}

    /** It has become writable again. */
    void drained();

    /** Something other than the network has failed, and the stream is about to close. */
    void failed(Throwable cause);

    /** Comes once, whichever end closed it. */
    void closed();
  }

  /** Call it from a task. Among sockets' events, one may be for this number's last holder. */
  void start(InetAddress client, @Nullable TlsPort port);

  /**
   * For a client that writes and never reads. After a plain close its next write would succeed, and
   * be lost. After a reset it fails, and is sent again. The end of this process resets it too.
   */
  void resetOnClose();

  /** In a pause, bytes wait in the kernel. */
  void setReading(boolean on);

  /** While this is on, a pause holds after the client has closed too, and the stream stays open. */
  default void setPausesPastClose(boolean on) {}

  /** For whom signposts say that they pass this connection on. Any thread may ask. */
  List<InetAddress> introduced();

  /** Ask it while bytes are being received. Null unless the port requires one. */
  default TlsPort.@Nullable ClientCertificate certificate() {
    return null;
  }

  /** How long its TLS handshake has waited for this node. */
  default long handshakeWaitMs() {
    return 0;
  }

  /** Ask it while bytes are being received. Whether they came during a handshake's wait. */
  default boolean wereBytesHeld() {
    return false;
  }

  /** Whether the kernel may hold bytes that have been announced, and not read. */
  boolean hasUnread();

  /** How many, before any decryption. It costs a system call if there are some. */
  long unreadBytes();

  /** How many have been read so far, counted in the same way. */
  long readBytes();

  /** How much longer round trips have lately been than the shortest, which distance explains. */
  int queueDelayMicros();

  /** Whether its client keeps up with its answers. */
  boolean isWritable();

  long unsentBytes();

  /**
   * The buffer in which to add so many bytes. The loop's streams share it, so {@link #flush} must
   * follow before another is written to.
   */
  ByteBuffer outgoing(int maxBytes);

  void flush();

  /** Shuts this half of the connection, once all that was flushed has gone. */
  void finishOutput();

  void close();
}
