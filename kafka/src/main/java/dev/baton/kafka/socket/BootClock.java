package dev.baton.kafka.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Linux's {@code CLOCK_BOOTTIME}. {@link System#nanoTime} stands still while the machine is
 * suspended, so a lease would outlast its term, and a request that its client gave up long ago
 * would seem new. By this clock a suspend is a pause like any other.
 */
public final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
              Linker.Option.critical(false));

  /** Seconds and nanoseconds. */
  private static final ThreadLocal<MemorySegment> TIMESPEC =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

  private BootClock() {}

  public static long nanos() {
    MemorySegment time = TIMESPEC.get();
    try {
      var _ = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, time.address());
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    return time.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + time.getAtIndex(JAVA_LONG, 1);
  }
}
