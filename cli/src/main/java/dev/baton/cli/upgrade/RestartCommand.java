package dev.baton.cli.upgrade;

import dev.baton.cli.console.Failure;
import dev.baton.core.api.UpgradeStatus.Restart;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Restarts a node with the operator's command, which runs with no shell.
 *
 * <p>The command may itself start one, as {@code ssh} does, and a node's values come from that
 * node's config. So only plain words replace a placeholder. The environment has them in any case.
 */
public record RestartCommand(List<String> words, PrintWriter log) implements Restarter {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(id|cluster|zone|host)}");
  private static final Pattern PLAIN = Pattern.compile("\\w[\\w.:-]*");

  @Override
  public void restart(Restart node) throws IOException, InterruptedException {
    Map<String, String> values =
        Map.of(
            "id", Integer.toString(node.id()),
            "cluster", node.cluster(),
            "zone", node.zone(),
            "host", node.host());
    var builder =
        new ProcessBuilder(words.stream().map(word -> fill(word, values)).toList())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true);
    values.forEach(
        (name, value) ->
            builder.environment().put("BATON_NODE_" + name.toUpperCase(Locale.ROOT), value));
    Process process = builder.start();
    // A node that the command leaves running may keep its output open.
    Thread.startVirtualThread(() -> relay(node, process.inputReader()));
    try {
      if (process.waitFor() != 0) {
        throw new Failure(words.getFirst() + " exited with status " + process.exitValue());
      }
    } catch (InterruptedException halted) {
      process.destroy();
      throw halted;
    }
  }

  private void relay(Restart node, BufferedReader output) {
    output.lines().forEach(line -> log.println("node " + node.id() + ": " + line));
  }

  private static String fill(String word, Map<String, String> values) {
    return PLACEHOLDER
        .matcher(word)
        .replaceAll(
            found -> {
              String name = found.group(1);
              String value = Objects.requireNonNull(values.get(name));
              if (!PLAIN.matcher(value).matches()) {
                throw new Failure(
                    "its %s is not a plain word, so read it from BATON_NODE_%s instead of {%s}"
                        .formatted(name, name.toUpperCase(Locale.ROOT), name));
              }
              return value;
            });
  }
}
