package dev.baton.core.service;

import dev.baton.core.api.SourceKafka.End;
import dev.baton.core.port.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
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
  private final Set<Wait> waits = new LinkedHashSet<>();

  OffsetWaits(FrontedPartition partition, LongSupplier position) {
    this.partition = partition;
    this.position = position;
  }

  /** Says whether the position has reached the offset in time. */
  void await(long offset, Consumer<Boolean> done) {
    if (position.getAsLong() >= offset) {
      done.accept(true);
    } else {
      waits.add(new Wait(offset, done));
    }
  }

  /** The same for the end that Kafka's log has now. */
  void awaitEnd(Consumer<Boolean> done) {
    awaitEnd(0, done);
  }

  /** It also fails if that end lies before the position, as after an unclean election. */
  void awaitSameEnd(Consumer<Boolean> done) {
    awaitEnd(position.getAsLong(), done);
  }

  private void awaitEnd(long atLeast, Consumer<Boolean> done) {
    partition
        .node()
        .end(
            partition.id(),
            measured -> {
              if (measured instanceof End end && end.offset() >= atLeast) {
                await(end.offset(), done);
              } else {
                done.accept(false);
              }
            });
  }

  void onAdvanced() {
    for (Wait wait : List.copyOf(waits)) {
      if (position.getAsLong() >= wait.offset) {
        wait.end(true);
      }
    }
  }
}
