package dev.baton.server;

import dev.baton.core.model.FeatureLevel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.zip.CRC32C;

/**
 * One build of Baton.
 *
 * @param id the version and a checksum of Baton's own jars, which tells apart builds of one version
 * @param home the folder that holds its {@code bin} and {@code lib}
 */
public record Build(String id, int maxFeatureLevel, String home) {
  private static final String MAIN_JAR = "baton-cli.jar";
  private static final String BENCH_JAR = "baton-bench-";
  private static final String SERVER_JAR = "baton-server-";

  /** The build that is running. Classes that no launcher has started are "unpackaged". */
  public static Build current() {
    String home = System.getProperty("baton.home", "");
    return new Build(home.isEmpty() ? "unpackaged" : id(home), FeatureLevel.LATEST, home);
  }

  private static String id(String home) {
    var checksum = new CRC32C();
    String version = "";
    try (var main = new JarFile(Path.of(home, "lib", MAIN_JAR).toFile())) {
      String others = main.getManifest().getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
      for (String name : (MAIN_JAR + " " + others).split(" ", -1)) {
        if (name.startsWith("baton-") && !name.startsWith(BENCH_JAR)) {
          checksum.update(Files.readAllBytes(Path.of(home, "lib", name)));
        }
        if (name.startsWith(SERVER_JAR)) {
          version = name.substring(SERVER_JAR.length(), name.lastIndexOf('.'));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return "%s+%08x".formatted(version, checksum.getValue());
  }
}
