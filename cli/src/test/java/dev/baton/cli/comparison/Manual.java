package dev.baton.cli.comparison;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What the tables of docs/kafka-compatibility.md say. */
public final class Manual {
  /** A row of the table of differences. An empty list of requests or cases means any. */
  public record Allowance(List<String> requests, List<String> cases, List<String> fields) {
    /** A field is named alone, or with the value that Baton gives it, as in errorCode=42. */
    boolean covers(Difference difference) {
      return (requests.isEmpty() || requests.contains(difference.call().api().name))
          && (cases.isEmpty() || cases.stream().anyMatch(difference.call().cases()::contains))
          && (fields.contains(difference.field())
              || fields.contains(difference.field() + "=" + difference.baton()));
    }
  }

  private static final List<String> LINES = read(Path.of("../docs/kafka-compatibility.md"));
  private static final Pattern CODE = Pattern.compile("`([^`]+)`");
  private static final Set<String> TOPIC_CONFIGS =
      table("Config").stream()
          .flatMap(row -> code(row.getFirst()).stream())
          .collect(Collectors.toSet());

  private Manual() {}

  /** Each API's versions, as in 0-13. */
  public static Map<String, String> versions() {
    var versions = new TreeMap<String, String>();
    for (List<String> row : table("API")) {
      for (int cell = 0; cell + 1 < row.size() && !row.get(cell).isEmpty(); cell += 2) {
        versions.put(row.get(cell), row.get(cell + 1));
      }
    }
    return versions;
  }

  static Set<String> topicConfigs() {
    return TOPIC_CONFIGS;
  }

  public static List<Allowance> allowances() {
    return table("Request").stream()
        .map(row -> new Allowance(list(row.get(0)), list(row.get(1)), code(row.get(2))))
        .toList();
  }

  /** The rows of the table whose first heading this is. */
  private static List<List<String>> table(String heading) {
    return LINES.stream()
        .dropWhile(line -> !line.startsWith("| " + heading + " |"))
        .takeWhile(line -> line.startsWith("|"))
        .skip(2)
        .map(line -> Arrays.stream(line.substring(1).split("\\|", -1)).map(String::strip).toList())
        .toList();
  }

  private static List<String> list(String cell) {
    return cell.equals("any") ? List.of() : List.of(cell.split(", "));
  }

  private static List<String> code(String cell) {
    return CODE.matcher(cell).results().map(match -> match.group(1)).toList();
  }

  private static List<String> read(Path page) {
    try {
      return Files.readAllLines(page);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
