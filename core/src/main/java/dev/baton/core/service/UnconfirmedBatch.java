package dev.baton.core.service;

import dev.baton.core.call.Calls;
import dev.baton.core.model.BarrierRequest.ConfirmCopies;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A stored batch without sequence numbers, whose leader could not count enough copies of it. Its
 * producer would store it again after an error. So this node retries for it through any handoff or
 * short stall, by asking whoever leads to count the copies anew. If that fails for too long, the
 * answer is final: the producer's own timeout would make it repeat the batch too.
 */
final class UnconfirmedBatch {
  private static final long RETRY_MS = 50;

  /** Most libraries give a request up after 30 s. */
  private static final long LONGEST_WAIT_MS = 20_000;

  private final Scheduler scheduler;
  private final Calls calls;
  private final PartitionId partition;
  private final long offset;
  private final Consumer<Boolean> done;
  private final long untilMs;
  private Scheduler.@Nullable Timer limit;
  private boolean isAnswered;

  UnconfirmedBatch(
      Scheduler scheduler,
      Calls calls,
      PartitionId partition,
      long offset,
      Consumer<Boolean> done) {
    this.scheduler = scheduler;
    this.calls = calls;
    this.partition = partition;
    this.offset = offset;
    this.done = done;
    untilMs = scheduler.nowMs() + LONGEST_WAIT_MS;
  }

  void onCounted(boolean isEnough) {
    if (isEnough) {
      answer(true);
    } else if (!isAnswered) {
      if (limit == null) {
        limit = scheduler.after(Math.max(untilMs - scheduler.nowMs(), 0), () -> answer(false));
      }
      scheduler.after(
          RETRY_MS,
          () ->
              calls.call(
                  partition,
                  new ConfirmCopies(offset).toRequest(),
                  it -> onCounted(it.getCopiesConfirmed())));
    }
  }

  private void answer(boolean isEnough) {
    if (!isAnswered) {
      isAnswered = true;
      if (limit != null) {
        limit.cancel();
      }
      done.accept(isEnough);
    }
  }
}
