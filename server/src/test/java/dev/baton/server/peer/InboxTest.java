package dev.baton.server.peer;

import static dev.baton.server.Loopback.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.codec.WriterPool;
import dev.baton.core.proto.Envelope;
import dev.baton.server.Loopback;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class InboxTest {
  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
  private final ProtocolLoop loop = new ProtocolLoop(heard::add);
  private final EventLoop sockets = Sockets.newPromptLoop("peers");
  private final WriterPool pool = new WriterPool(1 << 20);

  @AfterEach
  void stop() {
    Loopback.stop(loop);
    Loopback.stop(sockets);
  }

  @Test
  void readingStopsWhileTheProtocolLoopIsBehindAndNothingIsPassed() throws Exception {
    var channel = new EpollSocketChannel();
    sockets.register(channel).sync();
    var inbox = new Inbox(channel, loop, lent -> heard.add(lent.header().getSequence()));
    var thaw = new CompletableFuture<Void>();
    loop.execute(thaw::join);

    sockets.submit(() -> inbox.add(halfOfTheLimit(1))).sync();
    boolean readAfterOne = channel.config().isAutoRead();
    sockets.submit(() -> inbox.add(halfOfTheLimit(2))).sync();
    boolean readAfterTwo = channel.config().isAutoRead();
    sockets.submit(() -> inbox.follow(() -> heard.add("closed"))).sync();
    thaw.complete(null);

    assertThat(readAfterOne).isTrue();
    assertThat(readAfterTwo).isFalse();
    assertThat(next(heard)).isEqualTo(1L);
    assertThat(next(heard)).isEqualTo(2L);
    assertThat(next(heard)).isEqualTo("closed");
    // Nothing here wakes the socket's loop, so the inbox must have.
    while (!channel.config().isAutoRead()) {
      Thread.sleep(1);
    }
  }

  private Frame halfOfTheLimit(long sequence) {
    var body = pool.take(Inbox.MAX_WAITING_BYTES / 2);
    body.skip(Inbox.MAX_WAITING_BYTES / 2);
    var header = Envelope.newBuilder().setSequence(sequence).build();
    return new Frame(EncodedEnvelope.empty(header), body, pool);
  }
}
