package dev.baton.sim.hardware;

import dev.baton.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;

/** Cores or a disk, which the threads that have work for them share equally. */
final class TimeShared {
  private static final class Job {
    final double work;
    final Amounts purposes;
    final Runnable done;
    double left;

    Job(double work, Amounts purposes, Runnable done) {
      this.work = work;
      this.purposes = purposes;
      this.done = done;
      left = work;
    }
  }

  final Meter meter;
  private final Timeline timeline;
  private final double mostForOne;
  private final List<Job> jobs = new ArrayList<>();
  private double capacity = Double.POSITIVE_INFINITY;
  private long advancedToMicros;
  private long forecasts;

  /**
   * @param mostForOne the work that one thread can do in a microsecond
   */
  TimeShared(Timeline timeline, Meter meter, double mostForOne) {
    this.timeline = timeline;
    this.meter = meter;
    this.mostForOne = mostForOne;
  }

  /** In work for each microsecond. */
  void setCapacity(double capacity) {
    advance();
    this.capacity = capacity;
    forecast();
  }

  void use(double work, Amounts purposes, Runnable done) {
    advance();
    jobs.add(new Job(work, purposes, done));
    forecast();
  }

  private double speed() {
    return Math.min(mostForOne, capacity / jobs.size());
  }

  private void advance() {
    double done = (timeline.nowMicros() - advancedToMicros) * speed();
    advancedToMicros = timeline.nowMicros();
    for (Job job : jobs) {
      job.left -= done;
    }
  }

  private void forecast() {
    long number = ++forecasts;
    double least = Double.POSITIVE_INFINITY;
    for (Job job : jobs) {
      least = Math.min(least, job.left);
    }
    if (!jobs.isEmpty()) {
      timeline.afterMicros((long) Math.ceil(Math.max(least, 0) / speed()), () -> finish(number));
    }
  }

  private void finish(long forecast) {
    if (forecast != forecasts) {
      return;
    }
    advance();
    Job first = jobs.getFirst();
    for (Job job : jobs) {
      first = job.left < first.left ? job : first;
    }
    jobs.remove(first);
    forecast();
    meter.count(first.purposes, first.work / capacity);
    first.done.run();
  }
}
