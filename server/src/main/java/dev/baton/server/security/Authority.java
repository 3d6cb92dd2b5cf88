package dev.baton.server.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A certificate authority for realms on one machine, and for tests. Its keys are on P-256. */
public record Authority(Identity identity) {
  /** A certificate and its key. */
  public record Identity(X509Certificate certificate, PrivateKey key) {
    public String certificatePem() throws IOException {
      return pem(certificate);
    }

    public String keyPem() throws IOException {
      return pem(new JcaPKCS8Generator(key, null));
    }

    @Override
    public String toString() {
      return certificate.getSubjectX500Principal().toString();
    }
  }

  public static final Duration LIFETIME = Duration.ofDays(3650);

  /** How long before its making a certificate is valid, in case the clock is set back. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  public static Authority create(String name) throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    var certificate =
        draft(new X500Principal("CN=" + name), name, keys, LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Authority(new Identity(sign(certificate, keys.getPrivate()), keys.getPrivate()));
  }

  /** A node's certificate, with which it can both serve and dial. A host is a name or an IP. */
  public Identity issue(String name, List<String> hosts, Duration lifetime)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    X509Certificate issuer = identity.certificate();
    var names = new GeneralNames(hosts.stream().map(Authority::host).toArray(GeneralName[]::new));
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var issuersKey =
        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey());
    var certificate =
        draft(issuer.getSubjectX500Principal(), name, keys, lifetime)
            .addExtension(Extension.authorityKeyIdentifier, false, issuersKey)
            .addExtension(Extension.subjectAlternativeName, false, names)
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    return new Identity(sign(certificate, identity.key()), keys.getPrivate());
  }

  private static GeneralName host(String host) {
    boolean isIp = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isIp ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, String name, KeyPair keys, Duration lifetime)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(Instant.now().minus(BACKDATING)),
            Date.from(Instant.now().plus(lifetime)),
            new X500Principal("CN=" + name),
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    try {
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(key);
      return new JcaX509CertificateConverter().getCertificate(draft.build(signer));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e.getMessage(), e);
    }
  }

  private static String pem(Object block) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(block);
    }
    return text.toString();
  }
}
