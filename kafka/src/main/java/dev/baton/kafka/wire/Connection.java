package dev.baton.kafka.wire;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.groups.request.Moment;
import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.memory.NodeRoom;
import dev.baton.kafka.mirror.TaskQueue;
import dev.baton.kafka.socket.ClientLivenessCheck;
import dev.baton.kafka.socket.ClientStream;
import dev.baton.kafka.wire.Admission.Kind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;

/**
 * A client's socket, on its client loop. Requests start as {@link Admission} lets them, and are
 * answered in that order. Reading stops while the client is past a limit, or does not read its
 * answers.
 *
 * <pre>
 * OPEN      -> FINISHING  asked to close once the started requests are answered
 * FINISHING -> OPEN       that is withdrawn in time
 * FINISHING -> MUTE       they are answered: our half of the socket is shut
 * any       -> MUTE       the socket has closed
 * MUTE      -> GONE       it has closed, and no whole request is left to start
 * </pre>
 *
 * A mute connection still starts writes with {@code acks=0} and departures from groups, since their
 * sender will not repeat them. It drops the others unstarted, so that repeating them cannot store
 * anything twice. Of some batches it first passes on the order: see {@link
 * Exchange#hasCrossedClose}.
 */
final class Connection implements ClientStream.Owner {
  private enum State {
    OPEN,
    FINISHING,
    MUTE,
    GONE
  }

  private static final RefusalLog LOG = new RefusalLog(Connection.class);

  /** While it waits for its turn it reads this far, so that the turn has requests to start. */
  private static final int READ_AHEAD_BYTES = 8 << 10;

  /** Closing at once with bytes unread would reset the socket, and could destroy last answers. */
  private static final int LINGER_MS = 2_000;

  /** A request gets this much memory on its word, and the rest as it arrives. */
  private static final int TRUSTED_BYTES = 2 << 20;

  /** A request that lacks so many is read straight into its buffer. */
  private static final int MANY_BYTES = 64 << 10;

  /** In one read, so that the loop's other connections do not wait for long. */
  private static final int MAX_GATHERED_BYTES = 512 << 10;

  private final ClientStream socket;
  private final ClientLoop loop;
  private final Map<ApiKeys, Api> apis;
  private final NodeRoom room;
  private final ConnectionBudget budget;
  private final Clients clients;
  private final TaskQueue toHandlers;
  private final Admission admission;
  private final Runnable resume = this::startRequests;
  private final AnswerQueue answers;
  private final Admission.Flow flow;
  private final Client client;
  private final Arrivals arrivals;
  private State state = State.OPEN;

  /** What has been read, and could not start at once. */
  private @Nullable ByteBuf unread;

  /** What has been read, and is about to join that. */
  private int untakenBytes;

  /** Most connections never need it. */
  private @Nullable SlowTransfers slowTransfers;

  /** Null while the realm has never had a quota for it to meet. */
  private @Nullable Throttle throttle;

  /** Null until it has had a write. */
  private @Nullable WaitingWrites writes;

  private String clientId = "";
  private long requestsStarted;
  private int rests;
  private boolean hasSpoken;

  /** A write has waited for its quota, so the socket may have outlasted its client. */
  private boolean hasHeldWrite;

  private boolean isCloseRevocable;

  /** The size of the next request, once the budget has granted it. */
  private int reservedBytes;

  Connection(
      Acceptor.Streams streams,
      InetAddress address,
      Listener listener,
      ClientLoop loop,
      Arrivals arrivals) {
    this.arrivals = arrivals;
    this.socket = streams.create(loop.events(), this);
    this.loop = loop;
    this.apis = loop.apis();
    this.room = loop.room();
    this.budget = new ConnectionBudget(room, loop, resume);
    this.answers = new AnswerQueue(this, socket, loop, budget);
    this.clients = loop.clients();
    this.toHandlers = loop.toHandlers();
    this.admission = loop.admission();
    this.client = new Client(clients, this, loop.toSockets(), address, listener, loop.random());
    this.flow = new Admission.Flow(resume, client::quietMs);
  }

