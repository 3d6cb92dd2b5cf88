package dev.baton.cli.local;

import dev.baton.cli.console.Failure;
import dev.baton.cli.console.PrivateFiles;
import dev.baton.server.AdminAccess;
import dev.baton.server.security.Authority;
import dev.baton.server.security.Authority.Identity;
import dev.baton.server.security.Caller;
import dev.baton.server.security.Operators;
import dev.baton.server.security.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;

/**
 * The files of a secured local realm.
 *
 * <pre>
 * DIR/ca.pem, ca.key, operators, operator.secret, and the files of {@link RealmUsers}
 * DIR/CLUSTER/ID/node.pem, node.key
 * </pre>
 */
public record RealmSecurity(Path realm) {
  private static final String CA = "ca.pem";
  private static final String CA_KEY = "ca.key";
  private static final String OPERATORS_SECRET = "operator.secret";

  private static final String NODE_SETTINGS =
      """
      kafka.sasl=SCRAM-SHA-256,SCRAM-SHA-512,PLAIN
      tls.cert.file=node.pem
      tls.key.file=node.key
      tls.ca.file=../../ca.pem
      operators.file=../../operators
      """;

  public boolean isOn() {
    return Files.exists(caFile());
  }

  /** Settings for Kafka's Java clients and tools. */
  public Path clientProperties() {
    return realm.resolve("client.properties");
  }

  Path caFile() {
    return realm.resolve(CA);
  }

  AdminAccess access() throws IOException {
    return AdminAccess.read(realm.resolve(OPERATORS_SECRET), caFile());
  }

  /** The CA's certificate comes last, so an interrupted command can be repeated. */
  void create() throws IOException {
    String secret = PrivateFiles.newSecret();
    PrivateFiles.write(realm.resolve(OPERATORS_SECRET), secret + "\n");
    String line = Operators.line(new Caller("admin", Caller.Role.OPERATOR), secret);
    Files.writeString(realm.resolve("operators"), line + "\n");
    try {
      Identity authority = Authority.create("Baton local realm").identity();
      PrivateFiles.write(realm.resolve(CA_KEY), authority.keyPem());
      PrivateFiles.write(caFile(), authority.certificatePem());
    } catch (GeneralSecurityException e) {
      throw new Failure("cannot make a certificate authority: " + e.getMessage());
    }
  }

  /** Puts a certificate in a node's folder, and returns lines for its config, if any are needed. */
  String equip(Path folder, int node, String address) throws IOException {
    if (!isOn()) {
      return "";
    }
    var authority =
        new Authority(
            new Identity(
                Pem.read(caFile()).certificates().getFirst(),
                Pem.read(realm.resolve(CA_KEY)).privateKey()));
    try {
      Identity identity =
          authority.issue("node-" + node, List.of(address, "localhost"), Authority.LIFETIME);
      Files.writeString(folder.resolve("node.pem"), identity.certificatePem());
      PrivateFiles.write(folder.resolve("node.key"), identity.keyPem());
    } catch (GeneralSecurityException e) {
      throw new Failure("cannot make a certificate: " + e.getMessage());
    }
    return NODE_SETTINGS;
  }
}
