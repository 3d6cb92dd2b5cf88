package dev.baton.cli.endtoend;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.security.Authority;
import dev.baton.server.security.Authority.Identity;
import dev.baton.server.security.Pem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A realm with everything turned on. */
class SecureIT {
  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void movesUnderLoadThroughARenewalAndRecordsWhoDidIt() throws Exception {
    realm.up("old", 1, "--secure");
    realm.up("new", 1, "--link", "old");
    Path alice = file("alice.secret");
    String line = Program.run(Program.BATON, "operator", "alice", "--secret-file", alice);
    Files.writeString(file("operators"), line, APPEND);

    try (Program bench = bench()) {
      Program.await("it runs", () -> Files.exists(file("ready")) || !bench.process().isAlive());
      renewCertificateOfNew();
      assertThat(as(file("secret"), "move", "start", "--from=old", "--to=new"))
          .contains("only reads");
      assertThat(as(alice, "move", "start", "--from=old", "--to=new")).isEmpty();
      // Without an address, the command asks the nodes in turn, and either may record it.
      realm.baton("retire", "old", "--wait", "--admin", realm.node(2001).admin());
      Files.createFile(file("stop"));
      assertThat(bench.awaitSuccess()).contains("no violation", " 0 client errors");
    }

    realm.local("down");
    realm.local("start", 2001);
    String audit = realm.baton("audit");
    assertThat(audit)
        .containsPattern("alice +127.0.0.1 +2001 +done +move start .*\"to\":\"new\"")
        .containsPattern("admin +127.0.0.1 +2001 +done +retire .*old");
    String told = audit + logOfNew() + Files.readString(file("old/1001/node.log"));
    for (String secret : List.of("secret", "alice.secret", "admin.password", "client.password")) {
      assertThat(told).doesNotContain(Files.readString(file(secret)).strip());
    }
  }

  private Program bench() throws Exception {
    return Program.start(
        Program.BATON,
        "bench",
        "--local=" + realm.dir(),
        "--rate=50",
        "--producers=2",
        "--replicas=1",
        "--warm-up=0s",
        "--max-wait=1m",
        "--ready-file=" + file("ready"),
        "--stop-file=" + file("stop"));
  }

  private void renewCertificateOfNew() throws Exception {
    var authority =
        new Authority(
            new Identity(
                Pem.read(file("ca.pem")).certificates().getFirst(),
                Pem.read(file("ca.key")).privateKey()));
    Identity renewed = authority.issue("renewed", List.of("127.0.0.1"), Authority.LIFETIME);
    Files.writeString(file("new/2001/node.pem"), renewed.certificatePem());
    Program.await("it says why not", () -> logOfNew().contains("node.key is not the key"));
    Files.writeString(file("new/2001/node.key"), renewed.keyPem());
    Program.await(
        "it renews", () -> logOfNew().contains("Now using the certificate of CN=renewed"));
  }

  /** Runs a command against the new cluster, and returns its complaint, if any. */
  private String as(Path secret, String... words) throws Exception {
    List<Object> command = new ArrayList<>(List.of(Program.BATON));
    command.addAll(List.of(words));
    command.add("--admin=" + realm.node(2001).admin());
    command.add("--secret-file=" + secret);
    command.add("--ca-file=" + file("ca.pem"));
    try (Program program = Program.start(command.toArray())) {
      return program.awaitExit() == 0 ? "" : program.err();
    }
  }

  private String logOfNew() throws Exception {
    return Files.readString(file("new/2001/node.log"));
  }

  private Path file(String name) {
    return realm.dir().resolve(name);
  }
}
