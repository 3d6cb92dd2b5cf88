package dev.baton.kafka.clients;

import dev.baton.core.proto.ClientRecord;
import dev.baton.core.proto.ClientRisk;
import dev.baton.kafka.clients.ClientLibrary.Redirection;
import dev.baton.kafka.clients.ClientLibrary.Trait;

/** What a fault or a planned step can do to the application behind one connection. */
public final class ConnectionRisks {
  /** Longer than a consumer leaves between two fetches, unless it has gone to another node. */
  private static final long FETCHING_MS = 15_000;

  private ConnectionRisks() {}

  /** {@code SKIPS_AT_REJOIN} is only a suspicion here, which the group's commits may clear. */
  public static void describe(ClientProfile profile, ClientRecord.Builder record, long nowMs) {
    if (profile.produceVersion() >= 0) {
      describeProducer(profile, record);
    }
    if (profile.commitsInTransactions() && profile.has(Trait.RETRIES_PARTLY)) {
      record.addRisks(ClientRisk.REPEATS_AT_REJOIN);
    }
    if (profile.hangsIfCoordinatorReturns()) {
      record.addRisks(ClientRisk.HANGS_AT_RESTART);
    }
    if (profile.has(Trait.ASKS_ONLY_BOOTSTRAP)) {
      record.addRisks(ClientRisk.NEEDS_BOOTSTRAP);
    }
    if (!record.getOpen()) {
      return;
    }
    if (profile.usage().runsMember(nowMs)) {
      describeMember(profile, record, nowMs);
    }
    record.setFragileFetch(
        profile.hasFetched()
            && nowMs - profile.servedAtMs() < FETCHING_MS
            && (profile.rejoinsIfFetchIsRefused() || profile.has(Trait.VALIDATES_AT_EVERY_LEADER)));
  }

  private static void describeProducer(ClientProfile profile, ClientRecord.Builder record) {
    if (profile.hasProducedWithoutIdempotence()) {
      record.addRisks(ClientRisk.NO_IDEMPOTENCE);
    }
    if (profile.has(Trait.RETRIES_PARTLY)) {
      record.addRisks(ClientRisk.UNSAFE_RETRY);
    }
    if (profile.asksForNoAcks()) {
      boolean leavesInTime = profile.mayBeClosed() || profile.has(Trait.FOLLOWS_AT_REFRESH);
      record.addRisks(leavesInTime ? ClientRisk.NO_ACKS : ClientRisk.LOSES_AT_STOP);
    }
    if (profile.has(Trait.BREAKS_AT_RETRY)) {
      record.addRisks(ClientRisk.FAILS_AT_STOP);
    } else if (profile.redirection() == Redirection.REFUSE_IN_LULL) {
      record.addRisks(ClientRisk.REORDERS_AT_STOP);
    } else if (profile.has(Trait.FRAGILE_PRODUCER)) {
      record.addRisks(ClientRisk.SLOW_TO_FOLLOW);
    }
  }

  private static void describeMember(
      ClientProfile profile, ClientRecord.Builder record, long nowMs) {
    if (!profile.isClassicMember()) {
      if (profile.has(Trait.VALIDATES_AT_EVERY_LEADER)) {
        record.addRisks(ClientRisk.SKIPS_AT_NEW_LEADER);
      }
      return;
    }
    boolean followsByCommit =
        profile.has(Trait.FOLLOWS_BY_COMMITS)
            && profile.commits().hasCommitted()
            && !profile.commits().hasStopped(nowMs);
    if (profile.has(Trait.REJOINS_TO_FOLLOW)
        && !followsByCommit
        && !profile.uncommitted().isSurelyEmpty()) {
      record.addRisks(ClientRisk.SKIPS_AT_REJOIN);
    }
  }
}
