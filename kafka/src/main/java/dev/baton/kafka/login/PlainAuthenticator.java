package dev.baton.kafka.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.User;
import java.util.Optional;
import javax.security.sasl.SaslException;

/** PLAIN (RFC 4616), checked against a SCRAM credential so that no password is ever stored. */
final class PlainAuthenticator implements Authenticator {
  private record Message(String user, String password) {}

  @Override
  public String claimedUser(byte[] firstToken) throws SaslException {
    return parse(firstToken).user();
  }

  @Override
  public Optional<Credential> credentialOf(User user) {
    return user.getCredentialsList().stream().findFirst();
  }

  @Override
  public Answer answer(byte[] token, Credential credential) throws SaslException {
    if (!Credentials.matches(credential, parse(token).password())) {
      throw new SaslException("wrong password");
    }
    return new Answer(ByteString.EMPTY, true);
  }

  private static Message parse(byte[] token) throws SaslException {
    String[] parts = new String(token, UTF_8).split("\0", -1);
    if (parts.length != 3 || !(parts[0].isEmpty() || parts[0].equals(parts[1]))) {
      throw new SaslException("malformed, or made for another user");
    }
    return new Message(parts[1], parts[2]);
  }
}
