package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three hosts take a realm through a timetable, with nothing to go by but the realm itself. */
class TimetableIT {
  private static final String SOURCE = "127.0.0.1";
  private static final String TARGET = "127.0.0.2";
  private static final String LOAD = "load";
  private static final Map<String, String> QUICK =
      Map.of("BATON_JAVA_OPTS", "-XX:TieredStopAtLevel=1");

  @TempDir Path folder;
  private OffsetDateTime begin;

  @BeforeEach
  void plan() throws Exception {
    String where = " --listen-by-name --base-port " + TestPorts.nextBlock() + " --hosts ";
    for (String cluster : List.of("old" + where + SOURCE, "new --link old" + where + TARGET)) {
      try (Program plan = fleet("plan", "--heap 256m --cluster " + cluster)) {
        plan.awaitSuccess();
      }
    }
    begin = OffsetDateTime.now(ZoneOffset.UTC).plusSeconds(60);
  }

  @AfterEach
  void stopNodes() throws Exception {
    for (String host : List.of(SOURCE, TARGET)) {
      if (Files.exists(folder.resolve(host))) {
        Program.run(Program.BATON, "local", "down", folder.resolve(host));
      }
    }
  }

  @Test
  void theSourceIsMovedRetiredAndStoppedUnderStorms() throws Exception {
    try (Program source = host(SOURCE);
        Program target = host(TARGET);
        Program load = host(LOAD)) {
      assertThat(load.awaitSuccess()).containsPattern("(?s)step control.*storm.*step move.*storm");
      source.awaitSuccess();
      target.awaitSuccess();
    }

    assertThat(Program.run(Program.BATON, "local", "nodes", folder.resolve(SOURCE)))
        .contains("stopped");
    Path out = folder.resolve("out");
    assertThat(
            Program.run(
                Program.BATON,
                "fleet",
                "summary",
                out.resolve(LOAD + ".results"),
                "--steps",
                out.resolve(LOAD + ".steps"),
                "--usage",
                out.resolve(SOURCE + ".usage"),
                out.resolve(TARGET + ".usage")))
        .contains("PASSED: no violation")
        .containsPattern("control +done.*\nmove +done.*\nretire +done")
        .containsPattern("writes/s +[1-9][0-9]* ");
  }

  private Program host(String name) throws IOException {
    return fleet(
        "run",
        "--load-hosts load --steps control,move,retire --control 4s --step-limit 2m",
        List.of("--host", name, "--begin", begin),
        List.of("--dir", folder.resolve(name), "--out", folder.resolve("out")),
        "-- --light --topics 2 --partitions 8 --producers 4 --groups 2 --members 1",
        "--lagging-groups 0 --rate 200 --warm-up 1s");
  }

  /** A string stands for its words, and a list for its items. */
  private Program fleet(String verb, Object... arguments) throws IOException {
    List<Object> words =
        new ArrayList<>(List.of(Program.BATON, "fleet", verb, folder.resolve("plan")));
    for (Object argument : arguments) {
      words.addAll(
          argument instanceof List<?> list ? list : List.of(argument.toString().split(" ", -1)));
    }
    return new Program(QUICK, words.toArray());
  }
}
