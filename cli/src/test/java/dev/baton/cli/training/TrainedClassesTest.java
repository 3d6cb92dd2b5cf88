package dev.baton.cli.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrainedClassesTest {
  /** The log's wording is the JDK's own, and may change with it. */
  @Test
  void thisJdksLogNamesTheClassesInTheirOrder(@TempDir Path folder) throws Exception {
    Path log = folder.resolve("log");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var jvm = new ProcessBuilder(java, TrainedClasses.loggingTo(log.toString()), "-version");
    assertThat(jvm.start().waitFor()).isZero();

    try (var lines = Files.lines(log)) {
      assertThat(TrainedClasses.namedIn(lines))
          .containsSubsequence("java.lang.Object", "java.util.HashMap")
          .doesNotHaveDuplicates();
    }
  }
}
