package dev.baton.groups.offsets;

import com.dynatrace.hash4j.hashing.HashStream64;
import dev.baton.core.model.Adoptions;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Token;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.Moment;

/**
 * Who wrote a group's offset on one partition last. It starts as the stored commit says, and
 * follows the term's own writes from there.
 *
 * <p>It also guards against a client that puts its own commits out of order: librdkafka repeats one
 * after newer ones, and Java sends those that awaited a coordinator after newer ones. No fence can
 * tell that from a seek back, as the lower offset really is sent later. So lower offsets are
 * refused for a while after what causes it: a new connection, or a failed commit. A new term knows
 * of neither, and goes by what the client's node has seen. That node also sends the commit again if
 * it turns out to be a seek back.
 */
public final class Committer {
  public static final long GUARD_MS = 10_000;

  /** For how long librdkafka repeats a commit: three tries of a minute. */
  private static final long REPLAY_MS = 180_000;

  private static final int NOT_STORED = -1;

  /** Zero if nobody has written, or a coordinator of 0.1.0, which did not say. */
  long connection;

  /** Zero for one that is no member, but assigns its own partitions or is an admin. */
  int generation;

  /** Tells members and generations apart, and the others by client id and host. */
  long identity;

  int epoch;
  long counter;

  /** A client of this node that is not known to have been alive since then may have been left. */
  Moment since = Moment.EARLIEST;

  /** The partition's leader epoch as the last write was sent, once that has been acknowledged. */
  private int storedInEpoch = NOT_STORED;

  /** Of the last write, but for those that the guard is there to refuse. */
  private long offset;

  /** A position that was reached by reading has a leader epoch, and a reset has none. */
  boolean isPosition;

  /** See {@code Commit.rewound_from}. A write that was refused may have raised it. */
  private long highest;

  private long storedOffset;
  private int storedLeaderEpoch;

  private long guardedUntilMs = Long.MIN_VALUE;

  /** The same, for the last committer's connection alone. */
  private long connectionGuardedUntilMs = Long.MIN_VALUE;

  private boolean hasFailed;
  private boolean forwarded;
  private boolean mayReplay;

  Committer(Commit stored) {
    connection = stored.getConnection();
    generation = stored.getGeneration();
    identity = stored.getCommitter();
    offset = stored.getOffset();
    highest = Math.max(offset, stored.getRewoundFrom());
    isPosition = stored.hasOffset() && stored.getLeaderEpoch() >= 0;
    epoch = stored.getToken().getShardEpoch();
    counter = stored.getToken().getCounter();
  }

  /** When a connection opened, at the latest, by this node's clock. */
  static Moment openingOf(Origin origin, boolean local, long nowMs) {
    return local ? new Moment(origin.getOpenedAtMs(), origin.getNumber()) : Moment.endOf(nowMs);
  }

  static long identity(HashStream64 stream, int generation, String member, Origin origin) {
    var hash = stream.reset().putInt(generation);
    // Without an epoch, Java names a member only if it has been one.
    if (generation >= 0 || (origin.getJava() && !member.isEmpty())) {
      hash.putString(member);
    } else {
      hash.putString(origin.getClientId()).putString(origin.getClientHost());
    }
    return hash.getAsLong() | 1;
  }

