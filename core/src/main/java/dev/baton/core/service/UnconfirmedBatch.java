package dev.baton.core.service;

import dev.baton.core.call.Calls;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Request;
import java.util.function.Consumer;

/**
 * A stored batch without sequence numbers, whose leader could not count enough copies of it. Its
 * producer would store it again after an error. So this node retries for it through any handoff or
 * short stall, by asking whoever leads to count the copies anew.
 */
final class UnconfirmedBatch {
  private static final long RETRY_MS = 50;

  private static final Request COUNT_COPIES =
      Request.newBuilder().setBarrier(Request.Barrier.newBuilder().setConfirmsCopies(true)).build();

  private final Scheduler scheduler;
  private final Calls calls;
  private final PartitionId partition;
  private final Consumer<Boolean> done;
  private final long untilMs;

  UnconfirmedBatch(
      Scheduler scheduler, Calls calls, PartitionId partition, Consumer<Boolean> done) {
    this.scheduler = scheduler;
    this.calls = calls;
    this.partition = partition;
    this.done = done;
    untilMs = scheduler.nowMs() + NodeDirectory.STALL_MS;
  }

  void onCounted(boolean isEnough) {
    if (isEnough || scheduler.nowMs() >= untilMs) {
      done.accept(isEnough);
    } else {
      scheduler.after(
          RETRY_MS,
          () -> calls.call(partition, COUNT_COPIES, it -> onCounted(it.getCopiesConfirmed())));
    }
  }
}
