package dev.baton.kafka.wire;

import dev.baton.core.api.Sender;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Records;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * A connection's batches that a partition will take only if their producer still waits for them.
 *
 * <p>A client gives a request up by closing its connection. So one that is seen to be open after a
 * transaction has begun carries no batch that was given up before, and is probed only once for
 * that.
 */
public final class DoubtedBatches {
  /** One that is forgotten only costs its producer another probe. */
  private static final int MAX_PRODUCERS = 1_024;

  private static final long LOOK_MS = 10;

  private record Producer(long id, int epoch) {
    Producer(Records batch) {
      this(batch.getProducerId(), batch.getProducerEpoch());
    }
  }

  private record Doubt(
      Exchange exchange, Producer producer, long serial, long sinceMs, Consumer<Boolean> done) {}

  private final Scheduler scheduler;
  private final SequencedMap<Producer, Long> awaitedIn = new LinkedHashMap<>();

  /** Oldest first. The connection's limit on requests in flight bounds them. */
  private final List<Doubt> doubts = new ArrayList<>();

  DoubtedBatches(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** See {@code Transactional.awaited_in_serial}. */
  public long awaitedInSerial(Records batch) {
    return awaitedIn.getOrDefault(new Producer(batch), 0L);
  }

  /** Says whether the batch is awaited. Those that are keep their order. */
  public void confirm(Exchange exchange, Records batch, long serial, Consumer<Boolean> done) {
    doubts.add(new Doubt(exchange, new Producer(batch), serial, scheduler.nowMs(), done));
    if (doubts.size() == 1) {
      look();
    }
  }

  private void look() {
    var settled = new ArrayList<Runnable>();
    for (var each = doubts.iterator(); each.hasNext(); ) {
      Doubt doubt = each.next();
      if (isCovered(doubt) || doubt.exchange().client().isClosed() || hasProbed(doubt)) {
        each.remove();
        settled.add(() -> doubt.done().accept(isCovered(doubt)));
      }
    }
    if (!doubts.isEmpty()) {
      scheduler.after(LOOK_MS, this::look);
    }
    settled.forEach(Runnable::run);
  }

  private boolean isCovered(Doubt doubt) {
    return awaitedIn.getOrDefault(doubt.producer(), 0L) >= doubt.serial();
  }

  /** Takes the probe's next step. Only the request whose answer comes next can be probed. */
  private boolean hasProbed(Doubt doubt) {
    Exchange exchange = doubt.exchange();
    if (!exchange.isNextToBeAnswered()) {
      return false;
    } else if (exchange.hasVouched) {
      // It has had its one probe, before this transaction was known to have begun.
      return true;
    }
    exchange.probe();
    if (exchange.isBeingProbed() || scheduler.nowMs() - doubt.sinceMs() < Sender.CLOSE_LAG_MS) {
      return false;
    }
    exchange.hasVouched = true;
    if (exchange.isWaiting()) {
      awaitedIn.putLast(doubt.producer(), doubt.serial());
      if (awaitedIn.size() > MAX_PRODUCERS) {
        awaitedIn.pollFirstEntry();
      }
    }
    return true;
  }
}