  void open(Moment accepted) {
    socket.start(client.address(), client.listener().tls());
    toHandlers.execute(() -> clients.add(client, accepted));
    Throttle meter = throttle();
    long waitMs = meter == null ? 0 : meter.accepted();
    if (waitMs > 0) {
      socket.setReading(false);
      // A refusal waits too, or its client would dial again at once.
      Runnable verdict =
          waitMs > Throttle.LONGEST_ACCEPT_MS
              ? () -> drop("its address is over its connection_creation_rate")
              : () -> socket.setReading(true);
      long delayMs = Math.min(waitMs, Throttle.LONGEST_ACCEPT_MS);
      var _ = loop.events().schedule(verdict, delayMs, MILLISECONDS);
    }
  }

  @Nullable Throttle throttle() {
    if (throttle == null && loop.throttles().areAnySet()) {
      throttle = new Throttle(loop.throttles(), loop.events(), client, resume);
    }
    return throttle;
  }

  WaitingWrites writes() {
    if (writes == null) {
      writes = new WaitingWrites(loop.writeTimer(), answers, this::unstartedBytes);
    }
    return writes;
  }

  long arrivedBytes() {
    return socket.readBytes() + socket.unreadBytes();
  }

  private long unstartedBytes() {
    return (unread == null ? 0 : unread.readableBytes()) + socket.unreadBytes();
  }

  @Override
  public void received(ByteBuffer bytes) {
    if (!noteArrival()) {
      return;
    }
    while (unread != null && bytes.hasRemaining()) {
      // A large request is completed by itself, so that its buffer need not grow for the next.
      int missing = reservedBytes > 0 ? Math.max(missingBytes(), 0) : 0;
      int taken = missing > 0 ? Math.min(missing, bytes.remaining()) : bytes.remaining();
      makeRoom(unread, taken, missing);
      unread.writeBytes(bytes.slice(bytes.position(), taken));
      bytes.position(bytes.position() + taken);
      untakenBytes = bytes.remaining();
      startRequests();
      untakenBytes = 0;
    }
    if (bytes.hasRemaining()) {
      startRequests(bytes);
    }
  }

  @Override
  public @Nullable ByteBuffer roomToGather() {
    if (unread == null || reservedBytes == 0 || missingBytes() < MANY_BYTES) {
      return null;
    }
    int missing = missingBytes();
    makeRoom(unread, MANY_BYTES, missing);
    int bytes = Math.min(Math.min(missing, unread.writableBytes()), MAX_GATHERED_BYTES);
    return unread.nioBuffer(unread.writerIndex(), bytes);
  }

  @Override
  public void gathered(int bytes) {
    if (noteArrival()) {
      requireNonNull(unread).writerIndex(unread.writerIndex() + bytes);
      startRequests();
    }
  }

  /** False if the bytes are not wanted. */
  private boolean noteArrival() {
    hangUpIfStarved();
    if (state == State.GONE) {
      return false;
    }
    if (!hasSpoken) {
      hasSpoken = true;
      client.certificate = socket.certificate();
      clients.implicitLogin.accept(client);
    }
    arrivals.received(
        /* behindOthers= */ unread != null || socket.wereBytesHeld(), socket.hasUnread());
    return true;
  }

  private static void makeRoom(ByteBuf buffer, int bytes, int missingBytes) {
    if (buffer.discardSomeReadBytes().writableBytes() < bytes) {
      buffer.ensureWritable(
          Math.min(missingBytes, Math.max(TRUSTED_BYTES, buffer.readableBytes())));
    }
  }

  @Override
  public void drained() {
    countUnsent();
    startRequests();
  }

  @Override
  public void failed(Throwable cause) {
    drop(cause.toString());
  }

  @Override
  public void closed() {
    room.quotas.leave(client.address());
    countUnsent();
    if (state != State.GONE) {
      state = State.MUTE;
      startRequests();
    }
  }

  void writeAnswers() {
    if (!answers.writeFinished()) {
      return;
    }
    countUnsent();
    if (state == State.FINISHING && answers.isEmpty()) {
      shutOutput();
    }
    startRequests();
  }

  boolean takesAnswers() {
    return state == State.OPEN || state == State.FINISHING;
  }

  boolean hasBacklog() {
    return state == State.OPEN && (unread != null || socket.hasUnread());
  }

  /** It waits in line, as clients that do not read are closed only for those that do so. */
  void whenRoomForAnswers(Runnable step) {
    if (room.unsent.isFull()) {
      loop.forAnswerRoom().join(() -> toHandlers.execute(step));
    } else {
      step.run();
    }
  }

  List<InetAddress> introduced() {
    return socket.introduced();
  }

