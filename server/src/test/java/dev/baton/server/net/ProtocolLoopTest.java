package dev.baton.server.net;

import static dev.baton.server.Loopback.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Scheduler;
import dev.baton.server.Loopback;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ProtocolLoopTest {
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> ran = new LinkedBlockingQueue<>();
  private final ProtocolLoop loop = new ProtocolLoop(failures::add);

  @AfterEach
  void stop() {
    Loopback.stop(loop);
  }

  @Test
  void soonRunsAfterTheTasksThatAreReady() throws InterruptedException {
    loop.execute(
        () -> {
          loop.soon(() -> ran.add("first batch"));
          loop.execute(() -> ran.add("task"));
          loop.soon(() -> ran.add("second batch"));
        });

    assertThat(List.of(next(ran), next(ran), next(ran)))
        .containsExactly("task", "first batch", "second batch");
  }

  @Test
  void soonWithinSoonYieldsToTasks() throws InterruptedException {
    loop.execute(
        () ->
            loop.soon(
                () -> {
                  loop.soon(() -> ran.add("next slice"));
                  loop.execute(() -> ran.add("task"));
                }));

    assertThat(List.of(next(ran), next(ran))).containsExactly("task", "next slice");
  }

  @Test
  void theLoopDoesNotSleepOnWhatSoonHasLeft() throws InterruptedException {
    loop.execute(() -> loop.soon(() -> loop.soon(() -> loop.soon(() -> ran.add("last slice")))));

    assertThat(next(ran)).isEqualTo("last slice");
  }

  @Test
  void timersRunInOrderAndNeverEarly() throws InterruptedException {
    loop.execute(
        () -> {
          long startMs = loop.nowMs();
          loop.after(5, () -> ran.add("short"));
          loop.after(30, () -> ran.add(loop.nowMs() - startMs >= 30 ? "long" : "early"));
        });

    assertThat(List.of(next(ran), next(ran))).containsExactly("short", "long");
  }

  @Test
  void aTimerCanBeCancelledWhenItIsAlreadyDue() throws InterruptedException {
    loop.execute(
        () -> {
          var victim = new Scheduler.Timer[1];
          loop.after(0, () -> victim[0].cancel());
          victim[0] = loop.after(0, () -> ran.add("cancelled"));
          loop.after(0, () -> ran.add("kept"));
        });

    assertThat(next(ran)).isEqualTo("kept");
  }

  @Test
  void aFailureIsFatalByEveryWayIn() throws InterruptedException {
    loop.lazyExecute(failing("lazy task"));
    loop.execute(failing("task"));
    loop.execute(
        () -> {
          loop.guard(failing("handler"));
          loop.soon(failing("soon"));
          loop.after(1, failing("timer"));
        });

    assertThat(
            List.of(next(failures), next(failures), next(failures), next(failures), next(failures)))
        .extracting(Throwable::getMessage)
        .containsExactlyInAnyOrder("lazy task", "task", "handler", "soon", "timer");
  }

  private static Runnable failing(String where) {
    return () -> {
      throw new IllegalStateException(where);
    };
  }
}
