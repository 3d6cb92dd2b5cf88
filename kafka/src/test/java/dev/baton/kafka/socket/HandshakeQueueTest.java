package dev.baton.kafka.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandshakeQueueTest {
  @Test
  void itWaitsForItsLoopAndThenGoesOnWithTheOldest() throws InterruptedException {
    var queue = new HandshakeQueue();
    var done = new LinkedBlockingQueue<Long>();
    for (int i = 0; i < HandshakeQueue.MAX_AHEAD + 10; i++) {
      long ticket = queue.nextTicket();
      queue.add(ticket, _ -> done.add(ticket));
    }
    for (long ticket = 0; ticket < HandshakeQueue.MAX_AHEAD; ticket++) {
      assertThat(done.take()).isEqualTo(ticket);
    }
    assertThat(done.poll(100, MILLISECONDS)).isNull();

    queue.add(0, _ -> done.add(0L));
    queue.onTaken();
    assertThat(done.take()).isZero();
    queue.onTaken();
    assertThat(done.take()).isEqualTo(HandshakeQueue.MAX_AHEAD);
  }
}
