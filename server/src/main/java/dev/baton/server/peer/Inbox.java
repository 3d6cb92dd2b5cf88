package dev.baton.server.peer;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.server.net.ProtocolLoop;
import io.netty.channel.Channel;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Passes one connection's envelopes, in order, from its socket's loop to the protocol loop. It
 * stops reading while that is behind, so the rest waits in the socket and at its sender.
 */
final class Inbox {
  /** One more envelope, of any size, may follow. */
  static final int MAX_WAITING_BYTES = 512 << 10;

  /** The parsed header, and the least buffer. */
  private static final int OVERHEAD_BYTES = 1 << 10;

  private final Channel channel;
  private final ProtocolLoop loop;
  private final Consumer<EncodedEnvelope> receive;
  private final Executor whenAwake;
  private long waitingBytes;
  private volatile boolean paused;

  Inbox(Channel channel, ProtocolLoop loop, Consumer<EncodedEnvelope> receive) {
    this.channel = channel;
    this.loop = loop;
    this.receive = receive;
    whenAwake = ((AbstractEventExecutor) channel.eventLoop())::lazyExecute;
  }

  void add(Frame frame) {
    if (loop.inEventLoop()) {
      loop.guard(() -> receive.accept(frame.envelope()));
      frame.release();
      return;
    }
    waitingBytes += cost(frame);
    if (waitingBytes >= MAX_WAITING_BYTES) {
      paused = true;
      channel.config().setAutoRead(false);
    }
    LoopBridge.run(loop, () -> deliver(frame));
  }

  /** Runs the action on the protocol loop, after the envelopes that have been added. */
  void follow(Runnable action) {
    if (loop.inEventLoop()) {
      loop.guard(action);
    } else {
      LoopBridge.run(loop, action);
    }
  }

  private void deliver(Frame frame) {
    loop.countEvent();
    receive.accept(frame.envelope());
    // A wake-up costs more than an envelope. A pause that begins after this look is followed by its
    // own envelope's delivery.
    LoopBridge.run(paused ? channel.eventLoop() : whenAwake, () -> onDelivered(frame));
  }

  private void onDelivered(Frame frame) {
    waitingBytes -= cost(frame);
    frame.release();
    if (paused && waitingBytes < MAX_WAITING_BYTES) {
      paused = false;
      channel.config().setAutoRead(true);
    }
  }

  private static int cost(Frame frame) {
    return frame.body().size() + OVERHEAD_BYTES;
  }
}
