package dev.baton.server.security;

import dev.baton.files.SmallFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CRLException;
import java.security.cert.CertificateException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CRLConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;

/** The certificates and keys in a PEM file. Errors name the file, and never quote from it. */
public final class Pem {
  private static final Pattern BOUNDARY = Pattern.compile("-(BEGIN|END) ");

  private final Path file;
  private final List<Object> blocks = new ArrayList<>();

  Pem(Path file, String text) throws IOException {
    this.file = file;
    String unindented = text.lines().map(String::strip).collect(Collectors.joining("\n"));
    try (var parser = new PEMParser(new StringReader(unindented))) {
      for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
        blocks.add(block);
      }
    } catch (IOException | RuntimeException _) {
      throw damaged();
    }
    // The parser passes over a block whose first line is damaged, as it does over comments.
    if (BOUNDARY.matcher(text).results().count() != 2L * blocks.size()) {
      throw damaged();
    }
  }

  public static Pem read(Path file) throws IOException {
    return new Pem(file, SmallFiles.read(file));
  }

  /** At least one, in the file's order. */
  public List<X509Certificate> certificates() throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Object block : blocks) {
      if (block instanceof X509CertificateHolder certificate) {
        try {
          certificates.add(new JcaX509CertificateConverter().getCertificate(certificate));
        } catch (CertificateException _) {
          throw damaged();
        }
      }
    }
    if (certificates.isEmpty()) {
      throw new IOException(file + " holds no PEM certificate");
    }
    return certificates;
  }

  /** At least one. */
  List<X509CRL> revocationLists() throws IOException {
    List<X509CRL> lists = new ArrayList<>();
    for (Object block : blocks) {
      if (block instanceof X509CRLHolder list) {
        try {
          lists.add(new JcaX509CRLConverter().getCRL(list));
        } catch (CRLException _) {
          throw damaged();
        }
      }
    }
    if (lists.isEmpty()) {
      throw new IOException(file + " holds no PEM revocation list");
    }
    return lists;
  }

  /** The first key, whether in PKCS #8, PKCS #1 or SEC 1. */
  public PrivateKey privateKey() throws IOException {
    for (Object block : blocks) {
      if (block instanceof PrivateKeyInfo key) {
        return convert(key);
      } else if (block instanceof PEMKeyPair pair) {
        return convert(pair.getPrivateKeyInfo());
      } else if (block instanceof PKCS8EncryptedPrivateKeyInfo
          || block instanceof PEMEncryptedKeyPair) {
        throw new IOException(file + " holds an encrypted key; decrypt it with 'openssl pkey'");
      }
    }
    throw new IOException(file + " holds no PEM private key");
  }

  /** Trusts what this file's certificates have signed, and nothing else. */
  public X509TrustManager trust() throws IOException {
    return trust(certificates());
  }

  /** The same for some of them. */
  X509TrustManager trust(List<X509Certificate> authorities) throws IOException {
    try {
      var anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      for (X509Certificate authority : authorities) {
        anchors.setCertificateEntry("authority-" + anchors.size(), authority);
      }
      var factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(anchors);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " cannot be trusted: " + e.getMessage(), e);
    }
  }

  /** For a client that has this {@link #trust}. */
  public SSLSocketFactory sockets() throws IOException {
    try {
      var context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {trust()}, null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has TLS", e);
    }
  }

  private PrivateKey convert(PrivateKeyInfo key) throws IOException {
    try {
      return new JcaPEMKeyConverter().getPrivateKey(key);
    } catch (IOException _) {
      throw new IOException(file + " holds a key that is damaged, or neither RSA nor EC");
    }
  }

  private IOException damaged() {
    return new IOException(file + " is damaged or incomplete PEM");
  }
}
