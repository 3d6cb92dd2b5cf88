package dev.baton.cli.usage;

import dev.baton.cli.console.Failure;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A node's counters and gauges at one moment. Its text is one line of a usage file.
 *
 * @param values by the names of {@link ProcessCounters} and {@link NodeMetrics}. A node that did
 *     not answer has none of the latter
 */
public record Sample(long epochMs, String cluster, int node, long pid, Map<String, Long> values) {
  private static final int FIXED_FIELDS = 4;

  public static Sample parse(String line) {
    String[] fields = line.strip().split(" ", -1);
    try {
      var values = new LinkedHashMap<String, Long>();
      for (String pair : Arrays.asList(fields).subList(FIXED_FIELDS, fields.length)) {
        String[] parts = pair.split("=", 2);
        values.put(parts[0].intern(), Long.valueOf(parts[1]));
      }
      return new Sample(
          Long.parseLong(fields[0]),
          fields[1],
          Integer.parseInt(fields[2]),
          Long.parseLong(fields[3]),
          values);
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      throw new Failure("'" + line + "' is not a line of 'baton fleet usage'");
    }
  }

  @Override
  public String toString() {
    var line = new StringBuilder(epochMs + " " + cluster + " " + node + " " + pid);
    values.forEach((name, value) -> line.append(' ').append(name).append('=').append(value));
    return line.toString();
  }
}
