package dev.baton.server.admin;

import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** A caller's text, made fit for logs and the audit trail: one short line, with no secret. */
final class Recordable {
  private static final int MAX_CHARS = 400;
  private static final String MALFORMED = "(malformed)";

  /** Any other field may be a password, if only a misspelt one, so its value is left out. */
  private static final Set<String> PUBLIC_FIELDS =
      Set.of(
          "accept",
          "acceptLoss",
          "build",
          "byZone",
          "cluster",
          "copyAfter",
          "copyBytesPerSecond",
          "copyFirst",
          "driver",
          "exclude",
          "from",
          "handoffsPerSecond",
          "hold",
          "level",
          "linkBytesPerSecond",
          "maxWaitMs",
          "name",
          "nodes",
          "percent",
          "reason",
          "restarting",
          "run",
          "step",
          "stepTimeoutMs",
          "superUser",
          "to",
          "topics");

  private Recordable() {}

  static String body(byte[] json) {
    if (json.length == 0) {
      return "";
    }
    try {
      if (!(JSON.std.anyFrom(json) instanceof Map<?, ?> given)) {
        return MALFORMED;
      }
      Map<Object, Object> fields = new LinkedHashMap<>(given);
      fields.values().removeIf(value -> value == null || Bodies.UNSET.contains(value));
      fields.replaceAll((name, value) -> PUBLIC_FIELDS.contains(name) ? value : "(hidden)");
      return line(JSON.std.asString(fields));
    } catch (IOException _) {
      return MALFORMED;
    }
  }

  static String line(String text) {
    String cut = text.length() > MAX_CHARS ? text.substring(0, MAX_CHARS) + "..." : text;
    return cut.replaceAll("[\\p{C}\\v]", "?");
  }
}
