package dev.baton.faults.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs programs that must succeed. A collection among the words stands for its elements. */
final class Shell {
  private Shell() {}

  static String run(Object... words) throws IOException, InterruptedException {
    return runWith(Map.of(), words);
  }

  /** Returns the standard output. Standard error must fit a pipe, as a line or two does. */
  static String runWith(Map<String, String> environment, Object... words)
      throws IOException, InterruptedException {
    List<String> command =
        Stream.of(words)
            .<Object>flatMap(
                word -> word instanceof Collection<?> all ? all.stream() : Stream.of(word))
            .map(Object::toString)
            .toList();
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new Broken(String.join(" ", command) + " failed: " + errors.strip());
    }
    return output;
  }
}
