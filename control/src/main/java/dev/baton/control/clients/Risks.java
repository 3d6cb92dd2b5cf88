package dev.baton.control.clients;

import static dev.baton.core.proto.ClientRisk.FAILS_AT_STOP;
import static dev.baton.core.proto.ClientRisk.LOSES_AT_STOP;
import static dev.baton.core.proto.ClientRisk.REORDERS_AT_STOP;
import static dev.baton.core.proto.ClientRisk.SKIPS_AT_NEW_LEADER;
import static dev.baton.core.proto.ClientRisk.SKIPS_AT_REJOIN;

import dev.baton.core.proto.ClientRisk;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What each risk means, and which planned steps set it off. A risk that is in none of these sets
 * needs a fault too, or costs only time, and so bars nothing.
 */
final class Risks {
  /** The node that has the connection stops. */
  static final Set<ClientRisk> OF_STOP =
      Set.of(REORDERS_AT_STOP, FAILS_AT_STOP, LOSES_AT_STOP, SKIPS_AT_REJOIN);

  /** That node stops, and may serve again. */
  static final Set<ClientRisk> OF_RESTART =
      Set.copyOf(Stream.concat(OF_STOP.stream(), Stream.of(ClientRisk.HANGS_AT_RESTART)).toList());

  /** A node from which the client fetches stops, wherever its group is. */
  static final Set<ClientRisk> OF_LEADERS_STOP =
      Set.of(SKIPS_AT_REJOIN, ClientRisk.REPEATS_AT_REJOIN, SKIPS_AT_NEW_LEADER);

  /** The cluster that has the connection is released or retired. These can pass by themselves. */
  static final Set<ClientRisk> OF_LEAVING = Set.of(ClientRisk.NOT_ARRIVED, ClientRisk.STRANDED);

  /** A partition that the client fetches moves. Members that would rejoin are forwarded then. */
  static final Set<ClientRisk> OF_HANDOFF = Set.of(SKIPS_AT_NEW_LEADER);

  private Risks() {}

  static String describe(ClientRisk risk) {
    return switch (risk) {
      case NO_IDEMPOTENCE -> "no idempotence: a retry may store a message twice or out of order";
      case NO_ACKS -> "no acknowledgements: a fault loses the writes that are on their way";
      case UNSAFE_RETRY ->
          "unsafe retry: after a crash or a cut, kafkajs can drop a message and report success";
      case SLOW_TO_FOLLOW ->
          "slow to follow: a drain or retire waits up to 6 minutes for its own metadata refresh";
      case NEEDS_BOOTSTRAP ->
          "needs its bootstrap addresses: they must keep answering for as long as it runs";
      case REORDERS_AT_STOP ->
          "reorders when its node stops: Sarama before 1.50 cannot be sent on safely, so upgrade"
              + " it, or stop it meanwhile";
      case FAILS_AT_STOP ->
          "fails when its node stops: one retry can hang a transactional Sarama, or fail all later"
              + " sends of an idempotent one before 1.50, so stop it meanwhile";
      case HANGS_AT_RESTART ->
          "hangs when its node returns: a transactional kafka-python never dials a coordinator"
              + " twice, so stop it meanwhile";
      case LOSES_AT_STOP ->
          "loses writes when its node stops: nothing can send it on, so have it ask for"
              + " acknowledgements, or stop it meanwhile";
      case SKIPS_AT_REJOIN ->
          "skips when its node stops: it must rejoin its group, and forgets its position where it"
              + " has no commit, so have it commit on every partition";
      case REPEATS_AT_REJOIN ->
          "repeats a transaction when its node stops: kafkajs rejoins its group while it handles"
              + " records, and gets them again, so have it skip those, or stop it meanwhile";
      case SKIPS_AT_NEW_LEADER ->
          "skips at a new leader: a KIP-848 consumer of Java before 4.0 can throw from poll(), so"
              + " upgrade it, or use the classic protocol";
      case NOT_ARRIVED ->
          "not arrived: it has just been sent to the other cluster, which has yet to hear from it";
      case STRANDED ->
          "stranded: it was sent to the other cluster and never arrived, so check firewalls, advertised names and certificates";
      case LISTENER_MISSING ->
          "listener missing: some nodes lack its listener, protocol or SASL mechanism, so others must"
              + " forward for them";
      case USES_SIGNPOST -> "uses an old address: it has come through a signpost";
      case UNRECOGNIZED -> "unknown: ask a node of the newest release";
    };
  }
}