  /**
   * Notes a write that is on its way, and has it refused if it must not lower the offset.
   *
   * @param sameSender whether the last write was its sender's too, perhaps in another epoch
   */
  void note(
      Commit.Builder commit,
      boolean sameSender,
      Origin origin,
      boolean local,
      long nowMs,
      long termSinceMs) {
    boolean member = commit.getGeneration() > 0;
    boolean moved = connection != origin.getConnection();
    boolean newTerm = epoch != commit.getToken().getShardEpoch();
    isPosition = commit.hasOffset() && commit.getLeaderEpoch() >= 0;
    mayReplay = member || (!origin.getJava() && isPosition);
    boolean failedOver = moved && sameSender && newTerm && nowMs - termSinceMs < REPLAY_MS;
    if (!sameSender || newTerm) {
      guardedUntilMs = Long.MIN_VALUE;
    }
    if (member && !origin.getCalm()) {
      guardedUntilMs = Math.max(guardedUntilMs, termSinceMs + GUARD_MS);
    }
    // An admin's resets must apply, so a non-member is suspected only when it has changed nodes.
    // Java's never is: without a heartbeat thread, its commits cannot pass each other.
    if (moved
        && sameSender
        && (member || (mayReplay && failedOver) || (forwarded && !origin.getJava()))) {
      guardedUntilMs = nowMs + GUARD_MS;
    }
    if (moved) {
      since = since.orLater(openingOf(origin, local, nowMs));
      connectionGuardedUntilMs =
          failedOver && origin.getResumes() ? nowMs + GUARD_MS : Long.MIN_VALUE;
    }
    commit.setForbidRewind(
        nowMs < Math.max(guardedUntilMs, connectionGuardedUntilMs) && !origin.getKeepsOrder());
    if (commit.getForbidRewind() && sameSender && commit.getOffset() < offset) {
      // A partition compares only the commits of one epoch.
      commit.setCommitter(identity).setGeneration(generation);
    } else {
      offset = commit.getOffset();
    }
    // Without a leader epoch, the first commit after a failure may be a reset, which must apply. A
    // lower one that follows it at once is more likely a repeat, and a refusal is the lesser harm.
    if ((failedOver || (hasFailed && !moved)) && commit.hasOffset() && !origin.getJava()) {
      connectionGuardedUntilMs = nowMs + GUARD_MS;
    }
    hasFailed = false;
    connection = origin.getConnection();
    generation = commit.getGeneration();
    identity = commit.getCommitter();
    epoch = commit.getToken().getShardEpoch();
    counter = commit.getToken().getCounter();
    forwarded = !local;
    storedInEpoch = NOT_STORED;
  }

  /** So that the way back to Kafka can tell a rewind from a group that is behind. */
  void markRewind(Commit.Builder commit) {
    highest = Math.max(highest, commit.getOffset());
    if (commit.getOffset() < highest) {
      commit.setRewoundFrom(highest);
    }
  }

  /**
   * Notes that a partition has acknowledged the write. Only a member's is remembered, which uses
   * one connection for as long as its coordinator stays. Any other client's repeat must get a
   * token, as it may be meant to undo a commit that is still on its way.
   */
  void stored(Commit.Builder commit, int partitionEpoch) {
    if (commit.getToken().getCounter() == counter
        && generation > 0
        && !forwarded
        && commit.getMetadata().isEmpty()) {
      storedInEpoch = partitionEpoch;
      storedOffset = commit.getOffset();
      storedLeaderEpoch = commit.getLeaderEpoch();
    }
  }

  /** Whether the partition holds just this. A new leader may have lost it, after a recovery. */
  boolean holds(Commit.Builder commit, long identity, int partitionEpoch) {
    return storedInEpoch == partitionEpoch
        && identity == this.identity
        && commit.getOffset() == storedOffset
        && commit.getLeaderEpoch() == storedLeaderEpoch
        && commit.getMetadata().isEmpty();
  }

  /** A transaction's offset may replace the last write. That write's connection can carry on. */
  void onTransactionalCommit(Token token) {
    if (token.getShardEpoch() == epoch
        ? token.getCounter() > counter
        : token.getShardEpoch() > epoch) {
      epoch = token.getShardEpoch();
      counter = token.getCounter();
      storedInEpoch = NOT_STORED;
    }
  }

  /**
   * Clients connect while their group is being imported, so their first commits cannot be shown to
   * be newer than that. One that lowers nothing need not be.
   */
  boolean isImportedAndNotLoweredBy(Commit.Builder commit) {
    return generation == Adoptions.IMPORTED_GENERATION
        && commit.hasOffset()
        && !isAbove(commit.getOffset());
  }

  boolean isAbove(long other) {
    return offset > other;
  }

  /** The client was told to try again, and may do so out of order. */
  void failed(long nowMs) {
    hasFailed = true;
    if (mayReplay) {
      guardedUntilMs = nowMs + GUARD_MS;
    }
  }
}
