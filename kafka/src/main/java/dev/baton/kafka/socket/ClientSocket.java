package dev.baton.kafka.socket;

import static dev.baton.kafka.socket.TcpInfo.IPPROTO_TCP;
import static dev.baton.kafka.socket.TcpInfo.TCP_INFO;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelException;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * An accepted socket.
 *
 * <p>Its events are edge-triggered, so a request costs one read and one send, and pausing costs no
 * system call. Each edge comes once: {@code readable} remembers it until a read has come up short.
 * It extends its file descriptor, since every further object would be a cache miss.
 */
public final class ClientSocket extends Socket implements ClientStream, EpollIoHandle {
  private static final int IN = EpollIoOps.EPOLLIN.value();
  private static final int OUT = EpollIoOps.EPOLLOUT.value();
  private static final int HUNG_UP = EpollIoOps.EPOLLRDHUP.with(EpollIoOps.EPOLLERR).value();
  private static final EpollIoOps EDGES = EpollIoOps.valueOf(IN | HUNG_UP).with(EpollIoOps.EPOLLET);

  /** Then the loop's other sockets come first. */
  private static final int READS_IN_A_ROW = 4;

  private static final int WRITABLE_BACKLOG_BYTES = 64 << 10;
  private static final int TCP_ESTABLISHED = 1;
  private static final int TCP_QUICKACK = 12;
  private static final int TCP_THIN_LINEAR_TIMEOUTS = 16;

  /** Linux waits this long for an answer that could carry its acknowledgement of a request. */
  private static final long DELAYED_ACK_NANOS = MILLISECONDS.toNanos(40);

  private final SocketLoop loop;
  private final Owner owner;
  private @Nullable IoRegistration registration;
  private @Nullable TlsStream tls;
  private TlsPort.@Nullable Side tlsSide;
  private @Nullable Consumer<SSLException> tlsFailures;
  private @Nullable Handshake handshake;
  private long handshakeWaitMs;
  private boolean bytesWereHeld;
  private @Nullable SendQueue sendQueue;
  private volatile List<InetAddress> introduced = List.of();
  private boolean pastIntroductions;
  private boolean reading = true;
  private boolean readable;
  private boolean readIsDue;
  private long readBytes;

  /** The client sends no more, so what it has sent is read to the end, even in most pauses. */
  private boolean hungUp;

  private boolean pausesPastClose;

  /** It takes no more to send. */
  private boolean mute;

  private boolean resetsOnClose;

  /** Few sockets are ever full, and for an event of both kinds Netty makes two objects. */
  private boolean hearsOfRoom;

  /** When it first read after its last send, or zero. */
  private long unansweredSinceNanos;

  public ClientSocket(int fd, SocketLoop loop, Owner owner) {
    super(fd);
    this.loop = loop;
    this.owner = owner;
  }

