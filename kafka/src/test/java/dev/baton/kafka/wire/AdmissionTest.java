package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Scheduler;
import dev.baton.kafka.wire.Admission.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AdmissionTest {
  private static final int QUEUED = 64;
  private static final int ROUND = 64;
  private static final int WRITING = 1_000;
  private static final int CROWD = 2_000;
  private static final int ENDLESS = 1_000_000;

  private final Queue<Runnable> clientLoop = new ArrayDeque<>();
  private final Queue<Runnable> protocolLoop = new ArrayDeque<>();
  private final List<Sender> crowd = new ArrayList<>();
  private final Clock clock = new Clock();
  private boolean outOfCredit;
  private final Admission admission =
      new Admission(
          clientLoop::add,
          task -> protocolLoop.add(() -> clientLoop.add(task)),
          QUEUED,
          WRITING,
          () -> outOfCredit,
          clock);
  private long quietMs = 1_000;
  private Kind crowdKind = Kind.OTHER;
  private int started;
  private int unansweredWrites;

  @Test
  void nobodyWaitsWhileTheProtocolLoopKeepsUp() {
    var sender = new Sender(Kind.OTHER, 1);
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
    for (int share = 1_000; share <= 10_000; share += 1_000) {
      while (started < 100 * share) {
        turn();
      }
      for (Sender each : Stream.concat(light.stream(), heavy.stream()).toList()) {
        assertThat(each.served * each.work).isBetween(share - ROUND, share + 2 * ROUND);
      }
    }
  }

  @Test
  void aQuietConnectionPassesThoseThatFloodOnceEachHasHadATurn() {
    List<Integer> waits = waitsOfAQuietConnection();

    assertThat(waits.removeFirst()).isLessThan(91_000);
    assertThat(waits).allMatch(work -> work < 1_500);
  }

  @Test
  @ExpectedToFail(
      value = "until a connection has had a turn, nothing shows that it floods",
      withExceptions = AssertionError.class)
  void andBeforeThat() {
    assertThat(waitsOfAQuietConnection()).allMatch(work -> work < 1_500);
  }

  private List<Integer> waitsOfAQuietConnection() {
    var waits = new ArrayList<Integer>();
    flood(3_000, 1);
    var quiet = new Sender(Kind.OTHER, 1);
    for (int sent = 1; sent <= 10; sent++) {
      for (int until = started + 30_000; started < until; ) {
        turn();
      }
      int before = started;
      quiet.send(1);
      while (quiet.served < sent) {
        turn();
      }
      waits.add(started - before);
    }
    return waits;
  }

  @Test
  void anEndlessStormOfNewConnectionsDoesNotStarveTheOldOnes() {
    Sender old = flood(1, 1).getFirst();
    int newcomers = 0;
    while (started < 40_000) {
      for (; newcomers - (started - old.served) < 200; newcomers++) {
        new Sender(Kind.OTHER, 1).send(1);
      }
      turn();
    }

    // An equal share would be 200 more than it began with.
    assertThat(old.served).isGreaterThan(QUEUED + 80);
  }

  @Test
  void aStormOfLoginsHoldsUpNoConnectedClient() {
    Stream.generate(() -> new Sender(Kind.LOGIN, 1)).limit(13_000).forEach(each -> each.send(1));
    var connected = new Sender(Kind.OTHER, 1);

    connected.send(1);
    turn();

    assertThat(connected.served).isOne();
  }

  @Test
  void loginsEndInTheOrderInWhichTheyBeganThoughTheirClientsAnswerLate() {
    int requests = 4;
    quietMs = 5_000;
    var storm = Stream.generate(() -> new Sender(Kind.LOGIN, 1)).limit(13_000).toList();

    while (started < storm.size() * requests / 2) {
      storm.stream()
          .filter(it -> it.unstarted == 0 && it.served < requests)
          .forEach(it -> it.send(1));
      turn();
    }

    assertThat(storm.stream().takeWhile(it -> it.served == requests).count())
        .isGreaterThan(storm.size() / 3);
  }

  @Test
  void aHeavierConnectionWaitsNoLongerThanTheLightOnesThatFillTheNode() {
    var heavy = new Sender(Kind.OTHER, 8);
    for (int sent = 5; sent <= 50; sent += 5) {
      assertThat(workUntilServedInACrowd(heavy, 5)).isLessThan(2 * CROWD);
    }
  }

  /** In a storm both ends are busy, so even a prompt client's next request is read late. */
  @ParameterizedTest
  @ValueSource(ints = {1, 400})
  void retriesAfterAReconnectWaitForOneRoundTogether(int turnAroundMs) {
    quietMs = turnAroundMs;
    var producer = new Sender(Kind.OTHER, 1);
    int waited = 0;
    for (int request = 0; request < 16; request++) {
      waited += workUntilServedInACrowd(producer, 1);
    }
    assertThat(waited).isLessThan(2 * CROWD);

    assertThat(workUntilServedInACrowd(producer, 1)).as("then it queues").isGreaterThan(CROWD / 2);
  }

  /** After a handoff or a failover they come on a connection that other partitions use too. */
  @ParameterizedTest
  @ValueSource(longs = {3_600_000, 1_800_000_000_000L})
  void retriesOnAnOldConnectionWaitForOneRoundTogether(long itsClockMs) {
    Sender producer = settledProducer(itsClockMs);
    int waited = 0;
    for (int retry = 0; retry < 5; retry++) {
      producer.timestamp = itsClockMs - 1_000;
      waited += workUntilServedInACrowd(producer, 1);
      producer.timestamp = itsClockMs;
      waited += workUntilServedInACrowd(producer, 4);
    }
    waited += workUntilServedInACrowd(producer, 1);

    assertThat(waited).isLessThan(2 * CROWD);
  }

  @Test
  void whatWaitedBehindAFullWindowDoesNotWaitAgain() {
    Sender producer = settledProducer(1_000);
    for (int round = 0; round < 3; round++) {
      assertThat(workUntilServedInACrowd(producer, 5)).isGreaterThan(CROWD / 2);
      assertThat(workUntilServedInACrowd(producer, 5)).isLessThan(CROWD / 10);
    }
  }

  @Test
  void oldTimestampsKeepAPlaceForOnlyAFewRequests() {
    Sender producer = settledProducer(1_000);
    producer.timestamp = 0;

    long rounds =
        Stream.generate(() -> workUntilServedInACrowd(producer, 1))
            .limit(60)
            .filter(work -> work > CROWD / 2)
            .count();

    assertThat(rounds).isGreaterThanOrEqualTo(5);
  }

  /** It is past its first requests, and the crowd now writes too. */
  private Sender settledProducer(long timestamp) {
    quietMs = 1;
    crowdKind = Kind.PRODUCE;
    var producer = new Sender(Kind.PRODUCE, 1);
    producer.timestamp = timestamp;
    producer.send(20);
    return producer;
  }

  @Test
  void aFirstWritePassesThoseThatCameWhileItsConnectionShookHands() {
    new Sender(Kind.PRODUCE, WRITING).send(1);
    turn();
    var returning = new Sender(Kind.OTHER, 1);
    returning.send(1);
    var later = Stream.generate(() -> new Sender(Kind.PRODUCE, 1)).limit(CROWD).toList();
    later.forEach(each -> each.send(1));

    quietMs = 1;
    returning.kind = Kind.PRODUCE;
    returning.send(1);
    admission.answered(10, Kind.PRODUCE);
    turn();

    assertThat(returning.served).isEqualTo(2);
  }

  @Test
  void commitsPassWritesThatQueueAndWritesThatAreUnanswered() {
    Stream.generate(() -> new Sender(Kind.PRODUCE, 1)).limit(5_000).forEach(each -> each.send(1));
    var consumer = new Sender(Kind.COMMIT, 1);
    for (int sent = 1; sent <= 100; sent++) {
      consumer.send(1);
      turn();
      assertThat(consumer.served).isEqualTo(sent);
    }
  }

  @Test
  void unansweredWritesHoldBackWritesAndNothingElse() {
    var writer = new Sender(Kind.PRODUCE, 1);
    var reader = new Sender(Kind.OTHER, 1);
    writer.send(ENDLESS);
    for (int i = 0; i < 100; i++) {
      reader.send(1);
      turn();
    }
    assertThat(writer.served).isBetween(WRITING, WRITING + 5);
    assertThat(reader.served).isEqualTo(100);

    admission.answered(20, Kind.PRODUCE);
    turn();

    assertThat(writer.served).isBetween(WRITING + 20, WRITING + 25);
  }

  @Test
  void withoutCreditWritesWaitAtThePortAndGoOnWithNoAnswerToWakeThem() {
    var writer = new Sender(Kind.PRODUCE, 1);
    var reader = new Sender(Kind.OTHER, 1);
    outOfCredit = true;
    writer.send(ENDLESS);
    for (int i = 0; i < 100; i++) {
      reader.send(1);
      clock.tick();
      turn();
    }
    assertThat(writer.served).isBetween(WRITING / 16, WRITING / 16 + 5);
    assertThat(reader.served).isEqualTo(100);

    outOfCredit = false;
    for (int i = 0; i < 100; i++) {
      clock.tick();
      turn();
    }

    assertThat(writer.served).isGreaterThanOrEqualTo(WRITING);
  }

  /** Meanwhile {@link #CROWD} light connections always wait, each with one request. */
  private int workUntilServedInACrowd(Sender sender, int requests) {
    fillCrowd();
    int before = started;
    for (sender.send(requests); sender.unstarted > 0; fillCrowd()) {
      admission.answered(unansweredWrites, Kind.PRODUCE);
      unansweredWrites = 0;
      turn();
    }
    return started - before;
  }

  private void fillCrowd() {
    while (crowd.removeIf(each -> each.served > 0) || crowd.size() < CROWD) {
      crowd.add(new Sender(crowdKind, 1));
      crowd.getLast().send(1);
    }
  }

  private List<Sender> flood(int connections, int work) {
    var senders = Stream.generate(() -> new Sender(Kind.OTHER, work)).limit(connections).toList();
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
    final Admission.Flow flow = new Admission.Flow(() -> send(0), () -> quietMs);
    final int work;
    Kind kind;
    long timestamp;
    int unstarted;
    int served;

    Sender(Kind kind, int work) {
      this.kind = kind;
      this.work = work;
    }

    void send(int requests) {
      for (unstarted += requests; unstarted > 0 && admission.admits(flow, kind); unstarted--) {
        admission.started(work, kind);
        if (kind == Kind.PRODUCE) {
          flow.catchUp.onWrite(timestamp, clock.nowMs, clock.nowMs);
          unansweredWrites += work;
        }
        served++;
        started += work;
      }
    }
  }
}
