package dev.baton.server;

import dev.baton.server.net.SmallFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The settings in a properties file, read so that every mistake is an error that names one. */
final class Settings {
  /** Converts a value, or throws with a message that says what is wrong with it. */
  interface Parser<T> {
    T parse(String value) throws IOException;
  }

  /** The format would take these as part of the value, which nobody means. */
  private static final Pattern QUOTE_OR_COMMENT = Pattern.compile("^[\"']|(^|\\s)#");

  private final Path file;
  private final Map<String, String> values = new LinkedHashMap<>();

  private Settings(Path file) {
    this.file = file;
  }

  static Settings read(Path file, Set<String> knownKeys) throws StartupException {
    var settings = new Settings(file);
    // Properties would keep only the last of a repeated key, so entries are taken as they are put.
    @SuppressWarnings("serial")
    var reader =
        new Properties() {
          @Override
          public synchronized Object put(Object key, Object value) {
            settings.add(key.toString(), value.toString().strip(), knownKeys);
            return value;
          }
        };
    try {
      reader.load(new StringReader(SmallFiles.read(file)));
    } catch (IOException e) {
      throw new StartupException(String.valueOf(e.getMessage()));
    } catch (IllegalArgumentException e) {
      throw new StartupException(file.toString(), e);
    }
    return settings;
  }

  private void add(String spelling, String value, Set<String> knownKeys) {
    String key = spelling.toLowerCase(Locale.ROOT);
    if (!knownKeys.contains(key)) {
      // A word by itself may be a secret, in a file that was given by mistake.
      boolean mayBeSecret = value.replace("=", "").isEmpty() && !key.matches("[a-z.]{0,15}");
      throw new IllegalArgumentException(
          mayBeSecret
              ? "entry " + (values.size() + 1) + " is not NAME=VALUE"
              : "unknown setting '" + spelling + "'");
    }
    if (values.put(key, value) != null) {
      throw new IllegalArgumentException(key + " is set twice");
    }
    if (QUOTE_OR_COMMENT.matcher(value).find()) {
      throw new IllegalArgumentException(key + ": a value takes no quotes and no comment");
    }
  }

  /** An empty value counts as none. */
  <T> Optional<T> optional(String key, Parser<T> parser) throws StartupException {
    String value = values.getOrDefault(key, "");
    try {
      return value.isEmpty() ? Optional.empty() : Optional.of(parser.parse(value));
    } catch (IOException | IllegalArgumentException e) {
      throw new StartupException(file + ": " + key, e);
    }
  }

  boolean anySetUnder(String prefix) {
    return values.entrySet().stream()
        .anyMatch(setting -> setting.getKey().startsWith(prefix) && !setting.getValue().isEmpty());
  }

  <T> T required(String key, Parser<T> parser) throws StartupException {
    return optional(key, parser).orElseThrow(() -> error(key + " is not set"));
  }

  StartupException error(String problem) {
    return new StartupException(file + ": " + problem);
  }

  /** A path that is relative to the file's folder, unless it is absolute. */
  Path path(String value) {
    if (value.startsWith("~")) {
      throw new IllegalArgumentException("'~' is not expanded, so write the whole path");
    }
    return file.toAbsolutePath().resolveSibling(value).normalize();
  }

  static Parser<Long> number(long min, long max) {
    return value -> {
      long number = value.matches("\\d{1,18}") ? Long.parseLong(value) : -1;
      if (number < min || number > max) {
        throw new IllegalArgumentException(
            "'" + value + "' is not a whole number from " + min + " to " + max);
      }
      return number;
    };
  }

  /** One of two words, in any letter case. */
  static <T> Parser<T> either(String first, String second, Function<String, T> convert) {
    return value -> {
      String word = value.toLowerCase(Locale.ROOT);
      if (!word.equals(first) && !word.equals(second)) {
        throw new IllegalArgumentException(
            "'" + value + "' is neither " + first + " nor " + second);
      }
      return convert.apply(word);
    };
  }
}
