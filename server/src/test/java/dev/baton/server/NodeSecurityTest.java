package dev.baton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.server.security.Authority;
import dev.baton.server.security.TestFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class NodeSecurityTest {
  @TempDir Path dir;

  @Test
  @Timeout(60)
  void aRunningNodeTakesUpANewSecretAndDropsTheOld() throws Exception {
    String old = "a".repeat(16);
    String next = "b".repeat(16);
    Path key = Files.writeString(dir.resolve("key"), old + "\r\n\r\n" + next + "\r\n");
    String settings = "node.id=7\ncluster=old\ndata.dir=data\nsecret.file=key";
    var config = NodeConfig.load(Files.writeString(dir.resolve("node.properties"), settings));

    try (var security = new NodeSecurity(config)) {
      assertThat(security.holderOf(old)).isPresent();
      assertThat(security.holderOf(next)).isPresent();
      assertThat(AdminAccess.read(key, null).secret()).isEqualTo(old);
      Files.writeString(key, next);
      while (security.holderOf(old).isPresent()) {
        Thread.sleep(10);
      }
      assertThat(security.holderOf(next)).isPresent();
    }
    Files.writeString(key, (next + "\n").repeat(3));
    assertThatThrownBy(() -> BatonServer.check(config)).hasMessageContaining("at most two secrets");
  }

  @Test
  void aCertificateWithoutTheAdminHostFailsTheCheckButNotAStart() throws Exception {
    Authority authority = Authority.create("ours");
    TestFiles.write(dir, TestFiles.issue(authority, "127.0.0.1"), authority);
    Files.writeString(dir.resolve("key"), "0123456789abcdef".repeat(4));
    String settings =
        """
        node.id=7
        cluster=old
        data.dir=data
        secret.file=key
        admin.advertise=admin.example:9292
        tls.cert.file=node.pem
        tls.key.file=node.key
        tls.ca.file=ca.pem
        """;
    var config = NodeConfig.load(Files.writeString(dir.resolve("node.properties"), settings));

    new NodeSecurity(config).close();
    assertThatThrownBy(() -> BatonServer.check(config))
        .hasMessageContaining("is not good for admin.example");
  }
}
