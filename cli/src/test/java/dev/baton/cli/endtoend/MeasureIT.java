package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small versions of the jobs of scripts/measure. They check every answer, and no speed. */
@Execution(ExecutionMode.CONCURRENT)
@Order(1)
class MeasureIT {
  private static final Map<String, String> SMALL =
      Map.of(
          "BATON", Program.BATON.toString(),
          "LOAD_BATON", Program.BATON.toString(),
          "BATON_JAVA_OPTS", "-XX:TieredStopAtLevel=1",
          "TRAIN", "no",
          "HEAP", "256m",
          "OLD_NODES", "1",
          "NEW_NODES", "1",
          "SECONDS_TIMED", "1",
          "BACKLOG_MB", "20",
          "MAX_WAIT_MS", "60000");

  private static final String TINY_LOAD =
      " --topics 1 --partitions 2 --producers 1 --groups 1 --rate 100 --warm-up 0s --group-protocol classic --members 1";

  @Test
  void movesUnderEveryStressWhileNodesAreKilled() throws Exception {
    String out =
        measure(
            Map.of("OLD_NODES", "3", "NEW_NODES", "3"),
            "stress-kill --scale 0.002 --churning-groups 2 --rewinding-groups 2 --backlog-partitions 4"
                + " --warm-up 0s --max-delay 2s");

    assertThat(out)
        .contains("Killed", "Retired", "passed", "rewinds", "scheduled", "stormBatchesRead");
  }

  @Test
  void aJobThatCannotFinishEndsInTimeAndSaysHowFarItGot() throws Exception {
    var settings = Map.of("LIMIT_SECONDS", "4", "MOVE_OPTIONS", "--handoffs-per-second 1");
    try (Program job =
        start(settings, "stress-counts --scale 0.002 --warm-up 0s --group-protocol classic")) {
      assertThat(job.awaitExit()).as(job.err()).isEqualTo(1);
      assertThat(job.out().lines().toList().getLast())
          .matches(
              "Result: stress-counts FAILED; worst wait [0-9].* 0 violations.* moved [0-9]+ of [1-9].*");
    }
  }

  /**
   * Of 100 messages a second, none is acknowledged from second 10 to 40, or else all are. The
   * backlog of 3,000 takes 10 s, as 400 a second fit.
   */
  @ParameterizedTest
  @CsvSource({
    "5000, 0, 57, recovered 7 s late",
    "5000, 100, 57, recovered 17 s late",
    "5000, 0, 90, waits NEVER came back",
    "0, 0, 90, waits NEVER came back",
    "20, 100, 57, 'waits stayed under 90 ms, so this was no overload'",
  })
  void countsARecoveryFromWhenTheBacklogCouldHaveBeenServed(
      int waitMs, int served, int until, String verdict) throws Exception {
    String filter =
        """
        include "report";
        {traffic: {intendedPerSecond: 100}, timeline: [range(90) | {
          ackMs: (if . >= 10 and . < %d then %d else 20 end),
          deliveryMs: 0,
          acknowledged: (if . >= 10 and . < 40 then %d else 100 end)}]}
        | recovery(10; 30; 1; 400) | recovery_text
        """
            .formatted(until, waitMs, served);

    assertThat(Program.run("jq", "-rn", "-L", "../scripts/measuring", filter)).startsWith(verdict);
  }

  @Test
  void releasesTheSourceUnderASlowGroup() throws Exception {
    assertThat(measure(Map.of(), "history" + TINY_LOAD))
        .containsPattern("The slow group had [0-9]{4,} messages unread .* passed");
  }

  /** The job itself fails if nodes send a tenth more than their limit. */
  @Test
  void movesToAnotherRegionWithinALimitWhileASourceIsKilled() throws Exception {
    var settings =
        Map.of(
            "OLD_NODES", "3",
            "NEW_NODES", "3",
            "BACKLOG_MB", "30",
            "STORED_PARTITIONS", "6",
            "LINK_RATE", "800000",
            "FAULT", "kill",
            "FAULT_AFTER_SECONDS", "8",
            "HOLD_SECONDS", "2");

    String out = measure(settings, "regions --partitions 4 --rate 50 --warm-up 0s");

    assertThat(out).contains("passed");
    // Three members need these records, which compress to about half.
    assertThat(out).containsPattern("Nodes sent [12]?[0-9](\\.[0-9]+)? MB there for 30 MB");
  }

  @Test
  void timesHandoffsWithFewAndWithManyProducers() throws Exception {
    assertThat(
            measure(
                Map.of("MANY_PRODUCERS", "200", "ROUND_TRIPS", "1"),
                "seal --rate 100 --warm-up 0s"))
        .containsPattern("With 10 producers: [1-9]")
        .containsPattern("With 200 producers: [1-9]");
  }

  @Test
  void keepsPendingMessagesThroughAMove() throws Exception {
    assertThat(measure(Map.of("PENDING", "5000"), "pending" + TINY_LOAD + " --rate 5000"))
        .contains("All still pending");
  }

  @Test
  void overloadsANodeBesideAnotherTopic() throws Exception {
    assertThat(
            measure(
                Map.of("FEW_PIPELINES", "2", "MANY_PIPELINES", "20"),
                "overload --topics 1 --partitions 2 --groups 1 --workers 1 --rate 5000 --warm-up 0s"))
        .containsPattern("Slowest write, .* s: [a-z]")
        .containsPattern("Result: [0-9]+% of the peak");
  }

  /** A tiny young generation keeps the collector busy, which is when G1 wants a larger heap. */
  @Test
  void growsTheLoadsHeapInSmallSteps(@TempDir Path kept) throws Exception {
    var settings =
        Map.of(
            "BATON_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Xmx4g -XX:G1HeapRegionSize=1m -Xmn2m",
            "NODE_JAVA_OPTS", "-Xmx256m -Xmn64m",
            "KEEP", kept.toString());

    assertThat(measure(settings, "control" + TINY_LOAD))
        .contains("The load paused for at most")
        .containsPattern("For a message: server CPU [1-9].* [1-9][0-9]* bytes allocated");

    int[] heapMb =
        Pattern.compile("M\\((\\d+)M\\)")
            .matcher(Files.readString(kept.resolve("load.gc")))
            .results()
            .mapToInt(pause -> Integer.parseInt(pause.group(1)))
            .toArray();
    assertThat(IntStream.range(1, heapMb.length).map(n -> heapMb[n] - heapMb[n - 1]))
        .isNotEmpty()
        .allMatch(grownMb -> grownMb <= 32);
  }

  private static String measure(Map<String, String> settings, String arguments) throws Exception {
    try (Program program = start(settings, arguments)) {
      return program.awaitSuccess();
    }
  }

  private static Program start(Map<String, String> settings, String arguments) throws Exception {
    Map<String, String> environment = new HashMap<>(SMALL);
    environment.put("BASE_PORT", String.valueOf(TestPorts.nextBlock()));
    environment.putAll(settings);
    Object[] command = ("../scripts/measure " + arguments).split(" ", -1);
    return new Program(environment, command);
  }
}
