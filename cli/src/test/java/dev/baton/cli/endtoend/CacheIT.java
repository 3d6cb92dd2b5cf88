package dev.baton.cli.endtoend;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * How the launcher treats its jars and the caches of {@code baton train}, on a copy of the build.
 */
class CacheIT {
  private static final Map<String, String> SHOW =
      Map.of("BATON_JAVA_OPTS", "-XshowSettings:properties -version");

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

  /** A build may be trained on one host, and copied to another with an older processor. */
  @Test
  void aCachesClassesAreUsedButNotItsMachineCode() throws Exception {
    Path cache = Files.createDirectories(cacheFolder()).resolve("command.aot");
    versionWith("-XX:AOTCacheOutput=" + cache);

    assertThat(versionWith("-Xlog:class+load,aot+codecache*"))
        .contains("dev.baton.cli.Baton source: shared objects file")
        .doesNotContain("AOT code entries");
  }

  @Test
  void theJarsThatAnEarlierBuildLeftInItsFolderPlayNoPart() throws Exception {
    String version = Program.run(home.resolve("bin/baton"), "version");

    for (String name : List.of("baton-server-0.0.1.jar", "a.jar", "z.jar")) {
      try (var jar = new JarOutputStream(Files.newOutputStream(home.resolve("lib/" + name)))) {
        jar.putNextEntry(new JarEntry("dev/baton/server/Build.class"));
      }
    }

    assertThat(Program.run(home.resolve("bin/baton"), "version")).isEqualTo(version);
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

  @Test
  void onlyALinkedNodesFirstStartCompilesAhead() throws Exception {
    Path caches = Files.createDirectories(cacheFolder());
    Files.writeString(caches.resolve("node.aot"), "nonsense");
    Files.writeString(caches.resolve("node.classes"), "");
    Path config = Files.writeString(home.resolve("node.properties"), "data.dir = data\n");
    assertThat(compilesAhead(config)).isFalse();

    Files.writeString(config, "link=127.0.0.1:9192\n", APPEND);
    assertThat(compilesAhead(config)).isTrue();

    Files.createFile(Files.createDirectory(home.resolve("data")).resolve("identity"));
    assertThat(compilesAhead(config)).isFalse();
  }

  private String versionWith(String javaOptions) throws Exception {
    var environment = Map.of("BATON_JAVA_OPTS", javaOptions);
    try (var version = new Program(environment, home.resolve("bin/baton"), "version")) {
      return version.awaitSuccess();
    }
  }

  private boolean compilesAhead(Path config) throws Exception {
    try (var node = new Program(SHOW, home.resolve("bin/baton"), "node", "--config", config)) {
      node.awaitSuccess();
      return node.err().contains("baton.precompile");
    }
  }

  private Path cacheFolder() throws Exception {
    try (var settings = new Program(SHOW, home.resolve("bin/baton"))) {
      settings.awaitSuccess();
      return Path.of(settings.err().replaceFirst("(?s).*baton\\.cache = ([^\n]+).*", "$1"));
    }
  }
}
