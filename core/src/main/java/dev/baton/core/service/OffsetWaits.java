package dev.baton.core.service;

import dev.baton.core.api.SourceKafka;
import dev.baton.core.api.SourceKafka.End;
import dev.baton.core.api.SourceKafka.Measured;
import dev.baton.core.port.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** Waits, for a limited time, until a position in Kafka's log has reached an offset. */
final class OffsetWaits {
  private static final long MAX_WAIT_MS = 1_500;

  private final class Wait {
    final long offset;
    final Consumer<Boolean> done;
    final Scheduler.Timer timeout;

    Wait(long offset, Consumer<Boolean> done) {
      this.offset = offset;
      this.done = done;
      timeout = partition.scheduler().after(MAX_WAIT_MS, () -> end(false));
    }

    void end(boolean isReached) {
      if (waits.remove(this)) {
        timeout.cancel();
        done.accept(isReached);
      }
    }
  }

  private final FrontedPartition partition;
  private final LongSupplier position;
  private final IntSupplier lastEpoch;
  private final Set<Wait> waits = new LinkedHashSet<>();

  /** {@code lastEpoch} is Kafka's leader epoch of the batch before the position, or -1. */
  OffsetWaits(FrontedPartition partition, LongSupplier position, IntSupplier lastEpoch) {
    this.partition = partition;
    this.position = position;
    this.lastEpoch = lastEpoch;
  }

  /** Says whether the position has reached the offset in time. */
  void await(long offset, Consumer<Boolean> done) {
    if (position.getAsLong() >= offset) {
      done.accept(true);
    } else {
      waits.add(new Wait(offset, done));
    }
  }

  /** The same for the very end of Kafka's log, which a stalled follower hides from readers. */
  void awaitEnd(Consumer<Boolean> done) {
    partition.node().endOfEpoch(partition.id(), SourceKafka.PRESENT_EPOCH, it -> await(it, done));
  }

  /** The same for all that Kafka's consumers can have read, and then as {@link #confirmKept}. */
  void awaitReadable(Consumer<Boolean> done) {
    partition.node().end(partition.id(), it -> await(it, confirmKept(done)));
  }

  /** Turns a yes into a no if an unclean election has taken records from before the position. */
  Consumer<Boolean> confirmKept(Consumer<Boolean> done) {
    return isReached -> {
      long offset = position.getAsLong();
      if (isReached) {
        partition.keptOf(offset, lastEpoch.getAsInt(), it -> done.accept(it.orElse(-1) == offset));
      } else {
        done.accept(false);
      }
    };
  }

  void await(Measured measured, Consumer<Boolean> done) {
    if (measured instanceof End end) {
      await(end.offset(), done);
    } else {
      done.accept(false);
    }
  }

  void onAdvanced() {
    for (Wait wait : List.copyOf(waits)) {
      if (position.getAsLong() >= wait.offset) {
        wait.end(true);
      }
    }
  }
}
