package dev.baton.bench.light;

import dev.baton.bench.client.Countdown;
import dev.baton.bench.client.Recorder;
import java.time.Duration;
import java.util.List;

/** The light clients of one process, as other threads see them. */
public final class Crowd implements AutoCloseable {
  /** Applications do not all start in the same instant. */
  private static final int START_GAP_MS = 2;

  private final Loop loop;
  private final ProducerCrowd producers;
  private final List<LightGroup> groups;

  public Crowd(CrowdPlan plan, String bootstrap, Recorder recorder) {
    loop = new Loop(recorder, bootstrap, plan.seed());
    producers = new ProducerCrowd(loop, plan);
    groups = plan.groups().stream().map(group -> new LightGroup(group, loop)).toList();
  }

  public void start() {
    loop.execute(
        () -> {
          producers.start(START_GAP_MS);
          for (int n = 0; n < groups.size(); n++) {
            loop.after((long) n * START_GAP_MS, groups.get(n)::start);
          }
        });
  }

  public long unsettledProducers() {
    return loop.count(producers::unsettled);
  }

  public long unsettledGroups() {
    return loop.count(() -> groups.stream().filter(group -> !group.isSettled()).count());
  }

  public void storm() {
    loop.execute(producers::storm);
  }

  /** Multiplies the rate of the traffic that is due between two moments. */
  public void surge(long fromNanos, long untilNanos, double factor) {
    loop.execute(() -> producers.surge(fromNanos, untilNanos, factor));
  }

  /** Sends nothing that is due after that moment. */
  public void stopSendingAt(long nanos) {
    loop.execute(() -> producers.stopAt(nanos));
  }

  /** Returns once every message is acknowledged or has failed. */
  public void stopProducers(Duration patience) throws InterruptedException {
    new Countdown(() -> loop.count(producers::unfinished), patience).await();
    loop.execute(producers::close);
  }

  /** Ends the churn, and wakes the dormant groups. */
  public void catchUp() {
    loop.execute(() -> groups.forEach(LightGroup::catchUp));
  }

  /** Returns once every member has made its last commit and left. */
  public void stopMembers(Duration patience) throws InterruptedException {
    loop.execute(() -> groups.forEach(LightGroup::stop));
    new Countdown(
            () -> loop.count(() -> groups.stream().filter(LightGroup::isRunning).count()), patience)
        .await();
    close();
  }

  @Override
  public void close() {
    loop.close();
  }
}
