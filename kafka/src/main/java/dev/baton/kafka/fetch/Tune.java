package dev.baton.kafka.fetch;

/** Trial. */
@SuppressWarnings("all")
public final class Tune {
  public static volatile int[] v = parse(System.getProperty("tv", "99999,1,0"));
  public static volatile boolean storm;
  static final java.util.concurrent.atomic.AtomicInteger N = new java.util.concurrent.atomic.AtomicInteger();
  private Tune() {}
  public static void hello() { N.incrementAndGet(); }
  static int[] parse(String s) { return java.util.Arrays.stream(s.trim().split(",", -1)).mapToInt(Integer::parseInt).toArray(); }
  static {
    Thread.ofPlatform().daemon().start(() -> {
      int hold = 0;
      while (true) {
        java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
        hold = N.getAndSet(0) > 30 ? 8 : Math.max(0, hold - 1);
        storm = hold > 0;
        try {
          v = parse(java.nio.file.Files.readString(java.nio.file.Path.of(System.getProperty("tune", "none"))));
        } catch (java.io.IOException | RuntimeException _) {
          // None.
        }
      }
    });
  }
}
