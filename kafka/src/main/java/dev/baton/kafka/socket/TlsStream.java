package dev.baton.kafka.socket;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.FINISHED;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;

import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One socket's TLS. Between calls it keeps only the start of a record that has not all come. */
final class TlsStream {
  /** What the streams of one thread use in turn. */
  static final class Buffers {
    private final ByteBuffer joined = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final ByteBuffer decrypted = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final NativeBuffer encrypted = NativeBuffer.allocate(BUFFER_BYTES);
  }

  /** A record of 16 KiB, with the most that TLS 1.2 may add to it. */
  private static final int RECORD_BYTES = (18 << 10) + 5;

  private static final int BUFFER_BYTES = SocketLoop.READ_BYTES + RECORD_BYTES;
  private static final ByteBuffer NOTHING = ByteBuffer.allocateDirect(0).asReadOnlyBuffer();

  private final SSLEngine engine;
  private Buffers buffers;
  private Consumer<NativeBuffer> send;
  private byte @Nullable [] partialRecord;
  private boolean established;
  private boolean endedByClient;

  TlsStream(SSLEngine engine, Buffers buffers, Consumer<NativeBuffer> send) {
    this.engine = engine;
    this.buffers = buffers;
    this.send = send;
  }

  /** For the thread that takes the stream over. */
  void use(Buffers buffers, Consumer<NativeBuffer> send) {
    this.buffers = buffers;
    this.send = send;
  }

  boolean isEstablished() {
    return established;
  }

  boolean isEndedByClient() {
    return endedByClient;
  }

  /**
   * Takes all the bytes, and answers those of a handshake. The result lasts until the next read.
   */
  ByteBuffer decrypt(ByteBuffer fresh) throws SSLException {
    ByteBuffer in =
        partialRecord == null ? fresh : buffers.joined.clear().put(partialRecord).put(fresh).flip();
    ByteBuffer out = buffers.decrypted.clear();
    boolean goOn = true;
    while (goOn && !endedByClient) {
      SSLEngineResult result = engine.unwrap(in, out);
      endedByClient = result.getStatus() == Status.CLOSED;
      boolean acted = actOn(result.getHandshakeStatus());
      goOn = acted || (in.hasRemaining() && result.bytesConsumed() + result.bytesProduced() > 0);
    }
    keepPartialRecord(in);
    return out.flip();
  }

  /** Sends all the bytes, or with none what the engine itself has to say. */
  void encrypt(ByteBuffer plain) throws SSLException {
    wrap(plain);
    if (plain.hasRemaining()) {
      throw new SSLException("the engine takes no more bytes");
    }
  }

  /** Sends the alert that explains a failure, or else the notice that no more will come. */
  void sendCloseNotify() {
    try {
      wrap(NOTHING);
      engine.closeOutbound();
      wrap(NOTHING);
    } catch (SSLException | RuntimeException _) {
      // A failed handshake is thrown once more after its alert, and the socket must still close.
    }
  }

  void release() {
    ReferenceCountUtil.release(engine);
  }

  /** Says whether it did something, after which the engine may get further. */
  private boolean actOn(HandshakeStatus status) throws SSLException {
    established |= status == FINISHED;
    return status == NEED_TASK ? runTasks() : status == NEED_WRAP && wrap(NOTHING);
  }

  private boolean runTasks() {
    boolean ran = false;
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ran = true) {
      task.run();
    }
    return ran;
  }

  /** Says whether it sent anything. */
  private boolean wrap(ByteBuffer plain) throws SSLException {
    ByteBuffer out = buffers.encrypted.bytes().clear();
    boolean produced = false;
    try {
      for (boolean goOn = true; goOn; ) {
        if (out.remaining() < RECORD_BYTES) {
          sendEncrypted();
        }
        SSLEngineResult result = engine.wrap(plain, out);
        HandshakeStatus status = result.getHandshakeStatus();
        established |= status == FINISHED;
        produced |= result.bytesProduced() > 0;
        goOn =
            status == NEED_TASK
                ? runTasks()
                : result.bytesProduced() > 0 && (plain.hasRemaining() || status == NEED_WRAP);
      }
    } finally {
      sendEncrypted();
    }
    return produced;
  }

  private void sendEncrypted() {
    if (buffers.encrypted.bytes().flip().hasRemaining()) {
      send.accept(buffers.encrypted);
    }
    buffers.encrypted.bytes().clear();
  }

  private void keepPartialRecord(ByteBuffer in) throws SSLException {
    if (!in.hasRemaining() || endedByClient) {
      partialRecord = null;
    } else if (in.remaining() > RECORD_BYTES) {
      throw new SSLException("a record has over " + RECORD_BYTES + " bytes");
    } else {
      partialRecord = new byte[in.remaining()];
      in.get(partialRecord);
    }
  }
}
