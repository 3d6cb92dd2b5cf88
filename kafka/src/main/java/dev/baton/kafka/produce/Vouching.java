package dev.baton.kafka.produce;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.wire.DoubtedBatches;
import dev.baton.kafka.wire.Exchange;

/** Shows partitions that one request's batches do not belong to a transaction that has ended. */
final class Vouching {
  /** Below this, a request's age on arrival may be only the error in measuring it. */
  private static final long SURELY_DELAYED_MS = 1_000;

  private final Exchange exchange;
  private final DoubtedBatches doubted;

  /** Before it was sent on. Its way to the leader and its commit say nothing of its age. */
  private final long delayedMs;

  Vouching(Exchange exchange, Scheduler scheduler) {
    this.exchange = exchange;
    doubted = exchange.client().doubtedBatches(scheduler);
    long ageMs = exchange.maxAgeMs();
    delayedMs = ageMs < SURELY_DELAYED_MS ? 0 : ageMs;
  }

  /** Adds what its library and earlier probes have shown of the connection. */
  Request vouchFor(Request write) {
    long serial = doubted.awaitedInSerial(write.getWrite().getRecords());
    boolean mayOutliveAbort = exchange.client().profile().has(Trait.RETRIES_PARTLY);
    if (serial == 0 && !mayOutliveAbort) {
      return write;
    }
    Request.Builder vouched = write.toBuilder();
    vouched
        .getWriteBuilder()
        .getRecordsBuilder()
        .getTransactionalBuilder()
        .setAwaitedInSerial(serial)
        .setMayOutliveAbort(mayOutliveAbort);
    return vouched.build();
  }

  void onDoubt(Records batch, Reply doubt, Runnable sendAgain, Runnable refuse) {
    if (mayPrecedeTransaction(doubt)) {
      refuse.run();
    } else {
      doubted.confirm(
          exchange,
          batch,
          doubt.getDoubtedInSerial(),
          awaited -> (awaited ? sendAgain : refuse).run());
    }
  }

  /**
   * kafkajs can abort with a send unanswered and its connection open, so that a probe proves
   * nothing. Sarama cannot, and a needless retry could hang it.
   */
  private boolean mayPrecedeTransaction(Reply doubt) {
    return delayedMs > Math.max(doubt.getOpenForMs(), 0)
        && !exchange.client().profile().has(Trait.BREAKS_AT_RETRY);
  }
}
