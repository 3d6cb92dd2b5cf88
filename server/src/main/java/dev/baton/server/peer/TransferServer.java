package dev.baton.server.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.proto.TransferRequest;
import dev.baton.server.net.ProtocolLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Answers other nodes' {@link TransferClient}s on the transfer loop. The store fills the buffer
 * that the socket then sends, and the protocol loop only says where to read.
 */
public final class TransferServer {
  /** Each takes a buffer. The other requests wait, and there is at most one on a connection. */
  private static final int MAX_ANSWERS = 48;

  /** With its headers under a mebibyte, beyond which Netty pools no buffer. */
  private static final int MAX_PAYLOAD_BYTES = 800 << 10;

  private static final int MAX_REQUEST_BYTES = 1 << 10;

  /** Called on the protocol loop. */
  public interface Store {
    void serve(TransferRequest request, PackedBatches answer, Runnable done);
  }

  private final ProtocolLoop protocolLoop;
  private final EventLoop loop;
  private final Store store;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int answers;

  public TransferServer(ProtocolLoop protocolLoop, EventLoop loop, Store store) {
    this.protocolLoop = protocolLoop;
    this.loop = loop;
    this.store = store;
  }

  /** Takes over an authenticated connection from the protocol loop. */
  public void adopt(Channel channel) {
    channel.config().setAutoRead(false);
    channel.deregister().addListener(_ -> loop.register(channel).addListener(_ -> start(channel)));
  }

  private void start(Channel channel) {
    new Connection(channel).start(MAX_REQUEST_BYTES, 2 * TransferClient.SILENT_SECONDS);
    channel.config().setAutoRead(true);
  }

  private void answerSome() {
    while (answers < MAX_ANSWERS && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }

  private final class Connection extends TransferChannel {
    private boolean asked;

    Connection(Channel channel) {
      super(channel, protocolLoop::fail);
    }

    @Override
    void onBody(ByteBuf body) {
      try {
        var request = TransferRequest.parseFrom(body.nioBuffer());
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
      PackedBatches answer = PackedBatches.in(room.nioBuffer(0, roomBytes));
      Runnable reply = () -> LoopBridge.run(loop, () -> reply(answer, room));
      LoopBridge.run(protocolLoop, () -> store.serve(request, answer, reply));
    }

    private void reply(PackedBatches answer, ByteBuf room) {
      asked = false;
      send(answer.bytes())
          .addListener(
              _ -> {
                room.release();
                answers--;
                answerSome();
              });
    }
  }
}
