package dev.baton.server.security;

import static java.util.Objects.requireNonNull;

import dev.baton.kafka.login.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;

/** One reading of the files that say whose certificates a listener takes. */
public final class ClientTrust implements X509TrustManager {
  /**
   * A listener's settings for clients' certificates.
   *
   * @param rules make a user's name from a subject, as Kafka's {@code ssl.principal.mapping.rules}
   */
  public record Source(Path authorities, Optional<Path> revocations, SslPrincipalMapper rules) {
    public Watched<ClientTrust> watch() throws IOException {
      return new Watched<>(
          Stream.concat(Stream.of(authorities), revocations.stream()).toList(),
          texts -> new ClientTrust(this, texts));
    }
  }

  private final Source source;
  private final X509TrustManager authorities;

  /**
   * They come from the operator, as the authorities do, so their signatures and dates go unread.
   */
  private final List<X509CRL> revocations;

  private ClientTrust(Source source, Map<Path, String> texts) throws IOException {
    this.source = source;
    Path lists = source.revocations.orElse(null);
    revocations =
        lists == null
            ? List.of()
            : new Pem(lists, requireNonNull(texts.get(lists))).revocationLists();
    var file = new Pem(source.authorities, requireNonNull(texts.get(source.authorities)));
    authorities = file.trust(standing(file.certificates()));
  }

  /**
   * Leaves out those that are revoked, and those whose every signer is left out. A client need not
   * send a certificate that the file has, so its chain may show none of them.
   */
  private List<X509Certificate> standing(List<X509Certificate> all) {
    var standing = new ArrayList<>(all);
    // A root is withdrawn from the file. An entry with its number may mean one of its clients.
    List<X509Certificate> fallen =
        all.stream().filter(it -> isRevoked(it) && !isSignedBy(it, it)).toList();
    while (standing.removeAll(fallen)) {
      List<X509Certificate> signers = fallen;
      fallen =
          standing.stream()
              .filter(it -> isSignedByAny(it, signers) && !isSignedByAny(it, standing))
              .toList();
    }
    return standing;
  }

  private static boolean isSignedByAny(X509Certificate certificate, List<X509Certificate> signers) {
    return signers.stream()
        .filter(it -> it.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
        .anyMatch(it -> isSignedBy(certificate, it));
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate signer) {
    try {
      certificate.verify(signer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  String userOf(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      String user = source.rules.getName(subject);
      Credentials.checkExternalName(user);
      return user;
    } catch (IOException | RuntimeException e) {
      throw new CertificateException(
          "the principal rules make no user of '" + subject + "': " + e.getMessage());
    }
  }

  /**
   * For a chain that has passed the earlier reading. A new revocation list makes every connection
   * ask at once, so signatures are checked again only if an authority has gone.
   */
  boolean stillTrusts(X509Certificate[] chain, ClientTrust earlier) {
    try {
      checkNotRevoked(chain);
      if (!List.of(getAcceptedIssuers()).containsAll(List.of(earlier.getAcceptedIssuers()))) {
        checkSigned(chain, "UNKNOWN");
      }
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }

  /** Whether a handshake now would find a path to an authority on which nothing has expired. */
  boolean isCurrent(X509Certificate[] chain) {
    try {
      checkSigned(chain, "UNKNOWN");
      // A certificate that the file itself lists passes whatever its dates.
      chain[0].checkValidity();
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkSigned(chain, authType);
    chain[0].checkValidity();
    checkNotRevoked(chain);
    var _ = userOf(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("a listener dials no server");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities.getAcceptedIssuers();
  }

  private void checkSigned(X509Certificate[] chain, String authType) throws CertificateException {
    // With no authority the JDK throws an unchecked exception.
    if (getAcceptedIssuers().length == 0) {
      throw new CertificateException("every authority in " + source.authorities + " is revoked");
    }
    authorities.checkClientTrusted(chain, authType);
  }

  private boolean isRevoked(X509Certificate certificate) {
    return revocations.stream().anyMatch(list -> list.isRevoked(certificate));
  }

  private void checkNotRevoked(X509Certificate[] chain) throws CertificateException {
    for (X509Certificate certificate : chain) {
      if (isRevoked(certificate)) {
        throw new CertificateException(
            "the certificate of %s with serial %x is revoked"
                .formatted(certificate.getSubjectX500Principal(), certificate.getSerialNumber()));
      }
    }
  }

  @Override
  public String toString() {
    return "%d authorities for clients from %s, and %d revocation lists"
        .formatted(getAcceptedIssuers().length, source.authorities, revocations.size());
  }
}
