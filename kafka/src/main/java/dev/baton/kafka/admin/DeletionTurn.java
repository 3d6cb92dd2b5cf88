package dev.baton.kafka.admin;

import dev.baton.core.model.BarrierRequest.AwaitTrimTurn;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import java.util.EnumSet;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Delays the start of a DeleteRecords while it would end a pass of compaction whose turn it is.
 * Steady deletions would otherwise end every pass. Nothing is judged or sent to a log before the
 * wait is over, so a client that gives up meanwhile deletes nothing.
 */
public final class DeletionTurn {
  private static final long MAX_WAIT_MS = 15_000;
  private static final long ASK_MS = 100;

  private enum Verdict {
    READY,
    BUSY,
    /** Waiting could hide an error, as of an offset that is past the end for now. */
    URGENT
  }

  /** The way to the partitions' leaders. */
  public interface Leaders {
    void call(PartitionId partition, Request request, Consumer<Reply> done);
  }

  private final Scheduler scheduler;
  private final Leaders leaders;
  private final Map<PartitionId, Long> offsets;
  private final Runnable start;
  private boolean started;

  public DeletionTurn(
      Scheduler scheduler, Leaders leaders, Map<PartitionId, Long> offsets, Runnable start) {
    this.scheduler = scheduler;
    this.leaders = leaders;
    this.offsets = offsets;
    this.start = start;
  }

  public void await(int requestTimeoutMs) {
    scheduler.after(Math.clamp(requestTimeoutMs / 2L, 0, MAX_WAIT_MS), this::start);
    ask();
  }

  private void ask() {
    if (started) {
      return;
    }
    var answers = new Gather();
    var verdicts = EnumSet.of(Verdict.READY);
    offsets.forEach(
        (partition, offset) ->
            leaders.call(
                partition,
                new AwaitTrimTurn(offset).toRequest(),
                answers.part(reply -> verdicts.add(verdictOf(reply, offset)))));
    answers.then(
        () -> {
          if (verdicts.contains(Verdict.BUSY) && !verdicts.contains(Verdict.URGENT)) {
            scheduler.after(ASK_MS, this::ask);
          } else {
            start();
          }
        });
  }

  private static Verdict verdictOf(Reply reply, long offset) {
    if (reply.getStatus() == Status.NOT_YET) {
      return Verdict.BUSY;
    }
    return Replies.isOk(reply) && offset <= reply.getOffset() ? Verdict.READY : Verdict.URGENT;
  }

  private void start() {
    if (!started) {
      started = true;
      start.run();
    }
  }
}