  long handshakeWaitMs() {
    return socket.handshakeWaitMs();
  }

  int queueDelayMicros() {
    return socket.queueDelayMicros();
  }

  /** See {@link Exchange#isWaiting}. */
  boolean isAwaited(Exchange exchange) {
    return socket.isEstablished() && !arrivals.hasStalledSince(exchange.arrivedAfterMs);
  }

  void grew(Exchange exchange, int madeBytes, long expandedBytes) {
    budget.overdraw(madeBytes);
    rest(budget.restMsAfter(exchange.wireBytes, 0, expandedBytes));
  }

  long maxAgeMs(Exchange exchange) {
    return arrivals.nowMs() - exchange.arrivedAfterMs;
  }

  ClientLivenessCheck newProbe(Exchange exchange, Runnable done) {
    return new ClientLivenessCheck(
        socket, loop.events(), () -> answers.begin(exchange), () -> toHandlers.execute(done));
  }

  void promptIfQuiet(long requestsSeen, int earlierPrompts) {
    if (state == State.OPEN && isQuiet(requestsSeen)) {
      answers.prompt(earlierPrompts);
    }
  }

  void closeIfQuiet(long requestsSeen) {
    if (isQuiet(requestsSeen)) {
      closeAfterAnswers();
    }
  }

  private boolean isQuiet(long requestsSeen) {
    return requestsSeen == requestsStarted && answers.isEmpty() && unread == null;
  }

  void closeRevocably() {
    if (state == State.OPEN) {
      closeAfterAnswers();
      isCloseRevocable = true;
    }
  }

  void withdrawClose() {
    if (state == State.FINISHING && isCloseRevocable) {
      state = State.OPEN;
      startRequests();
    }
  }

  void closeAfterAnswers() {
    isCloseRevocable = false;
    if (state == State.OPEN) {
      state = State.FINISHING;
      if (answers.isEmpty()) {
        shutOutput();
        startRequests();
      }
    }
  }

  void closeNow() {
    if (state != State.GONE) {
      socket.close();
      forget();
    }
  }

  /**
   * For dropping many clients at once, which can overflow a queue on the way. A close with bytes
   * unread is a reset, which is never sent again, and a client that misses it waits for 30 s.
   */
  void hangUp() {
    if (state != State.GONE) {
      socket.setReading(false);
      client.itsCloseIsAwaited = false;
      shutOutput();
      forget();
    }
  }

  void hangUpIfStarved() {
    if (clients.isTooStarvedFor(client)) {
      hangUp();
    }
  }

  private void forget() {
    state = State.GONE;
    socket.setPausesPastClose(false);
    budget.skipNext();
    answers.stopWaiting();
    if (writes != null) {
      writes.close();
    }
    if (reservedBytes > 0) {
      budget.release(takeReservation());
    }
    releaseUnread();
    toHandlers.execute(() -> clients.remove(client));
  }

  private void startRequests() {
    if (unread != null) {
      startRequests(unread.nioBuffer());
    } else if (!socket.isOpen()) {
      closeNow();
    }
  }

