package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.produce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.WriteDelays;
import dev.baton.kafka.memory.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** What the port tells its node of writes' waits. */
class WriteDelaysTest extends OnFakeRealm {
  private static final int WINDOW = Limits.CONNECTION_REQUESTS_IN_FLIGHT;

  /** Waits for so many of the port's reports, and gives the worst. */
  private WriteDelays nextReports(int count) throws InterruptedException {
    realm.run(realm.old.writeDelays::clear);
    realm.await(() -> realm.old.writeDelays.size() >= count);
    return realm.get(() -> realm.old.writeDelays.stream().reduce(WriteDelays::max).orElseThrow());
  }

  /** Waits until the port reports exactly that wait, again and again. */
  private void awaitStandingWait(long waitMs) throws InterruptedException {
    for (int inARow = 0; inARow < 2; ) {
      inARow = nextReports(2).waitMs() == waitMs ? inARow + 1 : 0;
    }
  }

  private void send(int writes) throws IOException {
    for (int i = 0; i < writes; i++) {
      client.send(produce(0, batch(10)), BY_NAME);
    }
  }

  private void answer(int writes) throws Exception {
    realm.await(() -> realm.old.heldReplies.size() >= writes);
    realm.run(
        () -> {
          List<Runnable> first = realm.old.heldReplies.subList(0, writes);
          first.forEach(Runnable::run);
          first.clear();
        });
    for (int i = 0; i < writes; i++) {
      client.receive(ProduceResponseData.class);
    }
  }

  @Test
  void aWriteWaitsFromWhenItReachedTheSocketAndThatShowsWhileItLasts() throws Exception {
    realm.stopClock();
    realm.run(() -> realm.old.heldReplies = new ArrayList<>());
    send(WINDOW + 1);
    realm.await(() -> realm.old.heldReplies.size() == WINDOW);
    nextReports(2);
    realm.skipMs(10_000);
    awaitStandingWait(10_000);

    // The node has stopped reading, so this one stays in the kernel.
    send(1);
    awaitStandingWait(10_000);
    realm.skipMs(7_000);
    awaitStandingWait(17_000);

    answer(WINDOW);
    answer(1);
    awaitStandingWait(7_000);
    answer(1);
    awaitStandingWait(0);
  }

  @Test
  void aClientThatHasGoneWaitsNoLonger() throws Exception {
    realm.stopClock();
    realm.run(() -> realm.old.heldReplies = new ArrayList<>());
    send(1);
    realm.await(() -> realm.old.heldReplies.size() == 1);
    realm.skipMs(5_000);
    awaitStandingWait(5_000);

    client.close();

    awaitStandingWait(0);
  }

  @Test
  void aRecordsAgeIsToldUnlessNoProducerWouldHaveKeptItSoLong() throws Exception {
    for (long ageMs : List.of(3_600_000, 30_000)) {
      var record = new SimpleRecord(System.currentTimeMillis() - ageMs, new byte[10]);
      var request = produce(0, MemoryRecords.withRecords(Compression.NONE, record));
      client.call(request, BY_NAME, ProduceResponseData.class);
    }

    realm.await(() -> realm.old.writeDelays.stream().anyMatch(it -> it.recordAgeMs() > 0));

    assertThat(realm.get(() -> List.copyOf(realm.old.writeDelays)))
        .filteredOn(it -> it.recordAgeMs() > 0)
        .singleElement()
        .satisfies(it -> assertThat(it.recordAgeMs()).isBetween(29_000L, 90_000L));
  }
}
