package dev.baton.server.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.baton.kafka.listener.TokenVerifier;
import dev.baton.kafka.login.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLSocketFactory;

/** Takes JWTs that one issuer has signed with a key that it publishes. Any thread may use it. */
public final class JwtVerifier implements TokenVerifier {
  /**
   * A listener's settings for OAUTHBEARER.
   *
   * @param keys where the issuer's JSON Web Key Set is
   * @param authorities those to trust for that address, in place of the JDK's
   * @param audiences a token must name one of them
   */
  public record Issuer(
      String name,
      URI keys,
      Optional<Path> authorities,
      List<String> audiences,
      String userClaim) {}

  private static final int TIMEOUT_MS = 2_000;
  private static final int MAX_KEYS_BYTES = 1 << 20;

  /** A key that the issuer withdraws is taken for so long. */
  private static final long KEYS_KEPT_MS = 300_000;

  /** Anyone can send a token with an unknown key, and each would make the node ask the issuer. */
  private static final long FETCH_GAP_MS = 10_000;

  private static final long OUTAGE_MS = 86_400_000;

  private final Issuer issuer;
  private final JWKSource<SecurityContext> keys;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  /** It fetches nothing yet, so a node starts while the issuer is down. */
  public JwtVerifier(Issuer issuer, Optional<Watched<IssuerTrust>> trust) throws IOException {
    this.issuer = issuer;
    ResourceRetriever retriever =
        url -> {
          SSLSocketFactory tls = trust.map(it -> it.get().sockets()).orElse(null);
          return new DefaultResourceRetriever(TIMEOUT_MS, TIMEOUT_MS, MAX_KEYS_BYTES, true, tls)
              .retrieveResource(url);
        };
    keys =
        JWKSourceBuilder.<SecurityContext>create(issuer.keys.toURL(), retriever)
            .cache(KEYS_KEPT_MS, 2 * TIMEOUT_MS)
            .refreshAheadCache(false)
            .rateLimited(FETCH_GAP_MS)
            .outageTolerant(OUTAGE_MS)
            .build();
    var algorithms = new HashSet<JWSAlgorithm>(JWSAlgorithm.Family.RSA);
    algorithms.addAll(JWSAlgorithm.Family.EC);
    processor.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithms, keys));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            new HashSet<>(issuer.audiences),
            new JWTClaimsSet.Builder().issuer(issuer.name).build(),
            new HashSet<>(List.of("exp", issuer.userClaim)),
            Set.of()));
  }

  /** Throws unless the issuer's keys can be had now. */
  public void checkKeys() throws IOException {
    try {
      if (keys.get(new JWKSelector(new JWKMatcher.Builder().build()), null).isEmpty()) {
        throw new IOException(issuer.keys + " has no keys");
      }
    } catch (KeySourceException e) {
      throw new IOException(unavailable(e), e);
    }
  }

  @Override
  public Verdict verify(String token) {
    try {
      JWTClaimsSet claims = processor.process(token, null);
      String user = claims.getStringClaim(issuer.userClaim);
      Credentials.checkExternalName(user);
      return new Accepted(user, claims.getExpirationTime().toInstant().toEpochMilli());
    } catch (KeySourceException e) {
      return new Undecided(unavailable(e));
    } catch (BadJOSEException | JOSEException | IllegalArgumentException e) {
      return new Refused(String.valueOf(e.getMessage()));
    } catch (ParseException | RuntimeException _) {
      return new Refused("the token is not a JWT with a name in " + issuer.userClaim);
    }
  }

  private String unavailable(KeySourceException cause) {
    return cause instanceof RateLimitReachedException
        ? "no key of %s is known that fits, and it has just been asked".formatted(issuer.keys)
        : "cannot get the keys at %s: %s".formatted(issuer.keys, Tls.rootCause(cause));
  }
}
