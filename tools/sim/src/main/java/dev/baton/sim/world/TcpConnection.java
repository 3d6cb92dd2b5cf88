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

  private final Loop process;
  private final Timeline timeline;
  private final long delayMicros;
  private final Receiver client;
  private final Queue<ByteBuffer> unread = new ArrayDeque<>();
  private @Nullable NodeEnd nodeEnd;
  private long lastArrivalMicros;
  private boolean clientHasClosed;

  /** The node's kernel has the client's close, or its reset. */
  private boolean hungUp;

  TcpConnection(Loop process, Timeline timeline, long delayMicros, Receiver client) {
    this.process = process;
    this.timeline = timeline;
    this.delayMicros = delayMicros;
    this.client = client;
  }

  /** What the client sends from now on, a close too, arrives only after this time. */
  public void stall(long forMs) {
    lastArrivalMicros = Math.max(lastArrivalMicros, timeline.nowMicros()) + forMs * 1_000;
  }

  public void send(ByteBuffer bytes) {
    toNode(
        () -> {
          if (process.isStopped()) {
            toClient(this::tellOfClose);
          } else {
            unread.add(bytes);
            wake();
          }
        });
  }

  public void close() {
    clientHasClosed = true;
    toNode(this::hangUp);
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

  private void toNode(Runnable arrival) {
    lastArrivalMicros = Math.max(lastArrivalMicros, timeline.nowMicros() + delayMicros);
    timeline.afterMicros(lastArrivalMicros - timeline.nowMicros(), arrival);
  }

  private void toClient(Runnable arrival) {
    timeline.afterMicros(delayMicros, arrival);
  }

  /** The kernel takes all that is flushed, so no answer ever waits for room. */
  private final class NodeEnd implements ClientStream {
    private final Executor loop;
    private final Owner owner;
    private final List<ByteBuffer> unflushed = new ArrayList<>();
    private int unacknowledged;
    private boolean reading = true;
    private boolean mute;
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
      return 0;
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public long unsentBytes() {
      return 0;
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
        unflushed.forEach(bytes -> toClient(() -> deliver(bytes.flip())));
      }
      unflushed.clear();
    }

    @Override
    public void finishOutput() {
      mute = true;
      toClient(TcpConnection.this::tellOfClose);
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
        timeline.afterMicros(delayMicros, TcpConnection.this::hangUp);
      } else {
        toNode(() -> unacknowledged--);
        client.received(bytes);
      }
    }

    private void read() {
      while (open && (reading || hungUp) && hasUnread()) {
        process.charge(1);
        owner.received(unread.remove());
      }
      if (hungUp) {
        close();
      }
    }
  }
}
