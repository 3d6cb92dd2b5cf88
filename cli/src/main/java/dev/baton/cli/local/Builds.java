package dev.baton.cli.local;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.cli.console.Failure;
import dev.baton.server.Build;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which build a local node runs: the one named in its {@code build} file, or else that of the
 * command that starts it.
 */
public final class Builds {
  private static final String FILE = "build";

  private Builds() {}

  /** The path is an unpacked release, a clone, or the baton command of either. */
  public static Build at(Path path) throws IOException, InterruptedException {
    Path command =
        Stream.of(path.resolve("bin/baton"), path.resolve("baton"), path)
            .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
            .findFirst()
            .orElseThrow(() -> new Failure("there is no baton command at " + path));
    Process process =
        new ProcessBuilder(command.toAbsolutePath().toString(), "version", "--json")
            .redirectError(Redirect.INHERIT)
            .start();
    byte[] json = process.getInputStream().readAllBytes();
    if (process.waitFor() != 0) {
      throw new Failure(command + " cannot tell its version");
    }
    return new ObjectMapper()
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(json, Build.class);
  }

  public static void pin(LocalNode node, @Nullable Build build) throws IOException {
    Path file = node.folder().resolve(FILE);
    if (build == null) {
      Files.deleteIfExists(file);
    } else {
      Files.writeString(file, build.home() + "\n");
    }
  }

  /** Gives a new node the build of one that exists. */
  static void copy(LocalNode from, Path toFolder) throws IOException {
    if (Files.exists(from.folder().resolve(FILE))) {
      Files.copy(from.folder().resolve(FILE), toFolder.resolve(FILE));
    }
  }

  /** The launcher of the node's own build, if it has one. */
  static Optional<Path> pinned(LocalNode node) throws IOException {
    Path file = node.folder().resolve(FILE);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    Path command = Path.of(Files.readString(file).strip(), "bin", "baton");
    if (!Files.exists(command)) {
      throw new Failure(file + " names a build that is gone; delete that file to use this one");
    }
    return Optional.of(command);
  }
}
