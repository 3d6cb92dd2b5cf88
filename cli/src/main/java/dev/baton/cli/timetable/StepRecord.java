package dev.baton.cli.timetable;

import dev.baton.cli.console.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** When a step ran, by the clock of the operator's host. Its text is one line of a steps file. */
public record StepRecord(String name, long fromEpochMs, long toEpochMs, boolean succeeded) {
  public static List<StepRecord> read(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> !line.isBlank())
        .map(StepRecord::parse)
        .toList();
  }

  private static StepRecord parse(String line) {
    Failure.require(
        line.strip().matches("\\S+ \\d{1,18} \\d{1,18} (done|failed)"),
        "'" + line + "' is not a line of a steps file");
    String[] fields = line.strip().split(" ", -1);
    return new StepRecord(
        fields[0], Long.parseLong(fields[1]), Long.parseLong(fields[2]), fields[3].equals("done"));
  }

  @Override
  public String toString() {
    return name + " " + fromEpochMs + " " + toEpochMs + (succeeded ? " done" : " failed");
  }
}
