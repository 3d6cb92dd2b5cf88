package dev.baton.kafka.socket;

import io.netty.channel.IoEventLoop;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The sockets on one event loop, and the buffers that they use in turn. Those stay in the
 * processor's cache, and an idle socket needs none. For that loop only.
 */
public final class SocketLoop {
  /** The most that one read takes, and so what a client that must wait can leave in memory. */
  static final int READ_BYTES = 64 << 10;

  final IoEventLoop events;

  /** By identity, since a closed socket equals the one that has been given its number. */
  final Set<ClientSocket> open = Collections.newSetFromMap(new IdentityHashMap<>());

  final NativeBuffer incoming = NativeBuffer.allocate(READ_BYTES);
  final Outgoing outgoing = new Outgoing();
  private TlsStream.@Nullable Buffers tlsBuffers;
  private @Nullable HandshakeQueue handshakes;

  public SocketLoop(IoEventLoop events) {
    this.events = events;
  }

  public void closeAll() {
    List.copyOf(open).forEach(ClientSocket::close);
  }

  /** Any thread may call it. */
  void later(Runnable task) {
    try {
      events.execute(task);
    } catch (RejectedExecutionException stopping) {
      // Only a loop that has shut down refuses work, and then no client is left to serve.
    }
  }

  HandshakeQueue handshakes() {
    if (handshakes == null) {
      handshakes = new HandshakeQueue();
    }
    return handshakes;
  }

  TlsStream.Buffers tlsBuffers() {
    if (tlsBuffers == null) {
      tlsBuffers = new TlsStream.Buffers();
    }
    return tlsBuffers;
  }
}
