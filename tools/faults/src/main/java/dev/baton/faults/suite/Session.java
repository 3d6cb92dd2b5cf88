package dev.baton.faults.suite;

import dev.baton.bench.report.Report;
import dev.baton.faults.rig.EventLog;
import dev.baton.faults.trial.Setup;
import dev.baton.faults.trial.Trial;
import dev.baton.faults.trial.Trial.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs trials one after another in a scratch folder, and sums up their verdicts. */
public final class Session {
  private final Path folder;
  private final EventLog log;
  private final List<String> summary = new ArrayList<>();
  private int passed;
  private int failed;

  public Session() throws IOException {
    String parent = System.getenv().getOrDefault("TMPDIR", "/tmp");
    folder = Files.createTempDirectory(Path.of(parent), "baton-faults-");
    log = new EventLog(folder.resolve("faults.log"));
    log.note("testing " + System.getProperty("baton.home") + " in " + folder);
  }

  public Verdict run(String name, Setup setup, long seed, Trial.Script script)
      throws IOException, InterruptedException {
    log.note("=== " + name);
    Verdict verdict = new Trial(folder.resolve(name), setup, seed, log).run(script);
    Report report = verdict.report();
    if (report != null && verdict.failures().isEmpty()) {
      count(
          true,
          "%s: %d acknowledged, %d read back, worst wait %.0f ms"
              .formatted(
                  name,
                  report.traffic().acknowledged(),
                  report.traffic().readBack(),
                  report.worstWait().maxMs()));
    } else {
      String failures = String.join("; ", verdict.failures());
      count(false, "%s: %s (kept in %s)".formatted(name, failures, folder.resolve(name)));
    }
    return verdict;
  }

  public void count(boolean hasPassed, String line) {
    if (hasPassed) {
      passed++;
    } else {
      failed++;
    }
    conclude((hasPassed ? "PASS " : "FAIL ") + line);
  }

  /** Logs a line now, and again in the summary. */
  public void conclude(String line) {
    log.note(line);
    summary.add(line);
  }

  public int failed() {
    return failed;
  }

  /** Prints the summary, and returns the exit code. */
  public int finish() {
    System.out.println();
    summary.forEach(System.out::println);
    System.out.println(passed + " passed, " + failed + " failed");
    return failed == 0 ? 0 : 1;
  }
}