  @Override
  public void start(InetAddress client, @Nullable TlsPort port) {
    loop.open.add(this);
    try {
      setTcpNoDelay(true);
      // A connection has a packet or two in flight, so each loss in a row would double its wait.
      setIntOpt(IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
      if (port != null) {
        tlsFailures = cause -> port.failed(client, cause);
        handshake = new Handshake(loop, port, this::continueHandshake);
      }
      registration = loop.events.register(this).syncUninterruptibly().getNow();
      registration.submit(EDGES);
    } catch (IOException | RuntimeException | Error e) {
      loop.later(() -> fail(e));
    }
  }

  @Override
  public void resetOnClose() {
    if (!resetsOnClose && isOpen()) {
      resetsOnClose = true;
      try {
        setSoLinger(0);
      } catch (IOException e) {
        loop.later(() -> fail(e));
      }
    }
  }

  @Override
  public void setReading(boolean on) {
    reading = on;
    if (on && readable) {
      readLater();
    }
  }

  @Override
  public void setPausesPastClose(boolean on) {
    boolean ends = pausesPastClose && !on;
    pausesPastClose = on;
    if (ends && hungUp) {
      readLater();
    }
  }

  @Override
  public List<InetAddress> introduced() {
    return introduced;
  }

  @Override
  public TlsPort.@Nullable ClientCertificate certificate() {
    return tlsSide == null ? null : tlsSide.certificate().get();
  }

  @Override
  public long handshakeWaitMs() {
    return handshake == null ? handshakeWaitMs : handshake.nodeMs();
  }

  @Override
  public boolean wereBytesHeld() {
    return bytesWereHeld;
  }

  @Override
  public boolean hasUnread() {
    return readable;
  }

  @Override
  public long unreadBytes() {
    return readable
        ? TcpInfo.of(this).map(info -> Math.max(info.receivedBytes() - readBytes, 0)).orElse(0L)
        : 0;
  }

  @Override
  public long readBytes() {
    return readBytes;
  }

  @Override
  public boolean isAllAcknowledged() {
    return TcpState.of(this).isAllAcknowledged();
  }

  @Override
  public int queueDelayMicros() {
    return TcpInfo.of(this).map(TcpInfo::queueDelayMicros).orElse(0);
  }

  @Override
  public boolean isEstablished() {
    return isEstablished(this);
  }

  /** See {@link TcpState#isEstablished}. */
  public static boolean isEstablished(Socket socket) {
    try {
      // The state is the first byte. If the socket is open afterwards, the number was still its
      // own.
      return (socket.getIntOpt(IPPROTO_TCP, TCP_INFO) & 0xff) == TCP_ESTABLISHED && socket.isOpen();
    } catch (IOException | ChannelException _) {
      // It has been closed, and a file may have taken its number.
      return false;
    }
  }

  @Override
  public boolean isWritable() {
    return sendQueue == null || sendQueue.bytes() < WRITABLE_BACKLOG_BYTES;
  }

  @Override
  public long unsentBytes() {
    return sendQueue == null ? 0 : sendQueue.bytes();
  }

  @Override
  public ByteBuffer outgoing(int maxBytes) {
    if (loop.outgoing.bufferFor(this).bytes().remaining() < maxBytes) {
      flush();
      loop.outgoing.makeRoomFor(maxBytes);
    }
    return loop.outgoing.bufferFor(this).bytes();
  }

  @Override
  public void flush() {
    NativeBuffer out = loop.outgoing.bufferFor(this);
    try {
      if (!out.bytes().flip().hasRemaining() || mute) {
        return;
      }
      if (handshake != null) {
        throw new SSLException("an answer came before the end of the handshake");
      } else if (tls != null) {
        tls.encrypt(out.bytes());
      } else if (!trySend(out)) {
        loop.outgoing.moveRestTo(sendQueue());
        awaitRoom();
      }
    } catch (SSLException | RuntimeException | Error e) {
      // Nothing may follow bytes that were lost.
      dropOutput();
      loop.later(() -> fail(e));
    } finally {
      loop.outgoing.clear();
    }
  }

  @Override
  public void finishOutput() {
    sendCloseNotify();
    mute = true;
    if (sendQueue == null) {
      sendBacklog();
    }
  }

  @Override
  public void close() {
    if (!loop.open.remove(this)) {
      return;
    }
    if (sendQueue == null) {
      sendCloseNotify();
    }
    if (handshake != null) {
      handshake.abandon();
    } else if (tls != null) {
      tls.release();
    }
    dropOutput();
    try {
      super.close();
    } catch (IOException _) {
      // Linux has freed the descriptor all the same.
    }
    if (registration != null) {
      registration.cancel();
    }
    loop.later(owner::closed);
  }

  @Override
  public FileDescriptor fd() {
    return this;
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    int ready = ((EpollIoEvent) event).ops().value();
    hungUp |= (ready & HUNG_UP) != 0;
    readable |= (ready & (IN | HUNG_UP)) != 0;
    serve(sendQueue != null && (ready & OUT) != 0);
  }

  private void serve(boolean hasRoomAgain) {
    try {
      if (hasRoomAgain) {
        boolean wasWritable = isWritable();
        sendBacklog();
        if (!wasWritable && isWritable()) {
          owner.drained();
        }
      }
      for (int reads = 0; reads < READS_IN_A_ROW && mayRead(); reads++) {
        read();
      }
      if (hungUp && handshake != null && !handshake.hasReplied()) {
        // It has given up waiting, and a signature for it would only delay the others.
        close();
      } else if (mayRead()) {
        readLater();
      }
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private boolean mayRead() {
    return readable
        && (reading || (hungUp && !pausesPastClose))
        && isOpen()
        && (handshake == null || !handshake.isInStep());
  }

  private void read() throws IOException {
    if (tls != null && tls.isEndedByClient()) {
      close();
      return;
    }
    ByteBuffer room = tls == null && handshake == null ? owner.roomToGather() : null;
    int usual = handshake == null ? SocketLoop.READ_BYTES : Handshake.STEP_BYTES;
    int wanted = room == null ? usual : room.remaining();
    int count =
        room == null
            ? recvAddress(loop.incoming.address(), 0, wanted)
            : recv(room, room.position(), room.limit());
    readable = count == wanted || (hungUp && count > 0);
    if (count > 0) {
      readBytes += count;
      unansweredSinceNanos = unansweredSinceNanos == 0 ? System.nanoTime() : unansweredSinceNanos;
      if (room != null) {
        owner.gathered(count);
        return;
      }
      ByteBuffer bytes = loop.incoming.bytes().limit(count).position(0);
      if (!pastIntroductions && takeIntroduction(bytes)) {
        return;
      }
      if (handshake != null) {
        handshake.take(bytes);
      } else if (tls == null) {
        owner.received(bytes);
      } else {
        deliver(tls, tls.decrypt(bytes));
      }
    } else if (count < 0) {
      close();
    }
  }

  private boolean takeIntroduction(ByteBuffer bytes) throws IOException {
    InetAddress client =
        introduced.size() < Introduction.MAX_SIGNPOSTS ? Introduction.read(bytes) : null;
    pastIntroductions = client == null;
    if (client != null) {
      introduced = Stream.concat(introduced.stream(), Stream.of(client)).toList();
      bytes.limit(Introduction.ECHOED_BYTES);
      sendOrKeep(loop.incoming);
    }
    return client != null;
  }

  private void continueHandshake(Handshake.Outcome outcome) {
    Handshake stepped = requireNonNull(handshake);
    TlsStream stream = stepped.stream();
    try {
      if (outcome.reply().length > 0 && !mute) {
        sendQueue().copy(ByteBuffer.wrap(outcome.reply()));
        sendBacklog();
      }
      if (outcome.failure() != null) {
        fail(outcome.failure());
        return;
      }
      requireNonNull(stream).use(loop.tlsBuffers(), this::sendOrKeep);
      if (stream.isEstablished()) {
        tls = stream;
        tlsSide = stepped.finish();
        handshakeWaitMs = stepped.nodeMs();
        handshake = null;
        bytesWereHeld = readable || outcome.plain().length > 0;
      } else if (outcome.plain().length > 0) {
        throw new SSLException("a request came before the end of the handshake");
      }
      deliver(stream, ByteBuffer.wrap(outcome.plain()));
    } catch (SSLException | RuntimeException | Error e) {
      fail(e);
    }
    serve(false);
  }

  private void sendCloseNotify() {
    TlsStream stream = handshake == null ? tls : handshake.stream();
    if (stream != null && !mute) {
      stream.use(loop.tlsBuffers(), this::sendOrKeep);
      stream.sendCloseNotify();
    }
  }

  private void deliver(TlsStream stream, ByteBuffer plain) {
    if (plain.hasRemaining()) {
      owner.received(plain);
      bytesWereHeld = false;
    }
    if (stream.isEndedByClient() && pausesPastClose) {
      hungUp = true;
      readable = true;
    } else if (stream.isEndedByClient()) {
      close();
    }
  }

  private void readLater() {
    if (!readIsDue) {
      readIsDue = true;
      loop.later(
          () -> {
            readIsDue = false;
            serve(false);
          });
    }
  }

  private void sendOrKeep(NativeBuffer out) {
    if (!mute && !trySend(out)) {
      sendQueue().copy(out.bytes());
      awaitRoom();
    }
  }

  /** False if bytes are left over. The socket is then full, so an edge will come. */
  private boolean trySend(NativeBuffer out) {
    ByteBuffer bytes = out.bytes();
    try {
      for (int sent = 1; sendQueue == null && sent > 0 && bytes.hasRemaining(); ) {
        sent = sendAddress(out.address(), bytes.position(), bytes.limit());
        bytes.position(bytes.position() + sent);
      }
      keepDelayingAcks();
      return !bytes.hasRemaining();
    } catch (IOException _) {
      cannotSend();
      return true;
    }
  }

  /**
   * After one late answer, Linux acknowledges the next request at once, in a packet of its own.
   * Answers are late just when packets are scarce. See journal/spacing-fetches.md.
   */
  private void keepDelayingAcks() throws IOException {
    if (unansweredSinceNanos != 0 && System.nanoTime() - unansweredSinceNanos > DELAYED_ACK_NANOS) {
      setIntOpt(IPPROTO_TCP, TCP_QUICKACK, 0);
    }
    unansweredSinceNanos = 0;
  }

  private void sendBacklog() {
    try {
      if (sendQueue != null) {
        sendQueue.sendTo(this);
        sendQueue = sendQueue.bytes() == 0 ? null : sendQueue;
      }
      if (sendQueue != null) {
        awaitRoom();
      } else if (mute) {
        shutdown(/* read= */ false, /* write= */ true);
      }
    } catch (IOException | NotYetConnectedException _) {
      cannotSend();
    }
  }

  /** If there is room by now, that counts as an edge too. */
  private void awaitRoom() {
    if (!hearsOfRoom) {
      hearsOfRoom = true;
      requireNonNull(registration).submit(EDGES.with(EpollIoOps.EPOLLOUT));
    }
  }

  private SendQueue sendQueue() {
    if (sendQueue == null) {
      sendQueue = new SendQueue();
    }
    return sendQueue;
  }

  /** The client has gone. What it sent before is still read, as it may not send that again. */
  private void cannotSend() {
    dropOutput();
    hungUp = true;
    readable = true;
    readLater();
  }

  private void dropOutput() {
    mute = true;
    if (sendQueue != null) {
      sendQueue.release();
      sendQueue = null;
    }
  }

  private void fail(Throwable cause) {
    try {
      if (cause instanceof SSLException inTls) {
        requireNonNull(tlsFailures).accept(inTls);
      } else if (!(cause instanceof IOException)) {
        owner.failed(cause);
      }
    } finally {
      close();
    }
  }
}
