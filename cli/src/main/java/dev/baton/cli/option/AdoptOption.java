package dev.baton.cli.option;

import dev.baton.cli.console.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names the Apache Kafka cluster that a new realm is to take over. */
public final class AdoptOption {
  /**
   * On, a live Kafka cluster can be moved to Baton with no restart of any application. It is off as
   * neither side can yet be recovered from a loss in mid-move. Turn it on once all that
   * journal/adopting-kafka.md lists as missing is built.
   */
  private static final boolean IS_AVAILABLE = false;

  @Option(
      names = "--adopt",
      paramLabel = "FILE",
      hidden = !IS_AVAILABLE,
      description =
          "Prepare to take over a Kafka cluster. FILE has an admin client's properties, with bootstrap.servers and bootstrap.controllers.")
  @Nullable Path file;

  /** Nothing, unless the option is given. */
  public Optional<Map<String, String>> properties() throws IOException {
    if (file == null) {
      return Optional.empty();
    }
    Failure.require(IS_AVAILABLE, "--adopt is not available in this release");
    var properties = new Properties();
    try (InputStream in = Files.newInputStream(file)) {
      properties.load(in);
    }
    return Optional.of(
        properties.stringPropertyNames().stream()
            .collect(Collectors.toMap(name -> name, properties::getProperty)));
  }
}
