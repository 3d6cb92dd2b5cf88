package dev.baton.bench.light;

import dev.baton.bench.client.Count;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The members of one group, as they come and go. */
final class LightGroup {
  private static final int CHURN_EVERY_MS = 10_000;
  private static final int MAX_ABSENCE_MS = 4_000;
  private static final int DOZE_CHECK_MS = 500;

  private final CrowdPlan.GroupPlan plan;
  private final Loop loop;
  private final List<LightMember> members = new ArrayList<>();
  private boolean draining;
  private boolean stopped;

  LightGroup(CrowdPlan.GroupPlan plan, Loop loop) {
    this.plan = plan;
    this.loop = loop;
  }

  void start() {
    if (stopped) {
      return;
    }
    for (int number = 0; number < plan.group().members(); number++) {
      members.add(new LightMember(plan, number, loop));
    }
    switch (plan.habit()) {
      case STEADY -> {}
      case CHURNING -> loop.every(CHURN_EVERY_MS, () -> !draining, this::churn);
      case DORMANT -> loop.every(DOZE_CHECK_MS, () -> !draining && isRunning(), this::doze);
    }
  }

  boolean isRunning() {
    return members.stream().anyMatch(member -> !member.isClosed());
  }

  boolean isSettled() {
    if (members.isEmpty()) {
      return false;
    }
    return plan.habit() == CrowdPlan.Habit.DORMANT
        ? !isRunning()
        : members.stream().allMatch(LightMember::isStable)
            && plan.group().isBalanced(members.stream().mapToInt(LightMember::ownedPartitions));
  }

  void catchUp() {
    draining = true;
    IntStream.range(0, members.size()).forEach(this::replaceIfGone);
  }

  void stop() {
    stopped = true;
    members.forEach(member -> member.stop(() -> {}));
  }

  private void doze() {
    for (LightMember member : members) {
      if (member.hasRead()) {
        member.stop(() -> loop.after(0, this::wakeIfDraining));
      }
    }
  }

  private void wakeIfDraining() {
    if (draining) {
      catchUp();
    }
  }

  private void churn() {
    int number = loop.random.nextInt(members.size());
    if (loop.recorder.clock.isTimed(loop.nowNanos()) && members.get(number).isStable()) {
      loop.recorder.add(Count.MEMBER_RESTARTS, 1);
      int absenceMs = loop.random.nextInt(MAX_ABSENCE_MS);
      members.get(number).stop(() -> loop.after(absenceMs, () -> replaceIfGone(number)));
    }
  }

  private void replaceIfGone(int number) {
    if (!stopped && members.get(number).isClosed()) {
      members.set(number, new LightMember(plan, number, loop));
    }
  }
}
