package dev.baton.core.port;

/** Time, and work for later. */
public interface Scheduler {
  /** A pending action. Cancelling one that has run does nothing. */
  interface Timer {
    void cancel();
  }

  /**
   * Monotonic time, from an arbitrary origin that is not negative. It runs on while the machine is
   * suspended. Any thread may ask.
   */
  long nowMs();

  /**
   * As {@link #nowMs}, but it may be as old as the loop's present task. A reading of the clock
   * waits for every load before it, so work for each batch uses this where that error does no harm.
   * Only the loop may ask.
   */
  default long taskMs() {
    return nowMs();
  }

  /**
   * The time that may have passed without {@link #nowMs} moving, as when a hypervisor has stopped
   * the machine. It errs on the high side, and only rises. Any thread may ask.
   */
  default long lostMs() {
    return 0;
  }

  default void addLostTime(long ms) {}

  /**
   * One run of a machine, whose monotonic time goes on while no process runs.
   *
   * @param id zero if it is unknown
   * @param originMs its time when {@link #nowMs} was zero
   */
  record Boot(long id, long originMs) {}

  default Boot boot() {
    return new Boot(0, 0);
  }

  /** Epoch time. It may jump, so it is only for timestamps and retention. */
  long wallClockMs();

  /** The CPU time that the loop has used. Where nothing measures that, the loop seems idle. */
  default long cpuMs() {
    return 0;
  }

  /** The time in which the loop has had work. On a crowded host it is far more than that. */
  default long occupiedMs() {
    return cpuMs();
  }

  /** Any thread may ask. */
  default Scale scale() {
    return Scale.FULL;
  }

  /** Says that the loop is busy enough to take its turns at a beat, however few its sockets are. */
  default void keepBeat() {}

  Timer after(long delayMs, Runnable action);

  /** Runs the action after the events that are ready now, so that their output is batched. */
  void soon(Runnable action);
}
