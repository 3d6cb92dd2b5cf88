package dev.baton.server;

import static dev.baton.server.TestNodes.TOPIC;
import static dev.baton.server.TestNodes.await;
import static dev.baton.server.TestNodes.insist;
import static dev.baton.server.TestNodes.producer;
import static dev.baton.server.TestNodes.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.api.ClientStatus;
import dev.baton.server.security.Authority;
import dev.baton.server.security.Authority.Identity;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node whose only listener logs stock Java clients in by their certificates. */
@Timeout(120)
class ClientCertificateTest {
  @TempDir Path dir;
  @AutoClose private TestNodes nodes;
  private Authority staff;
  private Authority partners;
  private String address;
  private AdminClient operator;

  @BeforeEach
  void start() throws Exception {
    nodes = new TestNodes(dir);
    staff = Authority.create("staff");
    partners = Authority.create("partners");
    Files.writeString(
        dir.resolve("clients.pem"),
        staff.identity().certificatePem() + partners.identity().certificatePem());
    revoke();
    address = nodes.freeAddress();
    String settings =
        """
        listener.mutual.listen=%s
        listener.mutual.protocol=SSL
        listener.mutual.client.ca.file=clients.pem
        listener.mutual.client.crl.file=clients.crl
        listener.mutual.client.principal.rules=RULE:^CN=(.*),OU=apps$/$1/L,RULE:^CN=nobody$//,DEFAULT
        """
            .formatted(address);
    operator = nodes.start(1, "main", nodes.freeAddress(), settings);
    insist(() -> operator.setExternalUser("CN=root,O=Müller", true));
    try (var root = Admin.create(as(issue(staff, "root,O=Müller")))) {
      root.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
      var acls = Stream.of("ann", "bob", "cy", "di").map(TestNodes::mayWrite).toList();
      root.createAcls(acls).all().get();
      assertThat(root.describeUserScramCredentials().all().get()).isEmpty();
    }
  }

  @Test
  void onlyATrustedCertificateWithANameGetsInAndAclsApplyToIt() throws Exception {
    assertRefused(as(issue(staff, "ann")), TopicAuthorizationException.class);
    assertRefused(as(issue(staff, "nobody")), SslAuthenticationException.class);
    assertRefused(
        as(issue(Authority.create("staff"), "ann,OU=apps")), SslAuthenticationException.class);
    assertRefused(nodes.client(address, "SSL"), SslAuthenticationException.class);

    insist(() -> operator.removeUser("CN=root,O=Müller"));
    assertRefused(as(issue(staff, "root,O=Müller")), TopicAuthorizationException.class);
  }

  @Test
  void eachKindOfRevocationEndsOnlyItsOwnConnections() throws Exception {
    Identity stolen = issue(staff, "Bob,OU=apps");
    try (var ann = producer(as(issue(staff, "Ann,OU=apps")));
        var bob = producer(as(stolen));
        var cy = producer(as(issue(partners, "Cy,OU=apps")));
        var di = producer(as(issue(staff, "Di,OU=apps")))) {
      for (var producer : List.of(ann, bob, cy, di)) {
        write(producer);
      }
      awaitConnected("ann", "bob", "cy", "di");

      revoke(stolen);
      awaitConnected("ann", "cy", "di");
      assertRefused(as(stolen), SslAuthenticationException.class);
      Files.writeString(dir.resolve("clients.pem"), staff.identity().certificatePem());
      awaitConnected("ann", "di");
      insist(() -> new MaintenanceClient(operator).blockUser("di", "main", true));
      awaitConnected("ann");
      assertThat(write(ann)).isEqualTo(4);
    }
  }

  @Test
  void aConnectionEndsWithItsCertificate() throws Exception {
    try (var ann = producer(as(issue(staff, "Ann,OU=apps")))) {
      write(ann);
      Identity brief = staff.issue("Bob,OU=apps", List.of("client.example"), Duration.ofSeconds(8));
      try (var bob = producer(as(brief))) {
        write(bob);

        awaitConnected("ann");

        assertThat(Instant.now()).isAfter(brief.certificate().getNotAfter().toInstant());
        assertRefused(as(brief), SslAuthenticationException.class);
      }
    }
  }

  @Test
  void aClientMayHaveAnyKindOfKeyThatJavaSignsWith() throws Exception {
    var p521 = KeyPairGenerator.getInstance("EC");
    p521.initialize(521);
    for (var generator : List.of(p521, KeyPairGenerator.getInstance("Ed25519"))) {
      KeyPair keys = generator.generateKeyPair();
      X509Certificate issuer = staff.identity().certificate();
      var signed =
          new JcaX509v3CertificateBuilder(
                  issuer,
                  BigInteger.TEN,
                  issuer.getNotBefore(),
                  issuer.getNotAfter(),
                  new X500Principal("CN=ann,OU=apps"),
                  keys.getPublic())
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(staff.identity().key()));
      // Kafka's client reads no Ed25519 key from PEM.
      var store = KeyStore.getInstance("PKCS12");
      store.load(null, null);
      store.setKeyEntry(
          "ann",
          keys.getPrivate(),
          "password".toCharArray(),
          new X509Certificate[] {new JcaX509CertificateConverter().getCertificate(signed)});
      try (var file = Files.newOutputStream(dir.resolve("ann.p12"))) {
        store.store(file, "password".toCharArray());
      }
      Map<String, Object> settings = nodes.client(address, "SSL");
      settings.put("ssl.keystore.location", dir.resolve("ann.p12").toString());
      settings.put("ssl.keystore.password", "password");

      try (var ann = producer(settings)) {
        assertThat(write(ann)).isNotNegative();
      }
    }
  }

  private void awaitConnected(String... users) throws Exception {
    await(
        () ->
            operator.clients(new ClientStatus.Query("", false, "", 0)).clients().stream()
                .filter(client -> client.connections() > 0)
                .map(ClientStatus::user)
                .collect(Collectors.toSet())
                .equals(Set.of(users)));
  }

  /** In TLS 1.3 a client may see only a reset, as its own part of the handshake has ended. */
  private static void assertRefused(
      Map<String, Object> settings, Class<? extends Exception> cause) {
    settings.put("ssl.enabled.protocols", "TLSv1.2");
    try (var admin = Admin.create(settings)) {
      assertThatThrownBy(() -> admin.describeTopics(List.of(TOPIC)).allTopicNames().get())
          .hasCauseInstanceOf(cause);
    }
  }

  private void revoke(Identity... revoked) throws Exception {
    Date now = Date.from(Instant.now());
    var list = new JcaX509v2CRLBuilder(staff.identity().certificate(), now);
    for (Identity each : revoked) {
      list.addCRLEntry(each.certificate().getSerialNumber(), now, CRLReason.keyCompromise);
    }
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(staff.identity().key());
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(list.build(signer));
    }
    Files.writeString(dir.resolve("clients.crl"), text.toString());
  }

  private static Identity issue(Authority authority, String name) throws Exception {
    return authority.issue(name, List.of("client.example"), Authority.LIFETIME);
  }

  private Map<String, Object> as(Identity identity) throws Exception {
    Map<String, Object> settings = nodes.client(address, "SSL");
    settings.put("ssl.keystore.type", "PEM");
    settings.put("ssl.keystore.key", identity.keyPem());
    settings.put("ssl.keystore.certificate.chain", identity.certificatePem());
    return settings;
  }
}
