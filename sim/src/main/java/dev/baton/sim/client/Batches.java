package dev.baton.sim.client;

import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Records;
import dev.baton.sim.check.Sent;
import dev.baton.sim.world.Dice;

/**
 * Makes record batches. The core never looks inside a payload, so these are not in Kafka's form.
 */
final class Batches {
  private Batches() {}

  static Sent make(
      Clients clients, PartitionId partition, int writer, int serial, boolean ordered) {
    Dice dice = clients.dice();
    Sent batch =
        Sent.of(partition, writer, serial, ordered, dice.spread(1, 8), dice.spread(1, 800));
    clients.checks().sent(batch);
    return batch;
  }

  static Records.Builder records(Sent batch) {
    return Records.newBuilder()
        .setCount(batch.count())
        .setMaxTimestamp(batch.serial())
        .setPayload(batch.payload())
        .setChecksum(Digests.checksum(batch.payload()));
  }
}
