package dev.baton.core.stripe;

import dev.baton.core.port.Scheduler;

/** Sets and cancels forked code's timers after the join. None can fire before that. */
record StripedScheduler(Stripes stripes, Scheduler loop) implements Scheduler {
  @Override
  public Timer after(long delayMs, Runnable action) {
    var timer =
        new Timer() {
          Timer set = () -> {};
          boolean cancelled;

          void start() {
            if (!cancelled) {
              set = loop.after(delayMs, action);
            }
          }

          @Override
          public void cancel() {
            cancelled = true;
            stripes.onLoop(set::cancel);
          }
        };
    stripes.onLoop(timer::start);
    return timer;
  }

  @Override
  public void soon(Runnable action) {
    stripes.onLoop(() -> loop.soon(action));
  }

  @Override
  public void keepBeat() {
    loop.keepBeat();
  }

  @Override
  public long nowMs() {
    return loop.nowMs();
  }

  @Override
  public Boot boot() {
    return loop.boot();
  }

  @Override
  public long lostMs() {
    return loop.lostMs();
  }

  @Override
  public void addLostTime(long ms) {
    loop.addLostTime(ms);
  }

  @Override
  public long wallClockMs() {
    return loop.wallClockMs();
  }

  @Override
  public long cpuMs() {
    return loop.cpuMs();
  }

  @Override
  public long occupiedMs() {
    return loop.occupiedMs();
  }
}
