package dev.baton.kafka.wire;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;

/** What the connections on one client loop share: its ways to the protocol loop, and its lines. */
record ClientLoop(
    Lane toProtocol,
    Lane toSocket,
    Admission admission,
    SharedBytes.Line forRequestRoom,
    SharedBytes.Line forAnswerRoom) {

  /** For one of so many client loops. */
  static ClientLoop of(EventLoop loop, int loops, EventLoop protocolLoop, NodeRoom room) {
    Lane toProtocol = Lane.toProtocol(loop, runOn(protocolLoop));
    Lane toSocket = Lane.toSockets(protocolLoop, runOn(loop));
    int shares = Math.min(loops, Limits.WORK_SHARES);
    var admission =
        new Admission(
            loop,
            toProtocol::add,
            toSocket::add,
            loop.equals(protocolLoop)
                ? Limits.SHARED_LOOP_QUEUED_WORK
                : Limits.QUEUED_WORK / shares,
            Limits.WRITING_WORK / shares);
    return new ClientLoop(
        toProtocol, toSocket, admission, room.requests.newLine(loop), room.unsent.newLine(loop));
  }

  private static Executor runOn(EventLoop loop) {
    return task -> {
      if (loop.inEventLoop()) {
        task.run();
      } else {
        loop.execute(task);
      }
    };
  }
}
