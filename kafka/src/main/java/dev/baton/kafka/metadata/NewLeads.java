package dev.baton.kafka.metadata;

import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Request;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Leaders;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks a quorum whether this node still leads the partitions that it has just gained, before a
 * producer is told so. It may have stalled or been cut off, and the old leader may lead again. A
 * producer that left that one now would overtake the plain batches which it holds for this node.
 */
final class NewLeads {
  /** No other leader is elected within twice this time after a quorum was asked. */
  private static final long VALID_MS = 250;

  /** The answers to the client's later requests wait too. */
  private static final long LONGEST_WAIT_MS = 700;

  private static final Request BARRIER =
      Request.newBuilder().setBarrier(Request.Barrier.getDefaultInstance()).build();

  private static final class Check {
    final long startMs;
    final List<Runnable> waiting = new ArrayList<>();
    boolean over;

    Check(long startMs) {
      this.startMs = startMs;
    }

    void end() {
      if (!over) {
        over = true;
        waiting.forEach(Runnable::run);
      }
    }
  }

  private final Mirror broker;
  private final Scheduler scheduler;
  private final Leaders leaders;
  private final Map<PartitionId, Check> checks = new HashMap<>();

  NewLeads(Mirror broker, Leaders leaders) {
    this.broker = broker;
    this.scheduler = broker.scheduler();
    this.leaders = leaders;
  }

  /** Those of the topic that must be confirmed first. */
  List<PartitionId> inDoubt(int topic) {
    return leaders.newLeads(topic).stream()
        .filter(
            partition -> {
              Check check = validCheck(partition);
              return check == null || !check.over;
            })
        .toList();
  }

  /** By the time of {@code done}, the routes show any later leader. */
  void confirm(List<PartitionId> partitions, Runnable done) {
    var gather = new Gather();
    for (PartitionId partition : partitions) {
      Check valid = validCheck(partition);
      Check check = valid == null ? start(partition) : valid;
      if (!check.over) {
        gather.partStarted();
        check.waiting.add(gather::partDone);
      }
    }
    gather.then(done);
  }

  private @Nullable Check validCheck(PartitionId partition) {
    Check check = checks.get(partition);
    return check != null && scheduler.nowMs() - check.startMs < VALID_MS ? check : null;
  }

  private Check start(PartitionId partition) {
    var check = new Check(scheduler.nowMs());
    checks.put(partition, check);
    broker.call(partition, BARRIER, _ -> check.end());
    scheduler.after(
        LONGEST_WAIT_MS,
        () -> {
          checks.remove(partition, check);
          check.end();
        });
    return check;
  }
}
