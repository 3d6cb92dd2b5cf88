package dev.baton.kafka.metadata;

import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Scheduler;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Leaders;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks a quorum whether this node still leads the partitions that it has just gained, before a
 * producer is told so. It may have stalled or been cut off, and the old leader may lead again. A
 * producer that left that one now would overtake the plain batches which it holds for this node.
 */
final class NewLeads {
  /**
   * Members wait twice this long before they replace a leader that is silent. If its links close
   * they stand at once, and an answer can then be out of date by this much.
   */
  private static final long VALID_MS = 250;

  /** The answers to the client's later requests wait too. */
  private static final long LONGEST_WAIT_MS = 700;

  /** Covers all the partitions that one request was the first to need. */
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
        waiting.clear();
      }
    }
  }

  private final Mirror mirror;
  private final Scheduler scheduler;
  private final Leaders leaders;
  private final Map<PartitionId, Check> checks = new HashMap<>();

  NewLeads(Mirror mirror, Leaders leaders) {
    this.mirror = mirror;
    this.scheduler = mirror.scheduler();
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

  /**
   * By the time of {@code done}, the routes show any later leader. Thousands may ask at once, so a
   * request keeps nothing for each partition while it waits.
   */
  void confirm(List<PartitionId> partitions, Runnable done) {
    var needed = new LinkedHashSet<Check>();
    var unchecked = new ArrayList<PartitionId>();
    for (PartitionId partition : partitions) {
      Check valid = validCheck(partition);
      if (valid == null) {
        unchecked.add(partition);
      } else {
        needed.add(valid);
      }
    }
    if (!unchecked.isEmpty()) {
      needed.add(start(unchecked));
    }
    awaitEach(List.copyOf(needed).iterator(), done);
  }

  private void awaitEach(Iterator<Check> needed, Runnable done) {
    while (needed.hasNext()) {
      Check check = needed.next();
      if (!check.over) {
        check.waiting.add(() -> awaitEach(needed, done));
        return;
      }
    }
    done.run();
  }

  private @Nullable Check validCheck(PartitionId partition) {
    Check check = checks.get(partition);
    return check != null && scheduler.nowMs() - check.startMs < VALID_MS ? check : null;
  }

  private Check start(List<PartitionId> partitions) {
    var check = new Check(scheduler.nowMs());
    var gather = new Gather();
    for (PartitionId partition : partitions) {
      checks.put(partition, check);
      gather.partStarted();
      mirror.call(partition, Requests.BARRIER, _ -> gather.partDone());
    }
    gather.then(check::end);
    scheduler.after(
        LONGEST_WAIT_MS,
        () -> {
          partitions.forEach(partition -> checks.remove(partition, check));
          check.end();
        });
    return check;
  }
}
