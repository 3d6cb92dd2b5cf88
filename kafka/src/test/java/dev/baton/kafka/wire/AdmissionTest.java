package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private static final int QUEUED = 64;
  private static final int WRITING = 1_000;
  private static final int ENDLESS = 1_000_000;

  private final Queue<Runnable> clientLoop = new ArrayDeque<>();
  private final Queue<Runnable> protocolLoop = new ArrayDeque<>();
  private final Clock clock = new Clock();
  private double backlog;
  private final Admission admission =
      new Admission(
          clientLoop::add,
          task -> protocolLoop.add(() -> clientLoop.add(task)),
          QUEUED,
          WRITING,
          new WritePace(clock, () -> backlog, 1));
  private int started;

  @Test
  void nobodyWaitsWhileTheProtocolLoopKeepsUp() {
    var sender = new Sender(false, 1);
    for (int round = 1; round <= 100; round++) {
      sender.send(QUEUED / 2);
      assertThat(sender.served).isEqualTo(round * QUEUED / 2);
      turn();
    }
  }

  @Test
  void aTurnOfTheProtocolLoopGetsBoundedWorkAndNeverRunsDry() {
    flood(500, 1);
    assertThat(started).isEqualTo(QUEUED);

    for (int i = 0; i < 100; i++) {
      int before = started;
      turn();
      assertThat(started - before).isBetween(QUEUED / 2, QUEUED + 5);
    }
  }

  @Test
  void floodingConnectionsGetEqualWorkWhateverTheirRequestsCost() {
    List<Sender> light = flood(50, 1);
    List<Sender> heavy = flood(50, 20);
    while (started < 100 * 1_000) {
      turn();
    }

    assertThat(light).allSatisfy(each -> assertThat(each.served).isBetween(920, 1_080));
    assertThat(heavy).allSatisfy(each -> assertThat(each.served).isBetween(46, 54));
  }

  @Test
  void aQuietConnectionPassesThoseThatFlood() {
    flood(3_000, 1);
    var quiet = new Sender(false, 1);
    for (int sent = 1; sent <= 10; sent++) {
      // Each of the others gets two turns meanwhile.
      for (int until = started + 30_000; started < until; ) {
        turn();
      }
      int before = started;
      quiet.send(1);
      while (quiet.served < sent) {
        turn();
      }
      assertThat(started - before).isLessThan(1_500);
    }
  }

  @Test
  void anEndlessStormOfNewConnectionsDoesNotStarveTheOldOnes() {
    Sender old = flood(1, 1).getFirst();
    int newcomers = 0;
    while (started < 40_000) {
      for (; newcomers - (started - old.served) < 200; newcomers++) {
        new Sender(false, 1).send(1);
      }
      turn();
    }

    // An equal share would be 200 more than it began with.
    assertThat(old.served).isGreaterThan(QUEUED + 80);
  }

  @Test
  void unansweredWritesHoldBackWritesAndNothingElse() {
    var writer = new Sender(true, 1);
    var reader = new Sender(false, 1);
    writer.send(ENDLESS);
    for (int i = 0; i < 100; i++) {
      reader.send(1);
      turn();
    }
    assertThat(writer.served).isBetween(WRITING, WRITING + 5);
    assertThat(reader.served).isEqualTo(100);

    admission.writeAnswered(20);
    turn();

    assertThat(writer.served).isBetween(WRITING + 20, WRITING + 25);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 30})
  void writesSettleAtWhatTheStoreTakesBeforeItStopsThemAll(int storedPerMs) {
    var writers = Stream.generate(() -> new Sender(true, 1)).limit(50).toList();
    var reader = new Sender(false, 1);
    double limit = 20_000;
    long unstored = 0;
    int answered = 0;
    for (int ms = 1; ms <= 10_000; ms++) {
      writers.forEach(each -> each.send(4));
      reader.send(1);
      clock.tick();
      turn();
      int written = writers.stream().mapToInt(each -> each.served).sum() - answered;
      admission.writeAnswered(written);
      answered += written;
      unstored = Math.max(unstored + written - storedPerMs, 0);
      backlog = unstored / limit;
      assertThat(backlog).isLessThan(1);
    }

    assertThat(answered).as("the store never ran dry").isGreaterThanOrEqualTo(10_000 * storedPerMs);
    assertThat(reader.served).as("other requests pass").isGreaterThan(9_900);
  }

  private List<Sender> flood(int connections, int work) {
    var senders = Stream.generate(() -> new Sender(false, work)).limit(connections).toList();
    senders.forEach(each -> each.send(ENDLESS));
    return senders;
  }

  private void turn() {
    for (Queue<Runnable> loop : List.of(protocolLoop, clientLoop)) {
      while (!loop.isEmpty()) {
        loop.remove().run();
      }
    }
  }

  /** Its timers all fire at the next tick. */
  private static final class Clock implements Scheduler {
    private final List<Runnable> timers = new ArrayList<>();
    private long nowMs;

    void tick() {
      nowMs++;
      List<Runnable> due = List.copyOf(timers);
      timers.clear();
      due.forEach(Runnable::run);
    }

    @Override
    public long nowMs() {
      return nowMs;
    }

    @Override
    public long wallClockMs() {
      return nowMs;
    }

    @Override
    public Timer after(long delayMs, Runnable action) {
      timers.add(action);
      return () -> timers.remove(action);
    }

    @Override
    public void soon(Runnable action) {
      timers.add(action);
    }
  }

  private final class Sender {
    final Admission.Flow flow = new Admission.Flow(() -> send(0));
    final boolean writes;
    final int work;
    int unstarted;
    int served;

    Sender(boolean writes, int work) {
      this.writes = writes;
      this.work = work;
    }

    void send(int requests) {
      for (unstarted += requests; unstarted > 0 && admission.admits(flow, writes); unstarted--) {
        admission.started(work, writes);
        served++;
        started += work;
      }
    }
  }
}
