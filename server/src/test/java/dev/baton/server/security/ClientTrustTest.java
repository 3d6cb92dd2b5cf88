package dev.baton.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.security.Authority.Identity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file of authorities holds whole chains, so clients send only their own certificates. */
class ClientTrustTest {
  @TempDir Path dir;
  private Identity root;
  private Identity team;

  @BeforeEach
  void create() throws Exception {
    root = Authority.create("root").identity();
    team = signedBy(root, Authority.create("team").identity());
  }

  @Test
  void aRevokedAuthorityTakesAllBelowItAlong() throws Exception {
    Identity squad = signedBy(team, Authority.create("squad").identity());
    Identity pair = signedBy(squad, Authority.create("pair").identity());
    List<Identity> all = List.of(pair, squad, team, root);

    assertAdmitted(all, team, List.of(root));
  }

  @Test
  void aSuccessorOfTheSameNameStands() throws Exception {
    Identity successor = signedBy(root, Authority.create("team").identity());
    Identity former = signedBy(team, Authority.create("former").identity());
    Identity squad = signedBy(successor, Authority.create("squad").identity());

    assertAdmitted(List.of(former, squad, team, successor), team, List.of(squad, successor));
  }

  @Test
  void aRootOutlivesItsRevokedCrossCertificate() throws Exception {
    Identity next = Authority.create("next").identity();
    Identity crossed = signedBy(root, next);

    assertAdmitted(List.of(crossed, next), crossed, List.of(crossed, next));
  }

  /** openssl can give a client the serial number of its root. */
  @Test
  void aRootOutlivesAnEntryWithItsOwnSerialNumber() throws Exception {
    assertAdmitted(List.of(root), root, List.of(root));
  }

  @Test
  void theOnlyAuthorityCanBeRevoked() throws Exception {
    assertAdmitted(List.of(team), team, List.of());
  }

  /** Tries a client of each authority, on a new connection and on one from before. */
  private void assertAdmitted(List<Identity> all, Identity revoked, List<Identity> expected)
      throws Exception {
    ClientTrust before = trust(all);
    ClientTrust after = trust(all, revoked);
    for (Identity authority : all) {
      X509Certificate[] chain = {
        new Authority(authority).issue("ann", List.of("ann"), Authority.LIFETIME).certificate()
      };
      assertThat(admits(before, chain)).isTrue();
      assertThat(List.of(admits(after, chain), after.stillTrusts(chain, before)))
          .as("a client of %s", authority)
          .containsOnly(expected.contains(authority));
    }
  }

  private static boolean admits(ClientTrust trust, X509Certificate[] chain) {
    try {
      trust.checkClientTrusted(chain, "UNKNOWN");
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }

  private ClientTrust trust(List<Identity> authorities, Identity... revoked) throws Exception {
    var since = root.certificate().getNotBefore();
    var list = new JcaX509v2CRLBuilder(root.certificate(), since);
    for (Identity each : revoked) {
      list.addCRLEntry(each.certificate().getSerialNumber(), since, CRLReason.cACompromise);
    }
    return new ClientTrust.Source(
            write("clients.pem", authorities.stream().map(Identity::certificate).toList()),
            Optional.of(write("clients.crl", List.of(list.build(signer(root))))),
            SslPrincipalMapper.fromRules("DEFAULT"))
        .watch()
        .get();
  }

  private Path write(String name, List<?> blocks) throws Exception {
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(dir.resolve(name)))) {
      for (Object block : blocks) {
        writer.writeObject(block);
      }
    }
    return dir.resolve(name);
  }

  private static Identity signedBy(Identity issuer, Identity authority) throws Exception {
    X509Certificate own = authority.certificate();
    var signed =
        new JcaX509v3CertificateBuilder(
                issuer.certificate(),
                own.getSerialNumber(),
                own.getNotBefore(),
                own.getNotAfter(),
                own.getSubjectX500Principal(),
                own.getPublicKey())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
            .build(signer(issuer));
    return new Identity(new JcaX509CertificateConverter().getCertificate(signed), authority.key());
  }

  private static ContentSigner signer(Identity authority) throws Exception {
    return new JcaContentSignerBuilder("SHA256withECDSA").build(authority.key());
  }
}
