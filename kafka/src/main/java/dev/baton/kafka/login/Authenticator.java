package dev.baton.kafka.login;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.User;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.security.sasl.SaslException;

/** The server's side of one login. What it throws may quote a password, and is never shown. */
interface Authenticator {
  record Answer(ByteString token, boolean proved) {}

  /** The user that the first token claims to be. This is quick. */
  String claimedUser(byte[] firstToken) throws SaslException;

  /** The credentials that this kind of login must match. With none, it fails. */
  List<Credential> credentialsOf(User user);

  /** Takes each token, the first included. This may be slow, and runs on a worker. */
  Answer answer(byte[] token, List<Credential> credentials)
      throws SaslException, GeneralSecurityException;
}
