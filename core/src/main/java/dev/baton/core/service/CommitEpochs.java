package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.EpochStart;
import dev.baton.core.proto.Topic;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** What the leader epoch of a group's commit shows of the log that its offset was read from. */
final class CommitEpochs {
  /** By then a consumer that has read lost records has validated its position, or has stopped. */
  private static final long SETTLED_MS = TimeUnit.DAYS.toMillis(1);

  private final Host host;
  private final Replica replica;
  private final MemberClocks clocks;

  /** The catalog knows of a deleted topic of this name only by its idempotent producers. */
  private boolean isKnownAsRecreated;

  private int firstEpoch;

  CommitEpochs(Host host, Replica replica, MemberClocks clocks) {
    this.host = host;
    this.replica = replica;
    this.clocks = clocks;
  }

  void configure(Topic topic) {
    isKnownAsRecreated = topic.getFormerProducersCount() > 0;
    firstEpoch = topic.getFirstEpoch();
  }

  /**
   * Whether a new commit's epoch is not of its offset, so that it would later pass for a position
   * that a restart has cut short. It is stored without its epoch, as after the next restart nothing
   * shows that.
   *
   * @param isUnread its sender is an admin client, or never commits the epoch of a record
   */
  boolean isCopied(Commit commit, boolean isUnread) {
    if (!commit.hasOffset() || commit.getLeaderEpoch() < 0) {
      return false;
    }
    return misleads(commit) || (isPastItsEpoch(commit) && (isUnread || isLateReset(commit)));
  }

  /** Given this stored commit's epoch, Java would drop all Metadata as out of date, or go back. */
  boolean misleads(Commit commit) {
    return hasFutureEpoch(commit) || hasPastEpoch(commit) || hasForeignEpoch(commit);
  }

  /**
   * A consumer that runs while its topic is created anew commits the old topic's position, with an
   * epoch that this partition has not reached. So does an admin who copies offsets from elsewhere,
   * but never as a member. Where the catalog knows the old topic's epochs, this one's start above.
   */
  boolean isOfDeletedTopic(Commit commit) {
    if (firstEpoch > 0) {
      return hasPastEpoch(commit) && commit.getOffset() > 0;
    }
    return hasFutureEpoch(commit)
        && (commit.getGeneration() > 0 || isKnownAsRecreated)
        && IntStream.range(PartitionId.FIRST_USER_TOPIC, replica.id().topic())
            .anyMatch(topic -> host.routes().isPurged(new PartitionId(topic, 0)));
  }

  private boolean isLateReset(Commit commit) {
    return commit.getGeneration() == 0
        && !commit.getDecided()
        && clocks.passedMs() > replica.route().getRestart().getAtMs() + SETTLED_MS;
  }

  private boolean hasPastEpoch(Commit commit) {
    return commit.getLeaderEpoch() >= 0 && commit.getLeaderEpoch() < firstEpoch;
  }

  private boolean hasFutureEpoch(Commit commit) {
    return commit.getLeaderEpoch() > replica.route().getLeaderEpoch();
  }

  /**
   * An offset that was copied from another cluster comes with that cluster's epoch. Only a restart
   * can have cut an epoch short, so otherwise a position past its epoch's end is such a copy.
   */
  private boolean hasForeignEpoch(Commit commit) {
    return isPastItsEpoch(commit)
        && commit.getLeaderEpoch() >= replica.route().getRestart().getLeaderEpoch();
  }

  private boolean isPastItsEpoch(Commit commit) {
    EpochStart next = replica.state().data().epochStarts().after(commit.getLeaderEpoch());
    return next != null && commit.getOffset() > next.getOffset();
  }
}
