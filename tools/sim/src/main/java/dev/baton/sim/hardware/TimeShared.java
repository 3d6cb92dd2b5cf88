package dev.baton.sim.hardware;

import dev.baton.sim.world.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Cores or a disk, which the threads that have work for them share by weight. */
final class TimeShared {
  private static final class Job {
    final double work;
    final double weight;
    final Amounts purposes;
    final Runnable done;
    double left;

    Job(double work, double weight, Amounts purposes, Runnable done) {
      this.work = work;
      this.weight = weight;
      this.purposes = purposes;
      this.done = done;
      left = work;
    }
  }

  final Meter meter;
  private final Timeline timeline;
  private final double mostForOne;
  private final List<Job> jobs = new ArrayList<>();
  private final Comparator<Job> byMicrosLeft = Comparator.comparingDouble(this::microsLeft);
  private double capacity = Double.POSITIVE_INFINITY;
  private long advancedToMicros;
  private long forecasts;
  private double speedPerWeight;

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

  void use(double work, double weight, Amounts purposes, Runnable done) {
    advance();
    jobs.add(new Job(work, weight, purposes, done));
    forecast();
  }

  private double speed(Job job) {
    return Math.min(mostForOne, speedPerWeight * job.weight);
  }

  /** What a heavy thread cannot use of its share goes to the others. */
  private void divide() {
    speedPerWeight = 0;
    for (double last = -1; speedPerWeight > last; ) {
      last = speedPerWeight;
      double left = capacity;
      double weights = 0;
      for (Job job : jobs) {
        boolean isAtItsMost = last * job.weight >= mostForOne;
        left -= isAtItsMost ? mostForOne : 0;
        weights += isAtItsMost ? 0 : job.weight;
      }
      speedPerWeight = weights == 0 ? last : Math.max(last, left / weights);
    }
  }

  private void advance() {
    long micros = timeline.nowMicros() - advancedToMicros;
    advancedToMicros = timeline.nowMicros();
    for (Job job : jobs) {
      job.left -= micros * speed(job);
    }
  }

  private void forecast() {
    long number = ++forecasts;
    if (!jobs.isEmpty()) {
      divide();
      Job first = Collections.min(jobs, byMicrosLeft);
      timeline.afterMicros(
          (long) Math.ceil(Math.max(0, microsLeft(first))), () -> finish(first, number));
    }
  }

  private double microsLeft(Job job) {
    return job.left / speed(job);
  }

  private void finish(Job job, long forecast) {
    if (forecast == forecasts) {
      advance();
      jobs.remove(job);
      forecast();
      meter.count(job.purposes, job.work / capacity);
      job.done.run();
    }
  }
}
