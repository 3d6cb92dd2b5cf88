package dev.baton.bench.light;

import static java.util.Objects.requireNonNull;

import dev.baton.bench.client.Count;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * One client's link to one node. It connects when it is wanted, backs off after a failure, and
 * matches answers to requests in order. No callback runs inside a call to it.
 */
final class Connection implements Socket.Owner {
  private static final int MAX_HEADER_BYTES = 48;

  interface Listener {
    /** Something that had to wait may now be possible. */
    void changed();

    void disconnected();
  }

  /** A request that writes its own body, and reads that of its answer. */
  interface Request {
    ApiKeys api();

    int maxBytes();

    void write(ByteBuffer out);

    /** Gets null if the connection is lost. The bytes are valid only until it returns. */
    void answered(@Nullable ByteBuffer answer);
  }

  private record Sent(Request request, int correlationId, long deadlineNanos) {}

  final Node node;
  private final byte[] clientId;
  private final Loop loop;
  private final Listener listener;
  private final Queue<Sent> inFlight = new ArrayDeque<>(Stock.PRODUCER_REQUESTS_IN_FLIGHT);
  private @Nullable Socket socket;
  private boolean ready;
  private int correlationId;
  private int failures;
  private long reconnectAtNanos;
  private long usedAtNanos;

  Connection(Node node, byte[] clientId, Loop loop, Listener listener) {
    this.clientId = clientId;
    this.node = node;
    this.loop = loop;
    this.listener = listener;
  }

  /** Whether requests can be sent now. If not, the listener hears when to ask again. */
  boolean open() {
    if (socket == null && !isBackingOff()) {
      connect();
    }
    return ready;
  }

  boolean isReady() {
    return ready;
  }

  boolean isConnecting() {
    return socket != null && !ready;
  }

  boolean isBackingOff() {
    return socket == null && loop.nowNanos() < reconnectAtNanos;
  }

  /** Whether it was lost, and nothing has been tried since. */
  boolean hasFailed() {
    return socket == null && failures > 0;
  }

  boolean isIdleSince(long nanos) {
    return ready && inFlight.isEmpty() && usedAtNanos < nanos;
  }

  int inFlight() {
    return inFlight.size();
  }

  /**
   * Sends a request on a ready connection.
   *
   * @param answered gets null if the connection is lost
   */
  <R extends ApiMessage> void send(ApiMessage body, Class<R> type, Consumer<@Nullable R> answered) {
    send(new GeneratedRequest<>(body, type, answered));
  }

  /** Every version in use has a header that ends in tagged fields. */
  void send(Request request) {
    ApiKeys api = request.api();
    int timeoutMs =
        api == ApiKeys.JOIN_GROUP ? Stock.REBALANCE_TIMEOUT_MS : Stock.REQUEST_TIMEOUT_MS;
    usedAtNanos = loop.nowNanos();
    inFlight.add(new Sent(request, correlationId, usedAtNanos + timeoutMs * 1_000_000L));
    ByteBuffer out = loop.outgoing(MAX_HEADER_BYTES + request.maxBytes());
    out.putInt(0).putShort(api.id).putShort(Stock.version(api)).putInt(correlationId++);
    out.putShort((short) clientId.length).put(clientId).put(Wire.NO_TAGS);
    request.write(out);
    requireNonNull(socket).write(out.putInt(0, out.position() - Integer.BYTES).flip());
  }

  void expireRequests() {
    if (!inFlight.isEmpty() && inFlight.element().deadlineNanos() < loop.nowNanos()) {
      loop.recorder.add(Count.REQUEST_TIMEOUTS, 1);
      drop();
    }
  }

  /** Leaves all further answers unread. */
  void stopReading() {
    if (socket != null && ready) {
      socket.stopReading();
    }
  }

  /** Loses the connection, and with it every request in flight. */
  void drop() {
    if (socket == null) {
      return;
    }
    List<Sent> lost = List.copyOf(inFlight);
    close();
    backOff();
    loop.after(
        0,
        () -> {
          lost.forEach(sent -> sent.request().answered(null));
          listener.disconnected();
        });
  }

  /** Closes it and tells nobody. */
  void close() {
    Socket closing = socket;
    socket = null;
    ready = false;
    inFlight.clear();
    if (closing != null) {
      closing.close();
    }
  }

  private void greeted(@Nullable ApiVersionsResponseData answer) {
    if (answer == null) {
      return;
    }
    Stock.VERSIONS.forEach(
        (api, version) -> {
          var range = answer.apiKeys().find(api.id);
          if (range == null || version < range.minVersion() || version > range.maxVersion()) {
            throw new KafkaException(node + " does not speak version " + version + " of " + api);
          }
        });
    ready = true;
    if (failures > 0) {
      loop.recorder.addIfTimed(Count.RECONNECTS);
    }
    failures = 0;
    loop.recorder.add(Count.CONNECTIONS, 1);
    listener.changed();
  }

  private void connect() {
    Socket attempt;
    try {
      attempt = new Socket(loop, this);
    } catch (IOException e) {
      loop.crashed(e); // No file descriptor is left.
      backOff();
      return;
    }
    socket = attempt;
    attempt.connect(node);
    loop.after(
        Stock.CONNECT_TIMEOUT_MS,
        () -> {
          if (attempt.isConnecting()) {
            drop();
          }
        });
  }

  private void backOff() {
    reconnectAtNanos = loop.nanosIn(Stock.RECONNECT_BACKOFF.backoff(failures++));
    loop.at(reconnectAtNanos, listener::changed);
  }

  @Override
  public void connected() {
    var hello =
        new ApiVersionsRequestData()
            .setClientSoftwareName(Stock.SOFTWARE_NAME)
            .setClientSoftwareVersion(Client.BENCH);
    send(hello, ApiVersionsResponseData.class, this::greeted);
  }

  @Override
  public void received(ByteBuffer frame) {
    Sent sent = inFlight.element();
    int answersId = frame.getInt();
    if (answersId != sent.correlationId()) {
      throw new KafkaException(node + " answered " + answersId + " to " + sent.correlationId());
    }
    if (sent.request().api() != ApiKeys.API_VERSIONS) {
      Wire.skipTags(frame);
    }
    inFlight.remove().request().answered(frame);
  }

  @Override
  public void lost() {
    loop.recorder.addIfTimed(Count.HANG_UPS);
    drop();
  }
}
