package dev.baton.server.security;

import dev.baton.server.security.Authority.Identity;
import dev.baton.server.security.TlsFiles.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;

/** PEM files for tests. */
public final class TestFiles {
  private TestFiles() {}

  public static Identity issue(Authority authority, String host) throws Exception {
    return authority.issue("node", List.of(host), Authority.LIFETIME);
  }

  public static TlsFiles write(Path dir, Identity own, Authority trusted) throws IOException {
    Files.createDirectories(dir);
    return new TlsFiles(
        Files.writeString(dir.resolve("node.pem"), own.certificatePem()),
        Files.writeString(dir.resolve("node.key"), own.keyPem()),
        Files.writeString(dir.resolve("ca.pem"), trusted.identity().certificatePem()),
        EnumSet.allOf(Port.class));
  }
}
