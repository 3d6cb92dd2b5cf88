package dev.baton.cli.training;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The classes that the training run initialized, in that order.
 *
 * <p>The JVM compiles a method from its trained profile only once every class that it touches is
 * initialized. An idle target would otherwise do all its compiling in the first seconds of a move,
 * while it runs slow code under real load. See journal/compilers-in-a-move.md.
 */
public final class TrainedClasses {
  static final String FILE = "node.classes";

  /** The JVM names its hidden classes with a plus sign, and they cannot be looked up. */
  private static final Pattern INITIALIZING = Pattern.compile("\\d+ Initializing '([^'+]+)'");

  /**
   * The JVM puts off optimizing a method whose last class arrives while it awaits the quick
   * compiler. So classes keep to a schedule, which adds no delay on a host that is slower anyway.
   */
  private static final long NANOS_PER_CLASS = 450_000;

  private TrainedClasses() {}

  static String loggingTo(String file) {
    return "-Xlog:class+init=info:file=" + file + ":none";
  }

  static List<String> namedIn(Stream<String> log) {
    return log.map(INITIALIZING::matcher)
        .filter(Matcher::lookingAt)
        .map(line -> line.group(1).replace('/', '.'))
        .toList();
  }

  /**
   * Initializes the classes in the list that the launcher names, if it names one. Call it before
   * the node has other threads, as two that initialize classes in different orders can deadlock.
   */
  public static void initialize() throws IOException {
    String list = System.getProperty("baton.precompile");
    if (list == null) {
      return;
    }
    long dueNanos = System.nanoTime();
    for (String name : Files.readAllLines(Path.of(list))) {
      try {
        Class.forName(name);
      } catch (ClassNotFoundException | LinkageError _) {
        // The training run generated it, or a library found that it does not suit the host.
      }
      dueNanos += NANOS_PER_CLASS;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
  }
}
