package dev.baton.server.security;

import static dev.baton.server.security.TestFiles.issue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.server.security.Authority.Identity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificatesTest {
  private static final List<String> HOSTS = List.of("localhost");

  @TempDir Path dir;
  private Authority authority;
  private Identity first;
  private TlsFiles files;

  @BeforeEach
  void writeFiles() throws Exception {
    authority = Authority.create("ours");
    first = issue(authority, "localhost");
    files = TestFiles.write(dir, first, authority);
  }

  @Test
  void aRenewalIsTakenUpOnlyOnceItIsWhole() throws Exception {
    Watched<Certificates> watched = Certificates.watch(files, HOSTS);
    Identity second = issue(authority, "localhost");

    Files.writeString(files.certificate(), second.certificatePem().substring(0, 200));
    assertThat(afterTwoLooks(watched).own()).isEqualTo(first.certificate());
    Files.writeString(files.certificate(), second.certificatePem());
    assertThat(afterTwoLooks(watched).own()).isEqualTo(first.certificate());
    Files.delete(files.key());
    assertThat(afterTwoLooks(watched).own()).isEqualTo(first.certificate());

    Files.writeString(files.key(), second.keyPem());
    watched.look();
    assertThat(watched.get().own()).as("while it may still change").isEqualTo(first.certificate());
    watched.look();
    assertThat(watched.get().own()).isEqualTo(second.certificate());
  }

  @Test
  void oneFileMayHoldEverythingAsAnEditorLeavesIt() throws Exception {
    String all = "\uFEFFBag Attributes\n" + first.keyPem() + "\n" + first.certificatePem();
    Path both = Files.writeString(dir.resolve("both.pem"), all.replace("\n", " \r\n  "));

    var watched =
        Certificates.watch(new TlsFiles(both, both, files.authorities(), files.ports()), HOSTS);

    assertThat(watched.get().own()).isEqualTo(first.certificate());
  }

  @Test
  void aRenewalMayNotDropAHostThatIsToBeKept() throws Exception {
    Identity both = authority.issue("node", List.of("localhost", "admin"), Authority.LIFETIME);
    Watched<Certificates> watched = Certificates.watch(files, HOSTS, List.of("admin"));
    TestFiles.write(dir, both, authority);
    assertThat(afterTwoLooks(watched).own()).isEqualTo(both.certificate());

    TestFiles.write(dir, issue(authority, "localhost"), authority);

    assertThat(afterTwoLooks(watched).own()).isEqualTo(both.certificate());
  }

  @Test
  void anIpv6AddressMatchesDespiteItsBrackets() throws Exception {
    Identity own = issue(authority, "::1");
    TestFiles.write(dir, own, authority);

    assertThat(Certificates.watch(files, List.of("[::1]")).get().own())
        .isEqualTo(own.certificate());
  }

  @Test
  void aCurveThatNodesCannotVerifyIsNamed() throws Exception {
    Files.writeString(
        files.certificate(),
        """
        -----BEGIN CERTIFICATE-----
        MIICBTCCAWagAwIBAgIUSMpZ/xPrXTM2QgLsaCO4xNQivPEwCgYIKoZIzj0EAwIw
        FDESMBAGA1UEAwwJbG9jYWxob3N0MB4XDTI3MDEwODEyNDIyM1oXDTI3MDEwOTEy
        NDIyM1owFDESMBAGA1UEAwwJbG9jYWxob3N0MIGbMBAGByqGSM49AgEGBSuBBAAj
        A4GGAAQAWv7GLjWYxgzNTols9vtGvZRfHwZSE001Yzix7xhO97cKPD6F7PhJSCT4
        mTRjfKCeFMNz5DYrldneQTgprcEmAEYBrE12i1wT2rN4cYGflvGy4HJR4JuB778L
        LmEZHwExUXPeXf9+xXwKTgxui+rgF0nZUqHurWTFhkhq0qWQgfUvMz2jUzBRMB0G
        A1UdDgQWBBS0V08O5+DU8ejMz/YPgjPolQvtpzAfBgNVHSMEGDAWgBS0V08O5+DU
        8ejMz/YPgjPolQvtpzAPBgNVHRMBAf8EBTADAQH/MAoGCCqGSM49BAMCA4GMADCB
        iAJCAI/ig6jIrfVp06BYHtrfhONigJwO7JDzaFQfi2XjNRm/Z7PnyIk5ZAQS05KQ
        jdEvScjkRU3rtRJ7JS67znxElDB1AkIAv8eFjtuStReRP66SrdvWZlxMbxixrNcO
        ln4u5jxOs1WaD1V3IU/y+1QjIgvUmyrP241wy3NX4A0dbNlXBCZ6GDI=
        -----END CERTIFICATE-----
        """);

    assertRefused("has an EC key on the curve P-521: use P-256, P-384 or RSA");
  }

  @Test
  void whatCouldNeverWorkIsNamed() throws Exception {
    TestFiles.write(dir, authority.issue("old", List.of("a"), Duration.ofHours(-1)), authority);
    assertRefused("node.pem is valid only from");

    TestFiles.write(dir, issue(authority, "elsewhere"), authority);
    assertRefused("node.pem is not good for localhost");

    TestFiles.write(dir, first, Authority.create("theirs"));
    assertRefused("node.pem does not pass a check against " + files.authorities());

    Files.writeString(files.key(), issue(authority, "localhost").keyPem());
    assertRefused("node.key is not the key of the first certificate");

    Files.writeString(files.key(), first.certificatePem());
    assertRefused("node.key holds no PEM private key");

    Files.writeString(files.certificate(), "");
    assertRefused("node.pem holds no PEM certificate");
  }

  private void assertRefused(String message) {
    assertThatThrownBy(() -> Certificates.watch(files, HOSTS)).hasMessageContaining(message);
  }

  private static Certificates afterTwoLooks(Watched<Certificates> watched) {
    watched.look();
    watched.look();
    return watched.get();
  }
}
