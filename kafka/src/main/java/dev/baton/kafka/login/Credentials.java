package dev.baton.kafka.login;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Credential;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** Makes and checks SCRAM credentials. Whatever takes a password costs milliseconds. */
public final class Credentials {
  private static final int SALT_BYTES = 24;
  private static final int MAX_PASSWORD_BYTES = 512;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Credentials() {}

  public static Optional<ScramMechanism> mechanism(int number) {
    return Arrays.stream(ScramMechanism.values()).filter(each -> each.type() == number).findAny();
  }

  public static String mechanismName(Credential credential) {
    return mechanism(credential.getMechanism()).orElseThrow().mechanismName();
  }

  /** Throws {@link IllegalArgumentException} for a name that could not log in or be logged. */
  public static void checkUserName(String name) {
    if (!name.matches("[ -~]{1,255}") || name.equals("*")) {
      throw new IllegalArgumentException(
          "a user's name is 1 to 255 printable ASCII characters, and not *");
    }
  }

  /** Gives a user this password for every mechanism. Bad input is an IllegalArgumentException. */
  public static AccessChange setting(String name, String password, boolean superUser) {
    checkUserName(name);
    int bytes = ScramFormatter.toBytes(password).length;
    if (bytes == 0 || bytes > MAX_PASSWORD_BYTES || password.matches("(?s).*\\p{Cntrl}.*")) {
      throw new IllegalArgumentException(
          "a password is one line of 1 to " + MAX_PASSWORD_BYTES + " bytes");
    }
    var user =
        AccessChange.UserChange.newBuilder()
            .setName(name)
            .setSuperUser(superUser)
            .setExternal(false);
    for (ScramMechanism mechanism : ScramMechanism.values()) {
      byte[] salt = new byte[SALT_BYTES];
      RANDOM.nextBytes(salt);
      user.addSetCredentials(ofPassword(mechanism, password, salt, mechanism.minIterations()));
    }
    return AccessChange.newBuilder().addUsers(user).build();
  }

  /** As {@link #checkUserName}, for one from a certificate or token, which need not be ASCII. */
  public static void checkExternalName(String name) {
    if (!name.matches("\\P{C}{1,255}") || name.equals("*")) {
      throw new IllegalArgumentException(
          "a user's name is 1 to 255 printable characters, and not *");
    }
  }

  /** Makes a user that has no password, and logs in by certificate or token. */
  public static AccessChange settingExternal(String name, boolean superUser) {
    return AccessChange.newBuilder()
        .addUsers(withoutPassword(name).setExternal(true).setSuperUser(superUser))
        .build();
  }

  public static AccessChange removing(String name) {
    return AccessChange.newBuilder().addUsers(withoutPassword(name).setExternal(false)).build();
  }

  private static AccessChange.UserChange.Builder withoutPassword(String name) {
    checkExternalName(name);
    var user = AccessChange.UserChange.newBuilder().setName(name);
    Arrays.stream(ScramMechanism.values()).forEach(each -> user.addRemoveMechanisms(each.type()));
    return user;
  }

  /** Kafka's admin clients do the slow hashing themselves, and send its result. */
  public static Credential ofSaltedPassword(
      ScramMechanism mechanism, byte[] saltedPassword, byte[] salt, int iterations) {
    ScramCredential keys =
        formatter(mechanism).generateCredential(salt, saltedPassword, iterations);
    return Credential.newBuilder()
        .setMechanism(mechanism.type())
        .setSalt(ByteString.copyFrom(salt))
        .setIterations(iterations)
        .setStoredKey(ByteString.copyFrom(keys.storedKey()))
        .setServerKey(ByteString.copyFrom(keys.serverKey()))
        .build();
  }

  static boolean matches(Credential credential, String password) {
    Credential tried =
        ofPassword(
            mechanism(credential.getMechanism()).orElseThrow(),
            password,
            credential.getSalt().toByteArray(),
            credential.getIterations());
    return MessageDigest.isEqual(
        tried.getStoredKey().toByteArray(), credential.getStoredKey().toByteArray());
  }

  static ScramFormatter formatter(ScramMechanism mechanism) {
    try {
      return new ScramFormatter(mechanism);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has " + mechanism.macAlgorithm(), e);
    }
  }

  private static Credential ofPassword(
      ScramMechanism mechanism, String password, byte[] salt, int iterations) {
    try {
      byte[] salted = formatter(mechanism).saltedPassword(password, salt, iterations);
      return ofSaltedPassword(mechanism, salted, salt, iterations);
    } catch (InvalidKeyException e) {
      throw new IllegalArgumentException("the password cannot be hashed", e);
    }
  }
}
