package dev.baton.kafka.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.memory.NodeRoom;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SlowTransfersTest {
  private static final int REQUEST_BYTES = 90 << 20;

  private final EventLoop loop = new DefaultEventLoop();
  private final NodeRoom room = new NodeRoom();
  private final List<String> drops = new ArrayList<>();

  @AfterEach
  void stop() {
    loop.shutdownGracefully(0, 0, MILLISECONDS).syncUninterruptibly();
  }

  @Test
  void aStallOfTheNodeIsNotHeldAgainstARequestThatIsArriving() throws Exception {
    room.requests.add(Long.MAX_VALUE / 2);
    room.requests.newLine(loop).join(() -> {});
    var transfers = new SlowTransfers(null, loop, room, drops::add);

    var arrived = new CountDownLatch(1);
    loop.submit(
            () -> {
              transfers.watchArrival(REQUEST_BYTES, null, () -> REQUEST_BYTES);
              var _ = loop.schedule(transfers::endArrival, 600, MILLISECONDS);
              var _ = loop.schedule(arrived::countDown, 600, MILLISECONDS);
              Thread.sleep(800);
              return null;
            })
        .get();
    arrived.await();

    assertThat(drops).isEmpty();
  }
}
