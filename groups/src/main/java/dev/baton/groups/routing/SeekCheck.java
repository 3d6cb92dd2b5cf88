package dev.baton.groups.routing;

import dev.baton.groups.offsets.Committer;
import dev.baton.groups.offsets.OffsetWriter;
import dev.baton.groups.request.Asker;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.RefusedCommits;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What one connection shows of whether a member's lower commit is a seek back, or the repeat of an
 * old commit that would rewind its group. The two are the same bytes, but for what surrounds them:
 *
 * <ul>
 *   <li>A client repeats a commit only after trouble: a failed commit, or a search for its
 *       coordinator. A connection that has had none is {@linkplain #isCalm calm}.
 *   <li>A repeat can pass a newer commit only if the client does not wait for its answers. So a
 *       commit that the {@link Committer} has refused is held. If no higher one comes behind it,
 *       the client is waiting for it, and it is stored after all.
 * </ul>
 *
 * A repeat that nothing follows is therefore stored, as Kafka stores every one. It costs records
 * twice at worst, where a refused seek makes kafkajs skip records or stop.
 */
final class SeekCheck {
  /** From a refused commit's arrival. A client that commits more seldom rarely passes a retry. */
  static final long HOLD_MS = 1_000;

  /** librdkafka has sent all its repeats by then, as it backs off for a second at most. */
  static final long REPEATS_MS = 3_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** Its next commit counts as trouble, as those that awaited the coordinator come with it. */
  private boolean hasSearched = true;

  private long troubleAtMs = NEVER;
  private long repeatedAtMs = NEVER;

  /** The client has been sent away, or joins, and so looks its coordinator up. */
  void onSearch() {
    hasSearched = true;
  }

  /** Takes a commit's arrival. Returns whether the client can have none left to repeat. */
  boolean isCalm(long nowMs) {
    if (hasSearched) {
      hasSearched = false;
      troubleAtMs = nowMs;
    }
    return nowMs - troubleAtMs >= Committer.GUARD_MS;
  }

  void onAnswer(OffsetCommitResponseData response, long nowMs) {
    if (RefusedCommits.anyHas(response, SeekCheck::isFailure)) {
      troubleAtMs = nowMs;
    }
  }

  /** The refused part of a commit, if it may be a seek back. */
  @Nullable RefusedCommits toHold(ClientCall call, Asker asker, ApiMessage response) {
    boolean maySeek =
        call.request() instanceof OffsetCommitRequestData commit
            && commit.generationIdOrMemberEpoch() > 0
            && !call.origin().getKeepsOrder()
            && call.receivedAtMs() - repeatedAtMs >= Committer.GUARD_MS
            && (asker.seeksByCommit() || call.receivedAtMs() - troubleAtMs >= REPEATS_MS);
    return maySeek ? RefusedCommits.of(call.request(), response, OffsetWriter.REFUSED) : null;
  }

  /** A held commit has been passed. Returns the code to refuse it with. */
  Errors onRepeat(Asker asker, long nowMs) {
    repeatedAtMs = nowMs;
    // kafkajs stops for good if an automatic commit gets the usual code.
    return asker.seeksByCommit() ? Errors.REBALANCE_IN_PROGRESS : OffsetWriter.REFUSED;
  }

  /** Whether the later request commits a higher offset on any of the held commit's partitions. */
  static boolean passes(ApiMessage later, OffsetCommitRequestData held) {
    return later instanceof OffsetCommitRequestData commit
        && commit.groupId().equals(held.groupId())
        && new MergedCommits(held, _ -> {}).isPassedBy(commit);
  }

  private static boolean isFailure(int code) {
    return code != Errors.NONE.code() && code != OffsetWriter.REFUSED.code();
  }
}
