package dev.baton.server.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Executors;

/**
 * Gives the protocol loop, the journal's writer and the sender of busy notices precedence, by
 * raising the nice value of the process's other busy threads, which needs no privilege.
 *
 * <p>It goes by the names that Linux knows, as the JVM's compilers are no Java threads. See
 * journal/thread-priorities.md.
 */
public final class ThreadPriorities {
  /** Pools start their threads on demand. */
  private static final long APPLY_EVERY_MS = 2_000;

  /** A third of the loop's weight. They still serve live requests. */
  private static final int CLIENTS = 5;

  /** A ninth of the loop's weight. */
  private static final int BACKGROUND = 10;

  /**
   * By the start of a thread's name. A thread inherits its creator's value and cannot lower it, so
   * none of these may start one that needs precedence.
   */
  private static final Map<String, Integer> NICE_BY_NAME =
      Map.of(
          "clients-", CLIENTS,
          "handshakes-", CLIENTS,
          "logins-", CLIENTS,
          "recompression-", CLIENTS,
          "decompression-", CLIENTS,
          "baton-reader-", CLIENTS,
          "baton-storage-", BACKGROUND,
          "cleaner", BACKGROUND,
          "C1 Compiler", BACKGROUND,
          "C2 Compiler", BACKGROUND);

  private static final int PRIO_PROCESS = 0;
  private static final MethodHandle GET_PRIORITY = link("getpriority", JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_PRIORITY =
      link("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

  private ThreadPriorities() {}

  /** For a process that runs a node and nothing else. */
  public static void start() {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("priorities").daemon().factory())
            .scheduleWithFixedDelay(
                ThreadPriorities::apply, APPLY_EVERY_MS, APPLY_EVERY_MS, MILLISECONDS);
  }

  /** The values count from that of the process's first thread, which its starter may have set. */
  static void apply() {
    int base = nice((int) ProcessHandle.current().pid());
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        String name = nameOf(thread);
        NICE_BY_NAME.forEach(
            (prefix, nice) -> {
              if (name.startsWith(prefix)) {
                setNice(Integer.parseInt(thread.getFileName().toString()), base + nice);
              }
            });
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      return ""; // It has ended.
    }
  }

  private static int nice(int thread) {
    try {
      return (int) GET_PRIORITY.invokeExact(PRIO_PROCESS, thread);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** It fails only if the thread has ended, or an operator has given it a higher value. */
  private static void setNice(int thread, int nice) {
    try {
      var _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, thread, nice);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
