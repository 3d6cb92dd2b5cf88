package dev.baton.server.security;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;

/** One reading of the authorities to trust at the address of an OAuth issuer's keys. */
public record IssuerTrust(Path file, SSLSocketFactory sockets) {
  public static Watched<IssuerTrust> watch(Path file) throws IOException {
    return new Watched<>(
        List.of(file),
        texts -> new IssuerTrust(file, new Pem(file, requireNonNull(texts.get(file))).sockets()));
  }

  @Override
  public String toString() {
    return "the authorities for an issuer's keys from " + file;
  }
}
