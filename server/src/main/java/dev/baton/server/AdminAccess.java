package dev.baton.server;

import dev.baton.files.SmallFiles;
import dev.baton.server.net.Secret;
import dev.baton.server.security.Pem;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to be heard on a realm's admin ports.
 *
 * @param secret an operator's, a viewer's or the realm's
 * @param tls null if the ports have none
 */
public record AdminAccess(String secret, @Nullable SSLSocketFactory tls) {
  /** Takes the first of two secrets. A malformed one is an {@link IllegalArgumentException}. */
  public AdminAccess {
    secret = Secret.Values.parse(secret).texts().getFirst();
  }

  /** With a file of certificate authorities, it uses TLS and trusts only those. */
  public static AdminAccess read(Path secretFile, @Nullable Path caFile) throws IOException {
    try {
      return new AdminAccess(
          SmallFiles.read(secretFile), caFile == null ? null : Pem.read(caFile).sockets());
    } catch (IllegalArgumentException e) {
      throw new IOException(secretFile + ": " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return "(secret)";
  }
}
