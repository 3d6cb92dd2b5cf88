package dev.baton.kafka.login;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.User;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.util.List;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;

/**
 * SCRAM (RFC 5802), on Kafka's parser and formulas. Kafka's own server class is not used, because
 * it refuses the way in which older releases of librdkafka return the nonce.
 */
final class ScramAuthenticator implements Authenticator {
  private record Challenge(ClientFirstMessage opening, ServerFirstMessage sent) {}

  private final ScramMechanism mechanism;
  private @Nullable Challenge challenge;

  ScramAuthenticator(ScramMechanism mechanism) {
    this.mechanism = mechanism;
  }

  @Override
  public String claimedUser(byte[] firstToken) throws SaslException {
    var opening = new ClientFirstMessage(firstToken);
    String user = ScramFormatter.username(opening.saslName());
    boolean forItself =
        opening.authorizationId().isEmpty() || opening.authorizationId().equals(user);
    if (!forItself || opening.extensions().tokenAuthenticated()) {
      throw new SaslException("made for another user, or with a delegation token");
    }
    return user;
  }

  @Override
  public List<Credential> credentialsOf(User user) {
    return user.getCredentialsList().stream()
        .filter(credential -> credential.getMechanism() == mechanism.type())
        .toList();
  }

  @Override
  public Answer answer(byte[] token, List<Credential> credentials)
      throws SaslException, InvalidKeyException {
    Credential credential = credentials.getFirst();
    ScramFormatter formulas = Credentials.formatter(mechanism);
    if (challenge != null) {
      byte[] signature = verify(formulas, challenge, new ClientFinalMessage(token), credential);
      return new Answer(ByteString.copyFrom(signature), true);
    }
    var opening = new ClientFirstMessage(token);
    var sent =
        new ServerFirstMessage(
            opening.nonce(),
            formulas.secureRandomString(),
            credential.getSalt().toByteArray(),
            credential.getIterations());
    challenge = new Challenge(opening, sent);
    return new Answer(ByteString.copyFrom(sent.toBytes()), false);
  }

  private static byte[] verify(
      ScramFormatter formulas, Challenge challenge, ClientFinalMessage last, Credential credential)
      throws SaslException, InvalidKeyException {
    ClientFirstMessage opening = challenge.opening();
    ServerFirstMessage sent = challenge.sent();
    // Older librdkafka puts its own nonce in front once more. The proof covers ours either way.
    boolean fresh =
        last.nonce().equals(sent.nonce()) || last.nonce().equals(opening.nonce() + sent.nonce());
    byte[] storedKey = credential.getStoredKey().toByteArray();
    byte[] signature = formulas.clientSignature(storedKey, opening, sent, last);
    if (!fresh || !MessageDigest.isEqual(formulas.storedKey(signature, last.proof()), storedKey)) {
      throw new SaslException("wrong nonce or proof");
    }
    byte[] serverKey = credential.getServerKey().toByteArray();
    return new ServerFinalMessage(null, formulas.serverSignature(serverKey, opening, sent, last))
        .toBytes();
  }
}