  /** Takes fresh bytes, or else a view of those that are unread. */
  private void startRequests(ByteBuffer bytes) {
    int start = bytes.position();
    boolean wantsBytes = true;
    boolean holdsWrite = false;
    boolean waitsForNode = false;
    while (state != State.GONE && bytes.remaining() >= RequestCodec.HEAD_BYTES) {
      int size = bytes.getInt(bytes.position());
      short apiKey = bytes.getShort(bytes.position() + RequestCodec.PREFIX_BYTES);
      ConnectionPhase phase = client.phase();
      if (rests > 0 || (phase != ConnectionPhase.OPEN && !answers.isEmpty())) {
        wantsBytes = false;
        break;
      } else if (size <= 0 || size > phase.requestBytes(apiKey)) {
        if (!answers.isEmpty()) {
          // Its client would send again what has been stored, were the answers lost.
          wantsBytes = false;
          break;
        }
        refuse("a request of " + size + " bytes, where the limit is " + phase.requestBytes(apiKey));
      } else if (isPausedBefore(size, apiKey)) {
        budget.returnPartitions();
        waitsForNode = state == State.OPEN && socket.isWritable() && !budget.awaitsOtherMembers();
        wantsBytes = false;
        break;
      } else if (isThrottled(apiKey)) {
        holdsWrite = apiKey == ApiKeys.PRODUCE.id;
        budget.skipNext();
        wantsBytes = false;
        break;
      } else if (reservedBytes == 0 && !reserve(size, apiKey)) {
        waitsForNode = true;
        wantsBytes = false;
        break;
      } else if (bytes.remaining() < RequestCodec.PREFIX_BYTES + size) {
        break;
      } else if (!budget.hasRoomForAnswer(apiKey)
          || (takesTurns(apiKey) && !admission.admits(flow, kindOf(phase, apiKey)))) {
        endArrival();
        client.pauseLoginTime();
        waitsForNode = true;
        wantsBytes = socket.isOpen() && bytes.remaining() < READ_AHEAD_BYTES;
        break;
      } else {
        int limit = bytes.limit();
        int end = bytes.position() + RequestCodec.PREFIX_BYTES + size;
        long position = socket.readBytes() - untakenBytes - bytes.remaining();
        startRequest(phase, bytes.position(end - size).limit(end), position);
        bytes.limit(limit).position(end);
        if (writes != null) {
          writes.advance(RequestCodec.PREFIX_BYTES + size);
        }
      }
    }
    if (waitsForNode
        && bytes.getShort(bytes.position() + RequestCodec.PREFIX_BYTES) == ApiKeys.PRODUCE.id) {
      writes().onHeld(bytes.remaining());
    } else if (writes != null && !waitsForNode && !(wantsBytes && socket.hasUnread())) {
      writes.onNotHeld();
    }
    keepRest(bytes, start);
    // A producer with acks=0 must not escape its quota by closing, whatever it waits for.
    holdsWrite |= !wantsBytes && owesForWrites();
    socket.setPausesPastClose(holdsWrite);
    hasHeldWrite |= holdsWrite;
    if (wantsBytes && !socket.isOpen()) {
      closeNow();
    } else {
      socket.setReading(wantsBytes);
    }
  }

  private void keepRest(ByteBuffer bytes, int start) {
    if (state == State.GONE || !bytes.hasRemaining()) {
      releaseUnread();
      return;
    }
    if (unread == null) {
      unread = ByteBufAllocator.DEFAULT.directBuffer(bytes.remaining()).writeBytes(bytes);
    } else {
      unread.skipBytes(bytes.position() - start);
    }
    if (reservedBytes > 0 && missingBytes() > 0 && !slowTransfers().isWatchingArrival()) {
      slowTransfers().watchArrival(reservedBytes, budget, this::missingBytes);
    }
  }

  private int missingBytes() {
    return RequestCodec.PREFIX_BYTES + reservedBytes - requireNonNull(unread).readableBytes();
  }

  private void releaseUnread() {
    if (unread != null) {
      unread.release();
      unread = null;
    }
  }

  private static Kind kindOf(ConnectionPhase phase, short apiKey) {
    return phase == ConnectionPhase.OPEN ? Kind.of(apiKey) : Kind.LOGIN;
  }

  /** Most fetches never reach the protocol loop, so they must not use up the writes' room there. */
  private static boolean takesTurns(short apiKey) {
    return apiKey != ApiKeys.FETCH.id;
  }

  private static boolean asksForAllTopics(RequestCodec.Parsed request) {
    return request.body() instanceof MetadataRequestData asked
        && new MetadataRequest(asked, request.header().version()).isAllTopics();
  }

  /** Whether the connection waits for its own client or requests, which may take any time. */
  private boolean isPausedBefore(int size, short apiKey) {
    return state == State.FINISHING
        || (reservedBytes == 0
            && (budget.mustAwaitAnswers(size, apiKey)
                || (state == State.OPEN && !socket.isWritable())));
  }

  /** A connection that is closing must still start the writes that have {@code acks=0}. */
  private boolean isThrottled(short apiKey) {
    return throttle != null && state == State.OPEN && reservedBytes == 0 && throttle.holds(apiKey);
  }

  /** Not while it waits for its client to read, which one that has closed never does. */
  private boolean owesForWrites() {
    return throttle != null
        && state == State.OPEN
        && socket.isWritable()
        && throttle.owesForWrites();
  }

  private boolean reserve(int size, short apiKey) {
    if (budget.reserve(size, apiKey)) {
      reservedBytes = size;
      return true;
    }
    return false;
  }

