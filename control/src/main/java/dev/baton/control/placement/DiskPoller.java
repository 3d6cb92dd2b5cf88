package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.DiskReport;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Unplaced;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a controller's {@link DiskReports} fresh. A node that is late holds up no other's. */
public final class DiskPoller {
  /** A poll carries some ten bytes for each replica, so a large realm has fewer of them. */
  private static final long INTERVAL_MS_PER_PARTITION = 1;

  private static final long MIN_INTERVAL_MS = 2_000;
  private static final long MAX_INTERVAL_MS = 30_000;

  /** While a placement waits for a report, polls are this many times as frequent. */
  private static final int HURRY = 8;

  private static final long STRAGGLERS_MS = 200;

  private record Answer(Member from, DiskReport report) {}

  private final Host host;
  private final Supplier<List<Integer>> nodes;
  private final BiConsumer<Integer, Consumer<Finding>> ask;
  private final Runnable onNews;
  private final Map<Integer, Answer> answers = new TreeMap<>();
  private DiskReports latest = DiskReports.unanswered();
  private DiskReports announced = latest;
  private Scheduler.@Nullable Timer nextPoll;
  private Scheduler.@Nullable Timer nextMerge;
  private long polledAtMs;
  private boolean isAnyNewsWanted;

  /**
   * @param nodes those to ask. None ends the polling, until the next {@link #latest}
   * @param onNews runs when the reports have changed enough to call for a round of placement
   */
  public DiskPoller(
      Host host,
      Supplier<List<Integer>> nodes,
      BiConsumer<Integer, Consumer<Finding>> ask,
      Runnable onNews) {
    this.host = host;
    this.nodes = nodes;
    this.ask = ask;
    this.onNews = onNews;
  }

  public DiskReports latest() {
    if (nextPoll == null) {
      poll();
    }
    return latest;
  }

  /** Acts on what a round of placement has lacked, and tells it to every node for its status. */
  public void afterRound(Placer placer) {
    publish(placer.unplaced());
    isAnyNewsWanted = placer.awaitsReports() || !placer.unplaced().isEmpty();
    if (placer.awaitsReports() && nextPoll != null) {
      nextPoll.cancel();
      long dueMs = polledAtMs + intervalMs() / HURRY - host.scheduler().nowMs();
      nextPoll = host.scheduler().after(Math.max(0, dueMs), this::poll);
    }
  }

  private void publish(List<Unplaced> unplaced) {
    NodeState own = host.directory().nodeState();
    if (!own.getUnplacedList().equals(unplaced)) {
      host.directory().setNodeState(own.toBuilder().clearUnplaced().addAllUnplaced(unplaced));
    }
  }

  private long intervalMs() {
    return Math.clamp(
        host.routes().all().size() * INTERVAL_MS_PER_PARTITION, MIN_INTERVAL_MS, MAX_INTERVAL_MS);
  }

  private void poll() {
    List<Integer> asked = nodes.get();
    answers.keySet().retainAll(Set.copyOf(asked));
    if (asked.isEmpty()) {
      latest = DiskReports.unanswered();
      announced = latest;
      nextPoll = null;
      publish(List.of());
      return;
    }
    polledAtMs = host.scheduler().nowMs();
    nextPoll = host.scheduler().after(intervalMs(), this::poll);
    int[] unanswered = {asked.size()};
    for (int node : asked) {
      ask.accept(node, finding -> onFinding(node, finding, --unanswered[0] == 0));
    }
  }

  private void onFinding(int node, Finding finding, boolean isLast) {
    Member from = host.directory().incarnation(node);
    if (from != null && finding.hasDisk()) {
      answers.put(node, new Answer(from, finding.getDisk()));
    }
    if (isLast && nextMerge != null) {
      nextMerge.cancel();
    }
    if (isLast || nextMerge == null) {
      nextMerge = host.scheduler().after(isLast ? 0 : STRAGGLERS_MS, this::merge);
    }
  }

  /** A node that has restarted may be on another disk, so its earlier report no longer counts. */
  private void merge() {
    nextMerge = null;
    var reports = new TreeMap<Integer, DiskReport>();
    answers.forEach(
        (node, answer) -> {
          if (answer.from().equals(host.directory().incarnation(node))) {
            reports.put(node, answer.report());
          }
        });
    DiskReports.of(
        host,
        reports,
        merged -> {
          latest = merged;
          if (isAnyNewsWanted || merged.differsFrom(announced)) {
            announced = merged;
            onNews.run();
          }
        });
  }
}
