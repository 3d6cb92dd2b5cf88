package dev.baton.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The secret that a realm's nodes and operators share. While it is being replaced it has two valid
 * values. It never shows their text.
 */
public final class Secret {
  /** It travels in an HTTP header, which carries no other characters safely. */
  private static final Pattern FORM = Pattern.compile("\\p{Graph}{16,1024}");

  private static final String HMAC = "HmacSHA256";

  private static final int MAX_VALUES = 2;

  private final Supplier<Values> values;

  public Secret(String text) {
    Values fixed = Values.parse(text);
    values = () -> fixed;
  }

  public Secret(Supplier<Values> values) {
    this.values = values;
  }

  /** Throws {@link IllegalArgumentException} if the text is not fit to be a secret. */
  public static void check(String text) {
    if (!FORM.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "a secret is one word of 16 to 1024 printable ASCII characters");
    }
  }

  /** Takes a time that depends only on the length of the candidate, unless that is right. */
  public boolean matches(String candidate) {
    byte[] given = candidate.getBytes(UTF_8);
    return keys().stream().anyMatch(key -> MessageDigest.isEqual(given, key.bytes));
  }

  /** All are accepted from others, and the first is the one to present. */
  public List<Key> keys() {
    return values.get().texts().stream().map(Key::new).toList();
  }

  /** What a file of secrets holds. */
  public record Values(List<String> texts) {
    /** Throws {@link IllegalArgumentException} unless it has one or two, each on its own line. */
    public static Values parse(String text) {
      List<String> lines = text.lines().map(String::strip).filter(it -> !it.isEmpty()).toList();
      (lines.isEmpty() ? List.of("") : lines).forEach(Secret::check);
      if (lines.size() > MAX_VALUES) {
        throw new IllegalArgumentException(
            "at most two secrets are valid at once, one on each line");
      }
      return new Values(lines);
    }

    @Override
    public String toString() {
      return texts.size() == 1 ? "one realm secret" : "two realm secrets";
    }
  }

  /** One value, to sign with. */
  public static final class Key {
    private final byte[] bytes;

    private Key(String text) {
      bytes = text.getBytes(UTF_8);
    }

    /** The 32-byte HMAC of the parts, in order. */
    public byte[] sign(byte[]... parts) {
      try {
        var mac = Mac.getInstance(HMAC);
        mac.init(new SecretKeySpec(bytes, HMAC));
        for (byte[] part : parts) {
          mac.update(part);
        }
        return mac.doFinal();
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("every JDK has " + HMAC, e);
      }
    }
  }

  @Override
  public String toString() {
    return "(secret)";
  }
}
