package dev.baton.cli.endtoend;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How the launcher treats the caches of {@code baton train}, on a copy of the build. */
class CacheIT {
  @TempDir Path home;

  @BeforeEach
  void copyTheBuild() throws Exception {
    Program.run("cp", "-r", System.getProperty("baton.home") + "/.", home);
    Files.createDirectories(home.resolve("cache"));
  }

  @Test
  void anUnusableCacheIsPassedOverInSilence() throws Exception {
    Files.writeString(Files.createDirectories(cacheFolder()).resolve("command.aot"), "nonsense");

    try (Program version = Program.start(home.resolve("bin/baton"), "--version")) {
      assertThat(version.awaitSuccess()).matches("baton \\S+\n");
      assertThat(version.err()).isEmpty();
    }
  }

  @Test
  void aChangedJarIsNeverRunFromTheOldCache() throws Exception {
    Path before = cacheFolder();
    assertThat(cacheFolder()).isEqualTo(before);

    try (var jars = Files.newDirectoryStream(home.resolve("lib"), "baton-core-*.jar")) {
      Files.write(jars.iterator().next(), new byte[1], APPEND);
    }

    assertThat(cacheFolder()).isNotEqualTo(before);
  }

  private Path cacheFolder() throws Exception {
    var options = Map.of("BATON_JAVA_OPTS", "-XshowSettings:properties -version");
    try (var settings = new Program(options, home.resolve("bin/baton"))) {
      settings.awaitSuccess();
      return Path.of(settings.err().replaceFirst("(?s).*baton\\.cache = ([^\n]+).*", "$1"));
    }
  }
}
