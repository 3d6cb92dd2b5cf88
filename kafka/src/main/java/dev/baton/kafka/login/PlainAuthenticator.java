package dev.baton.kafka.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.User;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.security.sasl.SaslException;

/** PLAIN (RFC 4616), checked against a SCRAM credential so that no password is ever stored. */
final class PlainAuthenticator implements Authenticator {
  record Message(String user, String password) {
    @Override
    public String toString() {
      return "(a login)";
    }
  }

  private final List<String> offered;

  PlainAuthenticator(List<String> offeredMechanisms) {
    this.offered = offeredMechanisms;
  }

  @Override
  public String claimedUser(byte[] firstToken) throws SaslException {
    return parse(firstToken).user();
  }

  /**
   * Kafka's tools set the password of one mechanism at a time, so this takes the one set last.
   * Releases before this one did not note which that is. It is then one that the node offers, and
   * failing that both must match, since either may be the password that was replaced. If the one
   * set last has been deleted, the other counts only if it has the same password.
   */
  @Override
  public List<Credential> credentialsOf(User user) {
    List<Credential> all = user.getCredentialsList();
    List<Credential> latest =
        narrow(
            all,
            it -> all.stream().noneMatch(other -> other.getNewerThan().equals(it.getStoredKey())));
    return narrow(latest, it -> offered.contains(Credentials.mechanismName(it))).stream()
        .flatMap(it -> it.hasSuccessor() ? Stream.of(it, it.getSuccessor()) : Stream.of(it))
        .toList();
  }

  @Override
  public Answer answer(byte[] token, List<Credential> credentials) throws SaslException {
    String password = parse(token).password();
    if (!credentials.stream().allMatch(credential -> Credentials.matches(credential, password))) {
      throw new SaslException("wrong password");
    }
    return new Answer(ByteString.EMPTY, true);
  }

  private static List<Credential> narrow(List<Credential> all, Predicate<Credential> preferred) {
    return all.stream().anyMatch(preferred) ? all.stream().filter(preferred).toList() : all;
  }

  static Message parse(byte[] token) throws SaslException {
    String[] parts = new String(token, UTF_8).split("\0", -1);
    if (parts.length != 3 || !(parts[0].isEmpty() || parts[0].equals(parts[1]))) {
      throw new SaslException("malformed, or made for another user");
    }
    return new Message(parts[1], parts[2]);
  }
}
