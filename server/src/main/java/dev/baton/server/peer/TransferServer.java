package dev.baton.server.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.HeapShare;
import dev.baton.core.port.AnswerPace;
import dev.baton.core.proto.TransferRequest;
import dev.baton.kafka.memory.ProcessMemory;
import dev.baton.server.net.ProtocolLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Answers other nodes' {@link TransferClient}s on the transfer loop. The store fills the buffer
 * that the socket then sends, and the protocol loop only says where to read.
 */
public final class TransferServer {
  /** Each takes a buffer. The other requests wait, and there is at most one on a connection. */
  private static final int MAX_ANSWERS = 48;

  /** Its room holds a batch of a megabyte, yet is under a mebibyte, so Netty pools it. */
  private static final int MAX_PAYLOAD_BYTES = 900 << 10;

  /** The heap for batches that are larger than a buffer. Any room will do for one more. */
  static final long MAX_OUTGROWN_BYTES = ProcessMemory.PLAN.limit(HeapShare.LARGE_COPIED_BATCHES);

  private static final int MAX_REQUEST_BYTES = 1 << 10;

  /** Called on the protocol loop. */
  public interface Store {
    void serve(TransferRequest request, PackedBatches answer, Runnable done);
  }

  private final ProtocolLoop protocolLoop;
  private final EventLoop loop;
  private final Store store;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private final AtomicLong outgrownBytes = new AtomicLong();
  private int answers;

  public TransferServer(ProtocolLoop protocolLoop, EventLoop loop, Store store) {
    this.protocolLoop = protocolLoop;
    this.loop = loop;
    this.store = store;
  }

  /** Takes over an authenticated connection from the peer port. */
  public void adopt(Channel channel) {
    channel.config().setAutoRead(false);
    channel.deregister().addListener(_ -> loop.register(channel).addListener(_ -> start(channel)));
  }

  private void start(Channel channel) {
    new Connection(channel).start(MAX_REQUEST_BYTES, 2 * TransferClient.SILENT_SECONDS);
    channel.config().setAutoRead(true);
  }

  private void answerSome() {
    while (answers < MAX_ANSWERS
        && outgrownBytes.get() < MAX_OUTGROWN_BYTES
        && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }

  private final class Connection extends TransferChannel {
    private boolean asked;
    private @Nullable AnswerPace pace;

    Connection(Channel channel) {
      super(channel, protocolLoop::fail);
    }

    @Override
    void onBody(ByteBuf body) {
      try {
        var request = TransferRequest.parseFrom(body.nioBuffer());
        if (request.getChangesPace()) {
          if (pace != null) {
            pace.change(request.getBytesPerSecond());
          }
          return;
        }
        if (asked) {
          close();
          return;
        }
        asked = true;
        waiting.add(() -> read(request));
        answerSome();
      } catch (InvalidProtocolBufferException _) {
        close();
      } finally {
        body.release();
      }
    }

    private void read(TransferRequest request) {
      if (!channel.isActive()) {
        return;
      }
      answers++;
      int roomBytes =
          PackedBatches.roomFor(Math.clamp(request.getMaxBytes(), 0, MAX_PAYLOAD_BYTES));
      ByteBuf room = channel.alloc().directBuffer(roomBytes);
      var growth = new Growth();
      PackedBatches answer = PackedBatches.in(room.nioBuffer(0, roomBytes), growth::tryTake);
      Runnable end =
          () -> {
            room.release();
            outgrownBytes.addAndGet(-growth.bytes);
            answers--;
            answerSome();
          };
      Runnable reply =
          () -> {
            if (growth.refused && answer.isEmpty()) {
              waiting.addFirst(() -> read(request));
              end.run();
            } else {
              asked = false;
              ByteBuffer bytes = answer.bytes();
              pace = new AnswerPace(request, bytes.remaining());
              send(bytes, pace::stepBytes).addListener(_ -> end.run());
            }
          };
      LoopBridge.run(
          protocolLoop, () -> store.serve(request, answer, () -> LoopBridge.run(loop, reply)));
    }
  }

  /** One answer's part of {@link #outgrownBytes}. The store's thread takes it. */
  private final class Growth {
    long bytes;
    boolean refused;

    boolean tryTake(int more) {
      refused =
          outgrownBytes.getAndUpdate(used -> used < MAX_OUTGROWN_BYTES ? used + more : used)
              >= MAX_OUTGROWN_BYTES;
      bytes += refused ? 0 : more;
      return !refused;
    }
  }
}
