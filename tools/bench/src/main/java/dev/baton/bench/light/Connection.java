package dev.baton.bench.light;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.baton.bench.client.Count;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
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
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;

/**
 * One client's link to one node. It connects when it is wanted, backs off after a failure, and
 * matches answers to requests in order. No callback runs inside a call to it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the channel's handler.
final class Connection {
  private static final int MAX_ANSWER_BYTES = 128 << 20;
  private static final String CLIENT_ID = "baton-bench";

  interface Listener {
    /** Something that had to wait may now be possible. */
    void changed();

    void disconnected();
  }

  private record Request(
      RequestHeader header, long deadlineNanos, Consumer<@Nullable ApiMessage> answered) {}

  final Node node;
  private final Loop loop;
  private final Listener listener;
  private final Queue<Request> inFlight = new ArrayDeque<>(Stock.PRODUCER_REQUESTS_IN_FLIGHT);
  private @Nullable Socket socket;
  private boolean ready;
  private int correlationId;
  private int failures;
  private long reconnectAtNanos;
  private long usedAtNanos;

  Connection(Node node, Loop loop, Listener listener) {
    this.node = node;
    this.loop = loop;
    this.listener = listener;
  }

  /** Whether requests can be sent now. If not, the listener hears when to ask again. */
  boolean open() {
    if (socket == null && !isBackingOff()) {
      socket = new Socket();
      // Made now, it could reuse a closed socket's descriptor and get an event meant for that one.
      loop.execute(socket::connect);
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
   * @param answered gets null if the connection is lost; records in an answer are valid only until
   *     it returns
   */
  <R extends ApiMessage> void send(ApiMessage body, Class<R> type, Consumer<@Nullable R> answered) {
    ApiKeys api = ApiKeys.forId(body.apiKey());
    var header = new RequestHeader(api, Stock.version(api), CLIENT_ID, correlationId++);
    int timeoutMs =
        api == ApiKeys.JOIN_GROUP ? Stock.REBALANCE_TIMEOUT_MS : Stock.REQUEST_TIMEOUT_MS;
    usedAtNanos = loop.nowNanos();
    inFlight.add(
        new Request(header, loop.nanosIn(timeoutMs), answer -> answered.accept(type.cast(answer))));
    ByteBuffer bytes =
        RequestUtils.serialize(header.data(), header.headerVersion(), body, header.apiVersion());
    Channel channel = requireNonNull(socket).channel();
    ByteBuf frame = channel.alloc().ioBuffer(Integer.BYTES + bytes.remaining());
    channel.writeAndFlush(
        frame.writeInt(bytes.remaining()).writeBytes(bytes), channel.voidPromise());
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
      socket.channel().config().setAutoRead(false);
    }
  }

  /** Loses the connection, and with it every request in flight. */
  void drop() {
    if (socket == null) {
      return;
    }
    List<Request> lost = List.copyOf(inFlight);
    close();
    reconnectAtNanos = loop.nanosIn(Stock.RECONNECT_BACKOFF.backoff(failures++));
    loop.at(reconnectAtNanos, listener::changed);
    loop.after(
        0,
        () -> {
          lost.forEach(request -> request.answered().accept(null));
          listener.disconnected();
        });
  }

  /** Closes it and tells nobody. */
  void close() {
    Socket closing = socket;
    socket = null;
    ready = false;
    inFlight.clear();
    if (closing != null && closing.channel != null) {
      closing.channel.close();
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
    failures = 0;
    loop.recorder.add(Count.CONNECTIONS, 1);
    listener.changed();
  }

  private void receive(ByteBuffer frame) {
    Request request = inFlight.element();
    ApiKeys api = request.header().apiKey();
    short version = request.header().apiVersion();
    int answersId = ResponseHeader.parse(frame, api.responseHeaderVersion(version)).correlationId();
    if (answersId != request.header().correlationId()) {
      throw new KafkaException(node + " answered " + answersId + " to " + request.header());
    }
    ApiMessage answer = api.messageType.newResponse();
    answer.read(new ByteBufferAccessor(frame), version);
    inFlight.remove();
    request.answered().accept(answer);
  }

  /** One attempt to connect. Once it is replaced, whatever happens to it is ignored. */
  private final class Socket extends LengthFieldBasedFrameDecoder {
    private @Nullable Channel channel;

    Socket() {
      super(MAX_ANSWER_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    Channel channel() {
      return requireNonNull(channel);
    }

    void connect() {
      if (socket != this) {
        return;
      }
      ChannelFuture attempt = loop.connect(node, this);
      channel = attempt.channel();
      attempt.addListener(_ -> loop.execute(() -> connected(attempt.cause())));
    }

    private void connected(@Nullable Throwable failure) {
      if (socket != this) {
        return;
      }
      if (failure == null) {
        var hello =
            new ApiVersionsRequestData()
                .setClientSoftwareName(Stock.SOFTWARE_NAME)
                .setClientSoftwareVersion(CLIENT_ID);
        send(hello, ApiVersionsResponseData.class, Connection.this::greeted);
        return;
      }
      if (failure instanceof ChannelException) {
        loop.crashed(
            requireNonNullElse(failure.getCause(), failure)); // No file descriptor is left.
      }
      drop();
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
      if (super.decode(context, in) instanceof ByteBuf frame) {
        try {
          if (socket == this) {
            receive(frame.nioBuffer());
          }
        } finally {
          frame.release();
        }
      }
      return null;
    }

    /** The decoder would ask for more bytes whenever it has passed nothing on. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      discardSomeReadBytes();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      if (socket == this) {
        drop();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (socket == this) {
        if (!(cause instanceof IOException)) {
          loop.crashed(requireNonNullElse(cause.getCause(), cause));
        }
        drop();
      }
    }
  }
}
