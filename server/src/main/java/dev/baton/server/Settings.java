package dev.baton.server;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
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

  private static final long MAX_FILE_BYTES = 1 << 20;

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
      reader.load(new StringReader(readText(file)));
    } catch (IOException | IllegalArgumentException e) {
      throw new StartupException(file.toString(), e);
    }
    return settings;
  }

  /** A small UTF-8 file, without its byte order mark. */
  static String readText(Path file) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new IOException("the file is larger than " + MAX_FILE_BYTES + " bytes");
    }
    return Files.readString(file).replaceFirst("^\uFEFF", "");
  }

  private void add(String spelling, String value, Set<String> knownKeys) {
    String key = spelling.toLowerCase(Locale.ROOT);
    if (!knownKeys.contains(key)) {
      throw new IllegalArgumentException("unknown setting '" + spelling + "'");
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
