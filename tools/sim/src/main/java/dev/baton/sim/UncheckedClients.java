package dev.baton.sim;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker.Reading;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Status;
import dev.baton.sim.check.LossesAreListed;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.KeyedPayload;
import dev.baton.sim.world.Realm;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Clients for runs that lose writes on purpose, to which the usual clients would rightly object.
 */
record UncheckedClients(Scenario scenario, Dice dice) {
  UncheckedClients {
    // These draws depend on timing, and must not shift those that decide the run's phases.
    dice = dice.fork();
  }

  /** Hears of each batch that is acknowledged with an offset. */
  interface Receipts {
    void acknowledged(PartitionId partition, long offset, ByteString payload);
  }

  /** Does something through random nodes, for as long as it is wanted. */
  void repeat(int meanGapMs, BooleanSupplier wanted, Consumer<Incarnation> action) {
    Realm realm = scenario.realm();
    realm
        .timeline()
        .afterMicros(
            dice.nextLong(2_000L * meanGapMs),
            () -> {
              if (wanted.getAsBoolean()) {
                Incarnation via = dice.pick(realm.machines()).process();
                if (via != null) {
                  via.run(() -> action.accept(via));
                }
                repeat(meanGapMs, wanted, action);
              }
            });
  }

  void write(Incarnation via, PartitionId partition, Receipts receipts, Consumer<Reply> done) {
    if (!via.isServing()) {
      return;
    }
    var payload = ByteString.copyFromUtf8(dice.nextLong() + ".".repeat(dice.spread(1, 800)));
    Records.Builder records =
        Records.newBuilder()
            .setCount(dice.between(1, 3))
            .setPayload(payload)
            .setChecksum(Digests.checksum(payload));
    if (dice.chance(0.2)) {
      long dueMs = scenario.realm().wallClockMs() + dice.spread(1, 1_000_000);
      ByteString later = ByteString.copyFromUtf8("later ").concat(payload);
      records.addScheduled(Scheduled.newBuilder().setDueMs(dueMs).setPayload(later));
    }
    via.broker()
        .call(
            partition,
            Requests.write(Entry.newBuilder().setRecords(records)),
            reply -> {
              if (Replies.isOk(reply) && reply.getOffset() >= 0) {
                receipts.acknowledged(partition, reply.getOffset(), payload);
              }
              done.accept(reply);
            });
  }

  /** Returns once a write has been acknowledged. */
  Reply insistOnWrite(PartitionId partition, Receipts receipts) {
    return scenario.insist(
        "a write after the loss",
        (via, next) ->
            via.ask(
                "write", (server, done) -> write(server, partition, receipts, done), _ -> {}, next),
        Replies::isOk);
  }

  /** The name that an operator sees, for the one topic that these runs have. */
  static String nameOf(PartitionId partition) {
    return "a-" + partition.index();
  }

  void demandThatLossesAreListed(LossesAreListed lists, List<PartitionId> partitions) {
    scenario.runFor(1_000);
    if (lists.hasEveryList()) {
      scenario.realm().trace().count("run: the lists of losses are checked");
      for (PartitionId partition : partitions) {
        lists.demand(nameOf(partition), readAll(partition));
      }
    }
  }

  List<Batch> readAll(PartitionId partition) {
    return readFrom(partition, startOf(partition));
  }

  private long startOf(PartitionId partition) {
    return scenario
        .<Reply>insist(
            "bounds",
            (via, next) ->
                via.ask(
                    "bounds",
                    (server, done) -> server.broker().call(partition, Requests.BARRIER, done),
                    _ -> {},
                    next),
            Replies::isOk)
        .getStartOffset();
  }

  /** Reads from an offset to the end. */
  List<Batch> readFrom(PartitionId partition, long from) {
    var batches = new ArrayList<Batch>();
    while (true) {
      long offset =
          batches.isEmpty()
              ? from
              : batches.getLast().getBaseOffset() + batches.getLast().getCount();
      Reading reading =
          scenario.insist(
              "read " + partition + " from " + offset,
              (_, next) ->
                  scenario
                      .clients()
                      .connectTo(requireNonNull(scenario.leader(partition).process()))
                      .ask(
                          "read",
                          (server, done) -> server.broker().read(partition, offset, 16 << 10, done),
                          _ -> {},
                          next),
              (Reading it) ->
                  it.status() == Status.OK
                      && (!it.batches().isEmpty() || offset >= it.endOffset()));
      if (reading.batches().isEmpty()) {
        return batches;
      }
      reading.batches().forEach(batch -> batches.add(asWritten(batch)));
    }
  }

  /**
   * These clients' records have no keys, so compaction moves their batches but keeps them whole.
   */
  private static Batch asWritten(Batch batch) {
    KeyedPayload payload = KeyedPayload.of(batch);
    return batch.toBuilder()
        .setBaseOffset(payload.origin())
        .setCount((int) (batch.getBaseOffset() + batch.getCount() - payload.origin()))
        .setPayload(payload.sent())
        .build();
  }
}