  private SlowTransfers slowTransfers() {
    if (slowTransfers == null) {
      slowTransfers = new SlowTransfers(socket, loop.events(), room, this::drop);
    }
    return slowTransfers;
  }

  void countUnsent() {
    if (slowTransfers != null || socket.unsentBytes() > 0) {
      slowTransfers().countUnsent();
    }
  }

  private void endArrival() {
    if (slowTransfers != null) {
      slowTransfers.endArrival();
    }
  }

  private void rest(int restMs) {
    rests++;
    Runnable endRest =
        () -> {
          rests--;
          startRequests();
        };
    var _ = loop.events().schedule(endRest, restMs, MILLISECONDS);
  }

  private int takeReservation() {
    endArrival();
    int size = reservedBytes;
    reservedBytes = 0;
    return size;
  }

  private void startRequest(ConnectionPhase phase, ByteBuffer frame, long position) {
    int size = takeReservation();
    Exchange exchange;
    int work;
    long timestamp = -1;
    Throttle meter = throttle();
    long fromNanos = meter == null ? 0 : loop.throttles().nanos();
    try {
      RequestCodec.Parsed request = RequestCodec.parse(frame, apis, phase, clientId);
      clientId = request.header().clientId();
      boolean isDropped =
          !request.isSentOnce()
              && (state == State.MUTE || (hasHeldWrite && !socket.isEstablished()));
      if (isDropped && !client.repeatsOutOfOrder(request.header().apiKey())) {
        budget.release(size);
        budget.skipNext();
        return;
      }
      // Only an adopted Kafka's brokers fetch in this class, and all its producers wait for them.
      meter = request.body() instanceof FetchRequestData ? null : meter;
      exchange = new Exchange(client, request.header(), size, room);
      if (request.isSentOnce() && request.header().apiKey() == ApiKeys.PRODUCE) {
        socket.resetOnClose();
      } else {
        exchange.bytesSentAhead = answers.takePrompts();
      }
      exchange.hasCrossedClose = isDropped;
      exchange.position = position;
      exchange.arrivedAfterMs = arrivals.afterMs();
      exchange.work = request.api().handler().prepare(exchange, request.body());
      if (request.body() instanceof Api.WithBatches write) {
        timestamp = write.oldestBatchTimestamp();
        flow.catchUp.onWrite(timestamp, arrivals.afterMs(), arrivals.nowMs());
      }
      work = Admission.workOf(exchange.requestBytes, request.fields());
      work += asksForAllTopics(request) ? clients.topics() / Limits.TOPICS_PER_WORK : 0;
      int restMs = budget.restMsAfter(size, request.fields(), exchange.expandedBytes);
      if (restMs > 0) {
        rest(restMs);
      }
    } catch (RuntimeException | Error malformed) {
      budget.release(size);
      drop(malformed.toString());
      return;
    }
    if (exchange.requestBytes > size) {
      budget.overdraw(exchange.requestBytes - size);
    }
    budget.expectAnswer(exchange);
    if (exchange.header().apiKey() == ApiKeys.PRODUCE) {
      writes().onStarted(exchange, timestamp);
    }
    answers.add(exchange);
    requestsStarted++;
    toHandlers.execute(
        meter == null ? exchange : meter.started(exchange, work, fromNanos, exchange));
    // A commit that queues behind a join would hold the writes' room without writing.
    short apiKey = exchange.header().apiKey().id;
    Kind kind = budget.awaitsOtherMembers() ? Kind.OTHER : kindOf(phase, apiKey);
    exchange.writingWork = kind == Kind.PRODUCE || kind == Kind.COMMIT ? work : 0;
    if (takesTurns(apiKey)) {
      admission.started(work, kind);
    }
  }

  private void shutOutput() {
    client.closing = true;
    state = State.MUTE;
    socket.finishOutput();
    if (!client.itsCloseIsAwaited) {
      var _ = loop.events().schedule(socket::close, LINGER_MS, MILLISECONDS);
    }
  }

  /** As {@link #drop}, but the answers that have been written still arrive. */
  private void refuse(String cause) {
    logClose(cause);
    if (socket.isOpen()) {
      hangUp();
    } else {
      closeNow();
    }
  }

  void drop(String cause) {
    logClose(cause);
    closeNow();
  }

  private void logClose(String cause) {
    LOG.warn("Closing a client on " + client.address().getHostAddress() + ": " + cause);
  }
}
