package dev.baton.core.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.testing.MemoryStore;
import dev.baton.core.testing.Samples;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final long DAY_MS = 86_400_000;

  private final Schedule schedule = new Schedule(Samples.PARTITION, List.of(), List.of());

  /** The model is a list in order of production, with a stable sort by time. */
  @Property(tries = 40)
  void givesEachMessageOnceNeverEarlyAndInOrder(@ForAll Random random) {
    var subject = new Schedule(Samples.PARTITION, List.of(), List.of());
    var store = new MemoryStore();
    var model = new ArrayList<Scheduled>();
    int produced = 0;
    for (long nowMs = 0; nowMs < 150_000; nowMs += 5_000) {
      for (int i = random.nextInt(400); i > 0; i--) {
        // Coarse times make ties, within a lane and between lanes.
        Scheduled message =
            Scheduled.newBuilder()
                .setDueMs(nowMs + random.nextInt(-2, 20) * 5_000L)
                .setTimestamp(produced++)
                .build();
        subject.add(message, nowMs, store);
        model.add(message);
      }
      model.sort(Comparator.comparingLong(Scheduled::getDueMs));
      assertThat(subject.nextDueMs())
          .isEqualTo(model.isEmpty() ? Long.MAX_VALUE : model.getFirst().getDueMs());

      int limit = 1 + random.nextInt(300);
      long cutoffMs = nowMs;
      List<Long> expected =
          model.stream()
              .takeWhile(message -> message.getDueMs() <= cutoffMs)
              .limit(limit)
              .map(Scheduled::getTimestamp)
              .toList();
      var delivered = new ArrayList<Long>();
      for (Schedule.Ticket ticket : subject.due(nowMs, limit)) {
        delivered.add(
            requireNonNull(
                    store.batches(Samples.PARTITION.lane(ticket.lane())).get(ticket.offset()))
                .getMaxTimestamp());
        assertThat(subject.remove(ticket.lane(), ticket.offset())).isTrue();
      }
      assertThat(delivered).isEqualTo(expected);

      model.subList(0, expected.size()).clear();
      subject.dropDelivered();
      subject.histories().forEach(lane -> store.remove(lane.key(), 0, lane.retainedFrom()));
      assertThat(subject.pending()).isEqualTo(model.size());
    }
  }

  @Test
  void eachLaneTakesDelaysUpToEightTimesThoseOfTheOneBefore() {
    LongStream.of(-5, 8_191, 8_192, 65_535, 65_536, 366 * DAY_MS, Long.MAX_VALUE - 1)
        .forEach(dueMs -> add(dueMs, 1));

    assertThat(schedule.due(Long.MAX_VALUE - 1, 10))
        .extracting(Schedule.Ticket::lane)
        .containsExactly(0, 0, 1, 1, 2, 8, 8);
  }

  @Test
  void aDistantMessageDoesNotPinTheSpaceOfSoonerOnes() {
    add(30 * DAY_MS, 10);
    IntStream.range(0, 100).forEach(_ -> add(1_000, 1_000));

    deliverDue(1_000);

    assertThat(storedBytes()).isEqualTo(10);
    assertThat(schedule.indexBytes()).isEqualTo(8);
  }

  @Test
  void aBusyLaneFreesItsSpaceChunkByChunk() {
    IntStream.range(0, 10).forEach(dueMs -> add(dueMs, 1 << 20));

    deliverDue(6);
    assertThat(storedBytes()).isEqualTo(6 << 20);
    deliverDue(7);
    assertThat(storedBytes()).isEqualTo(2 << 20);
  }

  private void add(long dueMs, int bytes) {
    schedule.add(
        Scheduled.newBuilder()
            .setDueMs(dueMs)
            .setPayload(ByteString.copyFrom(new byte[bytes]))
            .build(),
        0,
        Samples.NO_STORE);
  }

  private void deliverDue(long nowMs) {
    schedule.due(nowMs, 1_000).forEach(ticket -> schedule.remove(ticket.lane(), ticket.offset()));
    schedule.dropDelivered();
  }

  private long storedBytes() {
    return schedule.histories().mapToLong(History::bytes).sum();
  }
}
