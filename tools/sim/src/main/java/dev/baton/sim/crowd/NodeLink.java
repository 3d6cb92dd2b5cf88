package dev.baton.sim.crowd;

import static java.util.Objects.requireNonNull;

import dev.baton.sim.kafka.KafkaConnection;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.TcpConnection;
import dev.baton.sim.world.Timeline;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** One client's connection to one node. It dials when it is wanted, and backs off after a loss. */
final class NodeLink {
  private static final long FIRST_BACKOFF_MS = 50;
  private static final long CONNECT_TIMEOUT_MS = 10_000;
  private static final long REQUEST_TIMEOUT_MS = 30_000;
  private static final int HANDSHAKE_BYTES = 1;

  final Machine node;
  private final Crowd crowd;
  private final Timeline timeline;
  private final JavaClient client;
  private @Nullable Socket socket;
  private int correlationId;
  private int failures;
  private long redialAtMs;

  NodeLink(Crowd crowd, JavaClient client, Machine node) {
    this.crowd = crowd;
    this.client = client;
    this.node = node;
    timeline = crowd.timeline;
  }

  /** Whether a request can be sent now. If not, the client is told when to ask again. */
  boolean open() {
    if (socket == null && !isBackingOff()) {
      socket = new Socket();
      socket.dial();
    }
    return isReady();
  }

  boolean isReady() {
    return socket != null && socket.greeted && timeline.nowMs() >= socket.throttledUntilMs;
  }

  boolean isConnecting() {
    return socket != null && !socket.greeted;
  }

  boolean isClosed() {
    return socket == null;
  }

  boolean isBackingOff() {
    return socket == null && timeline.nowMs() < redialAtMs;
  }

  int inFlight() {
    return socket == null ? 0 : socket.sentAtMs.size();
  }

  /** Gets null if the connection is lost. */
  <T> void send(ApiMessage request, Class<T> type, Consumer<@Nullable T> answered) {
    requireNonNull(socket).send(request, type, answered);
  }

  /** Runs the action once all that has been sent is at the node. */
  void onArrival(Runnable action) {
    requireNonNull(socket).path.toNode(0, action);
  }

  void stopReading() {
    if (socket != null) {
      socket.deaf = true;
    }
  }

  void dropIfOverdue() {
    if (socket != null && socket.isOverdue()) {
      drop();
    }
  }

  /** Loses the connection, and with it every request in flight. */
  void drop() {
    if (socket != null) {
      long backoffMs = crowd.backoffMs(FIRST_BACKOFF_MS, failures++);
      redialAtMs = timeline.nowMs() + backoffMs;
      timeline.afterMs(backoffMs, client::changed);
      close();
      client.refreshMetadata();
    }
  }

  void close() {
    KafkaConnection open = socket == null ? null : socket.connection;
    socket = null;
    if (open != null) {
      open.close();
    }
  }

  private final class Socket {
    final TcpConnection.Path path = crowd.center.pathTo(node);
    final Queue<Long> sentAtMs = new ArrayDeque<>();
    final long dialledAtMs = timeline.nowMs();
    @Nullable KafkaConnection connection;
    boolean greeted;
    boolean deaf;
    long throttledUntilMs;

    void dial() {
      path.toNode(HANDSHAKE_BYTES, this::accept);
    }

    boolean isOverdue() {
      return sentAtMs.isEmpty()
          ? !greeted && timeline.nowMs() - dialledAtMs > CONNECT_TIMEOUT_MS
          : timeline.nowMs() - sentAtMs.element() > REQUEST_TIMEOUT_MS;
    }

    <T> void send(ApiMessage request, Class<T> type, Consumer<@Nullable T> answered) {
      ApiKeys api = ApiKeys.forId(request.apiKey());
      sentAtMs.add(timeline.nowMs());
      requireNonNull(connection)
          .send(
              new RequestHeader(api, JavaClient.version(api), client.name, correlationId++),
              request,
              answer -> {
                sentAtMs.remove();
                answer.ifPresent(this::obeyThrottle);
                answered.accept(answer.map(it -> type.cast(it.data())).orElse(null));
                client.changed();
              });
    }

    /** A starved node hides its port, so its kernel refuses as that of a dead one does. */
    private void accept() {
      Incarnation server = node.process();
      if (socket != this) {
        return;
      } else if (server == null || !server.isServing() || server.broker().isStarved()) {
        path.toClient(HANDSHAKE_BYTES, this::closedByNode);
        return;
      }
      connection =
          new KafkaConnection(
              crowd.realm,
              server,
              reader -> server.connect(client.address, path, watching(reader)));
      path.toClient(HANDSHAKE_BYTES, this::greet);
    }

    private void greet() {
      var hello =
          new ApiVersionsRequestData()
              .setClientSoftwareName("apache-kafka-java")
              .setClientSoftwareVersion("4.4.0");
      if (socket == this) {
        send(
            hello,
            ApiMessage.class,
            answer -> {
              greeted = answer != null;
              failures = greeted ? 0 : failures;
            });
      }
    }

    private void obeyThrottle(AbstractResponse answer) {
      if (answer.throttleTimeMs() > 0) {
        throttledUntilMs = timeline.nowMs() + answer.throttleTimeMs();
        timeline.afterMs(answer.throttleTimeMs(), client::changed);
      }
    }

    private void closedByNode() {
      if (socket == this && !deaf) {
        crowd.figures.closes++;
        drop();
      }
    }

    private TcpConnection.Receiver watching(TcpConnection.Receiver reader) {
      return new TcpConnection.Receiver() {
        @Override
        public void received(ByteBuffer bytes) {
          if (!deaf) {
            reader.received(bytes);
          }
        }

        @Override
        public void closed() {
          closedByNode();
        }
      };
    }
  }
}
