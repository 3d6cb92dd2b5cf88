package dev.baton.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ForkedThreadsTest {
  private static final int MANY_STEPS = 10_000;

  @AutoClose private final ForkedThreads threads = new ForkedThreads(3);

  @Test
  void eachStripeRunsOnceInEachForkAndSeesWhatTheLastOneWrote() {
    var runs = new int[threads.stripes()];
    for (int fork = 0; fork < 20_000; fork++) {
      threads.forkAndJoin(fork % 500, _ -> runs[threads.currentStripe()]++);
    }

    assertThat(runs).containsOnly(20_000);
  }

  @Test
  void allThreadsWorkAtOnceAndAHelpersFailureReachesTheLoop() {
    Thread loop = Thread.currentThread();
    Set<Thread> working = ConcurrentHashMap.newKeySet();
    var together = new Phaser(3);

    assertThatThrownBy(
            () ->
                threads.forkAndJoin(
                    MANY_STEPS,
                    _ -> {
                      if (working.add(Thread.currentThread())) {
                        together.arriveAndAwaitAdvance();
                      }
                      if (!Thread.currentThread().equals(loop)) {
                        throw new IllegalArgumentException("on a helper");
                      }
                    }))
        .hasRootCauseMessage("on a helper");
  }

  @Test
  void theLoopDoesTheWorkOfHelpersThatNeverWake() {
    threads.close();
    var runs = new int[threads.stripes()];

    threads.forkAndJoin(MANY_STEPS, stripe -> runs[stripe]++);

    assertThat(runs).containsOnly(1);
  }
}
