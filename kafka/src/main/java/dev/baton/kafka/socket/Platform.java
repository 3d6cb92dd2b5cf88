package dev.baton.kafka.socket;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The clocks and the chance on which the port's answers depend. The simulator brings its own, so
 * that a seed always gives the same run. Any thread may use them.
 *
 * @param nanos for timers
 * @param bootNanos runs on while the machine is suspended
 */
public record Platform(LongSupplier nanos, LongSupplier bootNanos, RandomGenerator random) {
  public static final Platform SYSTEM =
      new Platform(
          System::nanoTime, BootClock::nanos, () -> ThreadLocalRandom.current().nextLong());
}
