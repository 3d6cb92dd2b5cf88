package dev.baton.cli.option;

import dev.baton.cli.console.Failure;
import dev.baton.core.model.AdoptedProperties;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;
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
          "Prepare to take over a Kafka cluster. FILE has an admin client's properties, with bootstrap.servers and bootstrap.controllers. If it has a login or TLS, every node needs it at the same path.")
  @Nullable Path file;

  /** What may be sent to a node, which is never a password. Nothing without the option. */
  public Optional<Map<String, String>> properties() throws IOException {
    if (file == null) {
      return Optional.empty();
    }
    Failure.require(IS_AVAILABLE, "--adopt is not available in this release");
    Map<String, String> all = Utils.propsToStringMap(Utils.loadProps(file.toString()));
    return Optional.of(
        AdoptedProperties.publicPart(all, file.toAbsolutePath().normalize().toString()));
  }
}
