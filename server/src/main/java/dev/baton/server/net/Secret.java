package dev.baton.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The secret that a realm's nodes and operators share. It never shows its text. */
public final class Secret {
  /** It travels in an HTTP header, which carries no other characters safely. */
  private static final Pattern FORM = Pattern.compile("\\p{Graph}{16,1024}");

  private static final String HMAC = "HmacSHA256";

  private final byte[] bytes;

  public Secret(String text) {
    check(text);
    bytes = text.getBytes(UTF_8);
  }

  /** Throws {@link IllegalArgumentException} if the text is not fit to be a secret. */
  public static void check(String text) {
    if (!FORM.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "a secret is one word of 16 to 1024 printable ASCII characters");
    }
  }

  /** Takes a time that depends only on the length of the candidate. */
  public boolean matches(String candidate) {
    return MessageDigest.isEqual(candidate.getBytes(UTF_8), bytes);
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

  @Override
  public String toString() {
    return "(secret)";
  }
}
