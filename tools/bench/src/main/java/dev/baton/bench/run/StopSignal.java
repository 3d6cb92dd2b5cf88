package dev.baton.bench.run;

import java.util.concurrent.CompletableFuture;

/**
 * Turns SIGINT and SIGTERM into a request to stop. The JVM begins to shut down at either, so a hook
 * holds it open until the run is checked, and then ends it with the run's own exit code.
 */
public final class StopSignal implements AutoCloseable {
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();
  private final Thread hook = new Thread(this::holdShutdown, "bench-stop-signal");
  private volatile boolean received;

  public StopSignal() {
    Runtime.getRuntime().addShutdownHook(hook);
  }

  public boolean received() {
    return received;
  }

  public void exitWith(int code) {
    exitCode.complete(code);
  }

  @Override
  public void close() {
    exitCode.complete(1);
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The hook is running, and ends the process.
    }
  }

  private void holdShutdown() {
    received = true;
    Runtime.getRuntime().halt(exitCode.join());
  }
}
