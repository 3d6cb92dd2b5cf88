package dev.baton.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.config.SaslConfigs.SASL_JAAS_CONFIG;

import dev.baton.files.SmallFiles;
import dev.baton.kafka.listener.PlainUsers;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.plain.PlainLoginModule;

/**
 * The {@code user_NAME="password"} options of a broker's JAAS entry for PLAIN. The file has that
 * entry by itself, in its section of a JAAS file, or as the broker's {@code sasl.jaas.config} line.
 * No error quotes from it.
 */
public final class JaasUsers {
  private static final String USER = "user_";

  private final Path file;
  private final Map<String, byte[]> passwords = new HashMap<>();

  JaasUsers(Path file, String text) throws IOException {
    this.file = file;
    for (var option : parse(entryIn(text)).getOptions().entrySet()) {
      String password = option.getValue().toString();
      if (!option.getKey().startsWith(USER)) {
        continue;
      }
      if (password.isEmpty() || password.matches(".*\\$\\{.*:.*}.*")) {
        throw new IOException(file + " has an empty password, or a config provider's variable");
      }
      passwords.put(option.getKey().substring(USER.length()), password.getBytes(UTF_8));
    }
  }

  public static Watched<JaasUsers> watch(Path file) throws IOException {
    return new Watched<>(
        List.of(file), texts -> new JaasUsers(file, requireNonNull(texts.get(file))));
  }

  /** A login stands for as long as the file has its password. */
  public static PlainUsers logins(Watched<JaasUsers> file) {
    return (user, password) -> {
      byte[] tried = password.getBytes(UTF_8);
      return file.get().has(user, tried)
          ? Optional.of(() -> file.get().has(user, tried))
          : Optional.empty();
    };
  }

  boolean has(String user, byte[] password) {
    return MessageDigest.isEqual(password, passwords.get(user));
  }

  private String entryIn(String text) throws IOException {
    List<String> lines =
        text.contains(SASL_JAAS_CONFIG)
            ? SmallFiles.properties(text, file.toString()).entrySet().stream()
                .filter(it -> it.getKey().endsWith(SASL_JAAS_CONFIG))
                .map(Map.Entry::getValue)
                .toList()
            : List.of();
    if (lines.size() > 1) {
      throw malformed();
    }
    return lines.isEmpty()
        ? text.replaceFirst("(?ms)^\\s*[\\w.]+\\s*\\{(.*)}\\s*;", "$1")
        : lines.getFirst();
  }

  private AppConfigurationEntry parse(String entry) throws IOException {
    AppConfigurationEntry parsed;
    try {
      parsed =
          JaasContext.loadClientContext(Map.of(SASL_JAAS_CONFIG, new Password(entry)))
              .configurationEntries()
              .getFirst();
    } catch (IllegalArgumentException | KafkaException _) {
      throw malformed(); // Kafka's message quotes the word at which it stopped.
    }
    if (!parsed.getLoginModuleName().equals(PlainLoginModule.class.getName())) {
      throw malformed();
    }
    return parsed;
  }

  private IOException malformed() {
    return new IOException(
        "%s must have one entry, such as: %s required user_ann=\"...\";"
            .formatted(file, PlainLoginModule.class.getName()));
  }

  @Override
  public String toString() {
    return passwords.size() + " users for PLAIN from " + file;
  }
}
