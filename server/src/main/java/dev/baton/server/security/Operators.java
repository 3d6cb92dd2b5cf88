package dev.baton.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.baton.server.security.Caller.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * An operators file, with a line {@code NAME ROLE sha256:HEX} for each caller. It holds no secret.
 * Secrets are 256 random bits, not passwords, so a plain hash cannot be searched.
 */
public final class Operators {
  private static final Pattern NAME = Pattern.compile("\\p{Alnum}[\\w.@-]{0,63}");
  private static final Pattern LINE =
      Pattern.compile(
          "(" + NAME + ")\\s+(operator|viewer)\\s+sha256:(\\p{XDigit}{64})",
          Pattern.CASE_INSENSITIVE);

  private final Path file;
  private final Map<String, Caller> byHash = new HashMap<>();

  /** An error gives a line's number and not its text, which may be a secret in the wrong file. */
  public Operators(Path file, String text) throws IOException {
    this.file = file;
    List<String> lines = text.lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      var fields = LINE.matcher(line);
      String place = "line " + (index + 1) + " of " + file;
      if (!fields.matches()) {
        throw new IOException(place + " is not 'NAME operator|viewer sha256:HEX'");
      }
      var role = Role.valueOf(fields.group(2).toUpperCase(Locale.ROOT));
      String hash = fields.group(3).toLowerCase(Locale.ROOT);
      if (byHash.put(hash, new Caller(fields.group(1), role)) != null) {
        throw new IOException(place + " has the same secret as an earlier one");
      }
    }
  }

  public static Watched<Operators> watch(Path file) throws IOException {
    return new Watched<>(
        List.of(file), texts -> new Operators(file, requireNonNull(texts.get(file))));
  }

  /** The line that admits a caller. Throws {@link IllegalArgumentException} for a bad name. */
  public static String line(Caller caller, String secret) {
    if (!NAME.matcher(caller.name()).matches()) {
      throw new IllegalArgumentException(
          "an operator's name is 1 to 64 letters, digits, '.', '@', '_' and '-'");
    }
    String role = caller.role().name().toLowerCase(Locale.ROOT);
    return caller.name() + " " + role + " sha256:" + hash(secret);
  }

  /** The time that this takes tells only of the hash, which is of no use in finding a secret. */
  public Optional<Caller> holderOf(String secret) {
    return Optional.ofNullable(byHash.get(hash(secret)));
  }

  private static String hash(String secret) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  @Override
  public String toString() {
    return byHash.size() + " operators and viewers from " + file;
  }
}
