package dev.baton.server;

import dev.baton.files.SmallFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The settings in a properties file and the environment, read so that every mistake is an error
 * that names one.
 */
final class Settings {
  /** Converts a value, or throws with a message that says what is wrong with it. */
  interface Parser<T> {
    T parse(String value) throws IOException;
  }

  /** The format would take these as part of the value, which nobody means. */
  private static final Pattern QUOTE_OR_COMMENT = Pattern.compile("^[\"']|(^|\\s)#");

  /**
   * {@code BATON_} alone is taken: by the commands' own variables, and by Kubernetes for a service.
   */
  private static final String VARIABLE_PREFIX = "BATON_CFG_";

  /** A name has no punctuation, so that it can be part of a variable's name too. */
  private static final Pattern LISTENER = Pattern.compile("^listener\\.([a-z][a-z0-9]{0,31})\\.");

  /** Stands for every listener's name among the known keys. */
  static final String ANY_LISTENER = "listener.NAME.";

  private final @Nullable Path file;
  private final Map<String, String> variablesByKey = new HashMap<>();
  private final Map<String, String> values = new LinkedHashMap<>();

  private Settings(@Nullable Path file) {
    this.file = file;
  }

  /** A variable of the environment overrides the file. */
  static Settings read(@Nullable Path file, Map<String, String> environment, Set<String> knownKeys)
      throws StartupException {
    var settings = new Settings(file);
    if (file != null) {
      settings.addFile(file, knownKeys);
    }
    for (var variable : new TreeMap<>(environment).entrySet()) {
      if (variable.getKey().toUpperCase(Locale.ROOT).startsWith(VARIABLE_PREFIX)) {
        settings.addVariable(variable.getKey(), variable.getValue().strip(), knownKeys);
      }
    }
    if (file == null && settings.values.isEmpty()) {
      throw new StartupException(
          "a node needs --config FILE, or " + VARIABLE_PREFIX + " variables");
    }
    return settings;
  }

  private void addVariable(String name, String value, Set<String> knownKeys)
      throws StartupException {
    String key =
        name.substring(VARIABLE_PREFIX.length()).toLowerCase(Locale.ROOT).replace('_', '.');
    if (variablesByKey.put(key, name) == null) {
      values.remove(key);
    }
    try {
      add(key, value, knownKeys);
    } catch (IllegalArgumentException e) {
      throw new StartupException(name, e);
    }
  }

  private void addFile(Path file, Set<String> knownKeys) throws StartupException {
    // Properties would keep only the last of a repeated key, so entries are taken as they are put.
    @SuppressWarnings("serial")
    var reader =
        new Properties() {
          @Override
          public synchronized Object put(Object key, Object value) {
            add(key.toString(), value.toString().strip(), knownKeys);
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
  }

  private void add(String spelling, String value, Set<String> knownKeys) {
    String key = spelling.toLowerCase(Locale.ROOT);
    if (key.startsWith("listener.") && !LISTENER.matcher(key).find()) {
      throw new IllegalArgumentException(
          "'"
              + spelling
              + "' is not listener.NAME.SETTING, where a name is a letter and up to 31 more letters or digits");
    }
    if (!knownKeys.contains(LISTENER.matcher(key).replaceFirst(ANY_LISTENER))) {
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
      throw new StartupException(variablesByKey.getOrDefault(key, file + ": " + key), e);
    }
  }

  /** False unless it is set. */
  boolean flag(String key) throws StartupException {
    return optional(key, either("true", "false", Boolean::valueOf)).orElse(false);
  }

  boolean isSet(String key) {
    return !values.getOrDefault(key, "").isEmpty();
  }

  void require(String key) throws StartupException {
    var _ = required(key, value -> value);
  }

  /** Those for which anything is set, in alphabetical order. */
  Set<String> listenerNames() {
    return values.keySet().stream()
        .filter(this::isSet)
        .map(LISTENER::matcher)
        .filter(Matcher::find)
        .map(match -> match.group(1))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  boolean anySetUnder(String prefix) {
    return values.entrySet().stream()
        .anyMatch(setting -> setting.getKey().startsWith(prefix) && !setting.getValue().isEmpty());
  }

  <T> T required(String key, Parser<T> parser) throws StartupException {
    return optional(key, parser).orElseThrow(() -> error(key + " is not set"));
  }

  StartupException error(String problem) {
    String variables = "the " + VARIABLE_PREFIX + " variables";
    String source =
        file == null ? variables : file + (variablesByKey.isEmpty() ? "" : " and " + variables);
    return new StartupException(source + ": " + problem);
  }

  /** A relative path starts at the file's folder, or with no file at the working directory. */
  Path path(String value) {
    if (value.startsWith("~")) {
      throw new IllegalArgumentException("'~' is not expanded, so write the whole path");
    }
    return (file == null ? Path.of(value) : file.resolveSibling(value))
        .toAbsolutePath()
        .normalize();
  }

  /** Kafka's {@code log.dirs} is a list, which would be taken for one oddly named folder. */
  Path folder(String value) {
    if (value.contains(",") && !Files.isDirectory(path(value))) {
      throw new IllegalArgumentException(
          "'"
              + value
              + "' is a list, and a node has one folder: join the disks with RAID, or run a node on each");
    }
    return path(value);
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
