package dev.baton.cli.option;

import dev.baton.core.model.AdoptedProperties;
import dev.baton.files.SmallFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names the Apache Kafka cluster that a new realm is to take over. */
public final class AdoptOption {

  @Option(
      names = "--adopt",
      paramLabel = "FILE",
      description =
          "Prepare to take over a Kafka cluster. FILE has an admin client's properties, with bootstrap.servers, and bootstrap.controllers or adopt.as=client. If it has a login, TLS or super.users, every node needs it at the same path.")
  @Nullable Path file;

  /** What may be sent to a node, which is never a password. Nothing without the option. */
  public Optional<Map<String, String>> properties() throws IOException {
    if (file == null) {
      return Optional.empty();
    }

    return Optional.of(publicPartOf(file));
  }

  public static Map<String, String> publicPartOf(Path file) throws IOException {
    return AdoptedProperties.publicPart(
        SmallFiles.properties(file), file.toAbsolutePath().normalize().toString());
  }
}
