package dev.baton.kafka.listener;

/** Judges the bearer tokens of a listener that offers OAUTHBEARER. */
public interface TokenVerifier {
  /** No reason quotes the token. */
  sealed interface Verdict {}

  record Accepted(String user, long expiresAtWallMs) implements Verdict {}

  record Refused(String reason) implements Verdict {}

  /** The token may be good, but the issuer's keys are not to be had now. */
  record Undecided(String reason) implements Verdict {}

  /** It may wait for the issuer, so it is not for an event loop. It never throws. */
  Verdict verify(String token);
}
