package dev.baton.sim.world;

import dev.baton.kafka.socket.ClientStream;
import dev.baton.kafka.socket.TlsPort;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to a Kafka port. Bytes and closes keep their order, but what the client
 * sends may be stuck on its way, or lie unread at a paused node, long after the client has left.
 */
public final class TcpConnection {
  /** The client's side. It hears nothing once it has closed the connection. */
  public interface Receiver {
    void received(ByteBuffer bytes);

    void closed();
  }

  /** The network between the two ends. Each way keeps its order. No bytes make no packet. */
  public interface Path {
    void toNode(int bytes, Runnable arrival);

    void toClient(int bytes, Runnable arrival);

    /** The client's kernel refuses what has come after its close. */
    default void reset(Runnable arrival) {
      toNode(CLOSE_BYTES, arrival);
    }

    /** See {@link TcpConnection#stall}. */
    void stall(long forMs);

    /** Told on the client loop that has read them. */
    default void onRead(ByteBuffer bytes) {}

    default int queueDelayMicros() {
      return 0;
    }

    /** What the node has sent, and its kernel has no room for. */
    default long unsentBytes() {
      return 0;
    }
  }

  /** It takes all that is sent, so no answer ever waits for room. */
  static final class Delay implements Path {
    private final Timeline timeline;
    private final long micros;
    private long lastArrivalMicros;

    Delay(Timeline timeline, long micros) {
      this.timeline = timeline;
      this.micros = micros;
    }

    @Override
    public void toNode(int bytes, Runnable arrival) {
      lastArrivalMicros = Math.max(lastArrivalMicros, timeline.nowMicros() + micros);
      timeline.afterMicros(lastArrivalMicros - timeline.nowMicros(), arrival);
    }

    @Override
    public void reset(Runnable arrival) {
      timeline.afterMicros(micros, arrival);
    }

    @Override
    public void stall(long forMs) {
      lastArrivalMicros = Math.max(lastArrivalMicros, timeline.nowMicros()) + forMs * 1_000;
    }

    @Override
    public void toClient(int bytes, Runnable arrival) {
      timeline.afterMicros(micros, arrival);
    }
  }

  /** A close counts as a byte, as in TCP. */
  private static final int CLOSE_BYTES = 1;

  private final Loop process;
  private final Path path;
  private final Receiver client;
  private final Queue<ByteBuffer> unread = new ArrayDeque<>();
  private @Nullable NodeEnd nodeEnd;
  private boolean clientHasClosed;

  /** The node's kernel has the client's close, or its reset. */
  private boolean hungUp;

  TcpConnection(Loop process, Path path, Receiver client) {
    this.process = process;
    this.path = path;
    this.client = client;
  }

  /** What the client sends from now on, a close too, arrives only after this time. */
  public void stall(long forMs) {
    path.stall(forMs);
  }

  public void send(ByteBuffer bytes) {
    path.toNode(
        bytes.remaining(),
        () -> {
          if (process.isStopped()) {
            path.toClient(CLOSE_BYTES, this::tellOfClose);
          } else {
            unread.add(bytes);
            wake();
          }
        });
  }

  public void close() {
    clientHasClosed = true;
    path.toNode(CLOSE_BYTES, this::hangUp);
  }

  ClientStream accept(Executor loop, ClientStream.Owner owner) {
    nodeEnd = new NodeEnd(loop, owner);
    return nodeEnd;
  }

  private void hangUp() {
    hungUp = true;
    wake();
  }

  private void tellOfClose() {
    if (!clientHasClosed) {
      close();
      client.closed();
    }
  }

  private void wake() {
    if (nodeEnd != null) {
      nodeEnd.loop.execute(nodeEnd::read);
    }
  }

  private final class NodeEnd implements ClientStream {
    private long readBytes;
    private final Executor loop;
    private final Owner owner;
    private final List<ByteBuffer> unflushed = new ArrayList<>();
    private int unacknowledged;
    private boolean reading = true;
    private boolean mute;
    private boolean blocked;
    private boolean open = true;

    NodeEnd(Executor loop, Owner owner) {
      this.loop = loop;
      this.owner = owner;
    }

    @Override
    public void start(InetAddress from, @Nullable TlsPort port) {
      wake();
    }

    @Override
    public void resetOnClose() {}

    @Override
    public void setReading(boolean on) {
      if (on && !reading) {
        wake();
      }
      reading = on;
    }

    @Override
    public List<InetAddress> introduced() {
      return List.of();
    }

    @Override
    public boolean hasUnread() {
      return !unread.isEmpty();
    }

    @Override
    public long unreadBytes() {
      return unread.stream().mapToLong(ByteBuffer::remaining).sum();
    }

    @Override
    public long readBytes() {
      return readBytes;
    }

    @Override
    public boolean isOpen() {
      return open;
    }

    @Override
    public boolean isEstablished() {
      return open && !mute && !hungUp;
    }

    @Override
    public boolean isAllAcknowledged() {
      return unacknowledged == 0;
    }

    @Override
    public int queueDelayMicros() {
      return path.queueDelayMicros();
    }

    @Override
    public boolean isWritable() {
      return unsentBytes() == 0;
    }

    @Override
    public long unsentBytes() {
      return path.unsentBytes();
    }

    @Override
    public ByteBuffer outgoing(int maxBytes) {
      unflushed.add(ByteBuffer.allocate(maxBytes));
      return unflushed.getLast();
    }

    @Override
    public void flush() {
      if (!mute) {
        unacknowledged += unflushed.size();
        unflushed.forEach(bytes -> path.toClient(bytes.position(), () -> deliver(bytes.flip())));
        blocked |= !isWritable();
      }
      unflushed.clear();
    }

    @Override
    public void finishOutput() {
      mute = true;
      path.toClient(CLOSE_BYTES, TcpConnection.this::tellOfClose);
    }

    @Override
    public void close() {
      if (open) {
        open = false;
        finishOutput();
        loop.execute(owner::closed);
      }
    }

    private void deliver(ByteBuffer bytes) {
      if (clientHasClosed) {
        path.reset(TcpConnection.this::hangUp);
      } else {
        path.toNode(0, this::acknowledged);
        client.received(bytes);
      }
    }

    private void acknowledged() {
      unacknowledged--;
      if (blocked && open && isWritable()) {
        blocked = false;
        loop.execute(owner::drained);
      }
    }

    private void read() {
      while (open && (reading || hungUp) && hasUnread()) {
        process.charge(1);
        path.onRead(unread.element());
        readBytes += unread.element().remaining();
        owner.received(unread.remove());
      }
      if (hungUp) {
        close();
      }
    }
  }
}
