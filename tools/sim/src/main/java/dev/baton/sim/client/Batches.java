package dev.baton.sim.client;

import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Scheduled;
import dev.baton.sim.check.Sent;
import dev.baton.sim.check.Timed;
import dev.baton.sim.world.Dice;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes record batches. The core never looks inside a payload, so these are not in Kafka's form.
 */
final class Batches {
  /** Timestamps rise with simulated time, but are out of order by up to this much. */
  static final int MAX_TIMESTAMP_LEAD_MS = 1_000;

  private static final int SECONDS_IN_A_YEAR = 366 * 24 * 3_600;

  /** What one request carries: records to append at once, which may be none, and scheduled ones. */
  record Parcel(Sent batch, List<Timed> scheduled) {
    int count() {
      return batch.count() + scheduled.size();
    }

    Records.Builder records() {
      Records.Builder records =
          Records.newBuilder().setCount(count()).setMaxTimestamp(batch.timestamp());
      if (batch.count() > 0) {
        records.setPayload(batch.payload()).setChecksum(Digests.checksum(batch.payload()));
      }
      for (Timed timed : scheduled) {
        records.addScheduled(
            Scheduled.newBuilder()
                .setDueMs(timed.dueMs())
                .setTimestamp(timed.message().timestamp())
                .setPayload(timed.message().payload())
                .setChecksum(Digests.checksum(timed.message().payload())));
      }
      return records;
    }
  }

  private final Clients clients;
  private final Dice dice;
  private final PartitionId partition;
  private final boolean ordered;
  private final int writer;
  private int nextSerial;
  private long clockAheadMs;

  /** The batches of one new client. */
  Batches(Clients clients, PartitionId partition, boolean ordered) {
    this.clients = clients;
    this.partition = partition;
    this.ordered = ordered;
    dice = clients.dice();
    writer = clients.nextSerial();
  }

  /** Puts the client's clock so far ahead of simulated time. */
  void setClockAhead(long ms) {
    clockAheadMs = ms;
  }

  int made() {
    return nextSerial;
  }

  Parcel plain() {
    return make(dice.spread(1, 8), List.of());
  }

  Parcel keyed(List<String> keys) {
    return new Parcel(sent(writer, nextSerial++, ordered, keys.size(), keys), List.of());
  }

  /** Some are due already, most within a run, and some up to a year after it. */
  Parcel withRandomDelays() {
    List<Long> delaysMs = new ArrayList<>();
    for (int i = dice.spread(1, 4); i > 0; i--) {
      delaysMs.add(
          switch (dice.nextInt(8)) {
            case 0 -> (long) -dice.spread(1, 10_000);
            case 1, 2 -> 1_000L * dice.spread(8, SECONDS_IN_A_YEAR);
            case 3, 4 -> (long) dice.between(1, 20_000);
            default -> (long) dice.spread(1, 3_000);
          });
    }
    return make(dice.between(0, 2), delaysMs);
  }

  Parcel make(int immediate, List<Long> delaysMs) {
    Sent batch = sent(writer, nextSerial++, ordered, immediate, clients.nextKeys(immediate));
    List<Timed> scheduled = new ArrayList<>();
    for (long delayMs : delaysMs) {
      Sent message = sent(clients.nextSerial(), 0, false, 1, clients.nextKeys(1));
      scheduled.add(new Timed(message, clients.realm().wallClockMs() + delayMs));
    }
    scheduled.forEach(clients.checks()::scheduled);
    return new Parcel(batch, scheduled);
  }

  private Sent sent(int by, int serial, boolean inOrder, int count, List<String> keys) {
    long timestamp =
        clients.realm().timeline().nowMs() + clockAheadMs + dice.spread(1, MAX_TIMESTAMP_LEAD_MS);
    Sent batch = Sent.of(partition, by, serial, inOrder, count, timestamp, clients.nextPadding());
    if (!keys.isEmpty()) {
      batch = batch.withKeys(keys);
    }
    clients.checks().sent(batch);
    return batch;
  }
}
