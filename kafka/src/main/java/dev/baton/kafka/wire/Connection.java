package dev.baton.kafka.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.kafka.mirror.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * A client's socket, on its client loop. Requests start as {@link Admission} lets them, and are
 * answered in that order. Reading stops while the client is past a limit, or does not read its
 * answers.
 *
 * <pre>
 * OPEN      -> FINISHING  asked to close once the started requests are answered
 * FINISHING -> MUTE       they are: our half of the socket is shut
 * any       -> MUTE       the socket has closed
 * MUTE      -> GONE       it has closed, and no whole request is left to start
 * </pre>
 *
 * A mute connection still starts writes with {@code acks=0} and departures from groups, since their
 * sender will not repeat them. It drops the others unstarted, so that repeating them cannot store
 * anything twice.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class Connection extends ChannelInboundHandlerAdapter {
  private enum State {
    OPEN,
    FINISHING,
    MUTE,
    GONE
  }

  private static final RefusalLog LOG = new RefusalLog(Connection.class);

  /** While it waits for its turn it reads this far, as pausing a socket costs two system calls. */
  private static final int READ_AHEAD_BYTES = 8 << 10;

  /** Closing at once with bytes unread would reset the socket, and could destroy last answers. */
  private static final int LINGER_MS = 2_000;

  private final Channel socket;
  private final Map<ApiKeys, Api> apis;
  private final NodeRoom room;
  private final Allowance allowance;
  private final SlowTransfers slowTransfers;
  private final Clients clients;
  private final Lane toHandlers;
  private final Admission admission;
  private final Runnable resume = this::startRequests;
  private final Admission.Flow flow = new Admission.Flow(resume);
  private final Client client;
  private final Queue<Exchange> inFlight = new ArrayDeque<>(4);
  private State state = State.OPEN;
  private ByteBuf unread = Unpooled.EMPTY_BUFFER;
  private String clientId = "";
  private long requestsStarted;
  private boolean resting;

  /** The size of the first request in {@code unread}, once the allowance has granted it. */
  private int reservedBytes;

  Connection(Channel socket, InetAddress address, ClientLoop loop) {
    this.socket = socket;
    this.apis = loop.apis();
    this.room = loop.room();
    this.allowance = new Allowance(room, loop, resume);
    this.slowTransfers = new SlowTransfers(socket, room, this::drop);
    this.clients = loop.clients();
    this.toHandlers = loop.toHandlers();
    this.admission = loop.admission();
    this.client = new Client(clients, this, loop.toSockets(), address);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    toHandlers.execute(() -> clients.add(client, AcceptTime.of(socket)));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    unread =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), unread, (ByteBuf) bytes);
    startRequests();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (socket.isWritable()) {
      slowTransfers.countUnsent();
      socket.eventLoop().execute(resume);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    slowTransfers.countUnsent();
    if (state != State.GONE) {
      state = State.MUTE;
      startRequests();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      socket.close();
    } else {
      drop(cause.toString());
    }
  }

  /** Writes every answer whose turn has come, with one flush. */
  void writeAnswers() {
    if (inFlight.isEmpty() || !inFlight.peek().isFinished()) {
      return;
    }
    long gatheredBytes = 0;
    while (!inFlight.isEmpty() && inFlight.peek().isFinished()) {
      Exchange exchange = inFlight.remove();
      allowance.answered(exchange.header().apiKey());
      allowance.release(exchange.requestBytes);
      if (exchange.writingWork > 0) {
        admission.writeAnswered(exchange.writingWork);
      }
      gatheredBytes += exchange.gatheredBytes;
      write(exchange);
      if (exchange.response() instanceof Response own) {
        own.release();
      }
    }
    socket.flush();
    slowTransfers.countUnsent();
    if (gatheredBytes > 0) {
      room.gatheredBytes.addAndGet(-gatheredBytes);
    }
    if (state == State.FINISHING && inFlight.isEmpty()) {
      shutOutput();
    }
    startRequests();
  }

  void closeIfQuiet(long requestsSeen) {
    if (requestsSeen == requestsStarted && inFlight.isEmpty() && !unread.isReadable()) {
      closeAfterAnswers();
    }
  }

  void closeAfterAnswers() {
    if (state == State.OPEN) {
      state = State.FINISHING;
      if (inFlight.isEmpty()) {
        shutOutput();
        startRequests();
      }
    }
  }

  void closeNow() {
    if (state == State.GONE) {
      return;
    }
    state = State.GONE;
    allowance.stopWaiting();
    if (reservedBytes > 0) {
      allowance.release(takeReservation());
    }
    unread.release();
    unread = Unpooled.EMPTY_BUFFER;
    socket.close();
    toHandlers.execute(() -> clients.remove(client));
  }

  private void startRequests() {
    boolean wantsBytes = true;
    while (state != State.GONE && unread.readableBytes() >= Frames.HEAD_BYTES) {
      int size = unread.getInt(unread.readerIndex());
      Phase phase = client.phase();
      if (resting || (phase != Phase.OPEN && !inFlight.isEmpty())) {
        wantsBytes = false;
        break;
      } else if (size <= 0 || size > phase.requestBytes()) {
        drop("a request of " + size + " bytes, where the limit is " + phase.requestBytes());
      } else if (state == State.FINISHING || (reservedBytes == 0 && !reserve(size))) {
        wantsBytes = false;
        break;
      } else if (unread.readableBytes() < Frames.PREFIX_BYTES + size) {
        awaitRemainder();
        break;
      } else if (!admission.admits(flow, isWrite(nextApiKey()))) {
        slowTransfers.endArrival();
        wantsBytes = socket.isActive() && unread.readableBytes() < READ_AHEAD_BYTES;
        break;
      } else {
        startRequest(phase);
      }
    }
    if (unread.isReadable() && state != State.GONE) {
      unread.discardSomeReadBytes();
    } else {
      unread.release();
      unread = Unpooled.EMPTY_BUFFER;
    }
    if (wantsBytes && !socket.isActive()) {
      closeNow();
    } else if (socket.config().isAutoRead() != wantsBytes) {
      socket.config().setAutoRead(wantsBytes);
    }
  }

  private short nextApiKey() {
    return unread.getShort(unread.readerIndex() + Frames.PREFIX_BYTES);
  }

  private static boolean isWrite(short apiKey) {
    return apiKey == ApiKeys.PRODUCE.id || apiKey == ApiKeys.OFFSET_COMMIT.id;
  }

  private boolean reserve(int size) {
    if (allowance.isConnectionFull() || (state == State.OPEN && !socket.isWritable())) {
      return false;
    }
    if (allowance.reserve(size, nextApiKey())) {
      reservedBytes = size;
      return true;
    }
    return false;
  }

  private void awaitRemainder() {
    if (!slowTransfers.isWatchingArrival()) {
      slowTransfers.watchArrival(
          reservedBytes, () -> Frames.PREFIX_BYTES + reservedBytes - unread.readableBytes());
    }
  }

  private void rest(int restMs) {
    resting = true;
    Runnable endRest =
        () -> {
          resting = false;
          startRequests();
        };
    socket.eventLoop().schedule(endRest, restMs, MILLISECONDS);
  }

  private int takeReservation() {
    slowTransfers.endArrival();
    int size = reservedBytes;
    reservedBytes = 0;
    return size;
  }

  private void startRequest(Phase phase) {
    int size = takeReservation();
    var frame = unread.internalNioBuffer(unread.readerIndex() + Frames.PREFIX_BYTES, size);
    unread.skipBytes(Frames.PREFIX_BYTES + size);
    Exchange exchange;
    int work;
    try {
      Frames.Parsed request = Frames.parse(frame, apis, phase, clientId);
      clientId = request.header().clientId();
      if (state == State.MUTE && !request.isSentOnce()) {
        allowance.release(size);
        return;
      }
      exchange = new Exchange(client, request.header(), size, room);
      exchange.work = request.api().handler().prepare(exchange, request.body());
      work = Admission.workOf(exchange.requestBytes, request.fields());
      int restMs = allowance.restMsAfter(size, request.fields(), exchange.expandedBytes);
      if (restMs > 0) {
        rest(restMs);
      }
    } catch (RuntimeException | Error malformed) {
      allowance.release(size);
      drop(malformed.toString());
      return;
    }
    if (exchange.requestBytes > size) {
      allowance.overdraw(exchange.requestBytes - size);
    }
    allowance.expectAnswer(exchange.header().apiKey());
    inFlight.add(exchange);
    requestsStarted++;
    toHandlers.execute(() -> client.received(exchange));
    boolean write = isWrite(exchange.header().apiKey().id);
    exchange.writingWork = write ? work : 0;
    admission.started(work, write);
  }

  private void write(Exchange exchange) {
    Object response = exchange.response();
    if (response == null || state == State.MUTE || state == State.GONE) {
      return;
    }
    try {
      ByteBuf frame = Frames.encode(exchange.header(), exchange.layOut(response), socket.alloc());
      socket.write(frame, socket.voidPromise());
    } catch (RuntimeException | Error e) {
      drop("cannot encode the answer to " + exchange.header().apiKey().name + ": " + e);
    }
  }

  private void shutOutput() {
    client.closing = true;
    state = State.MUTE;
    SslHandler tls = socket.pipeline().get(SslHandler.class);
    var written = tls == null ? socket.writeAndFlush(Unpooled.EMPTY_BUFFER) : tls.closeOutbound();
    written.addListener(_ -> ((DuplexChannel) socket).shutdownOutput());
    socket.eventLoop().schedule(() -> socket.close(), LINGER_MS, MILLISECONDS);
  }

  private void drop(String cause) {
    LOG.warn("Closing a client on " + client.address().getHostAddress() + ": " + cause);
    closeNow();
  }
}
