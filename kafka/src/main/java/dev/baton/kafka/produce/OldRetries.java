package dev.baton.kafka.produce;

import static dev.baton.core.state.StampedAhead.SURELY_NEW_MS;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Status;

/** What may be said of a batch that is too old for the producer table, and was not found. */
final class OldRetries {
  /** Why the log's search gave no offset. */
  enum Miss {
    /** It would cost too much, or cannot find such a batch. */
    UNKNOWN,

    /** No retained batch is the first copy, if that has the same timestamps. */
    ABSENT,

    /** The same, and no batch has ever been removed. */
    NEVER_STORED,

    /** This node cannot read the log. Another try may find it. */
    NOT_SEARCHED,
    /** Too many other searches are under way. */
    BUSY
  }

  private OldRetries() {}

  /** Only the refusal of a forgotten producer's batch says from when on a batch is new. */
  static boolean needsSearch(Reply verdict) {
    return switch (verdict.getStatus()) {
      case OK -> verdict.getOffset() < 0;
      case PRODUCER_FORGOTTEN -> true;
      case REFUSED -> verdict.getNewAfterMs() > 0;
      default -> false;
    };
  }

  /**
   * The table knows only that something is stored under the batch's sequences. A library that never
   * gives a sequence to other records is told just that, and draws its own conclusion. In another
   * user's row the sequences prove nothing, so the verdict stands if the batch is absent.
   */
  static Reply ofPresumed(Reply verdict, Miss miss, boolean numbersRecordsOnce) {
    boolean isAbsent =
        miss == Miss.ABSENT
            || miss == Miss.NEVER_STORED
            || (miss == Miss.UNKNOWN && verdict.getSearchIsPrecaution());
    if (!verdict.getPresumedRetry() || (verdict.getHasOtherOwner() && isAbsent)) {
      return verdict;
    }
    if (numbersRecordsOnce && !verdict.getHasOtherOwner() && miss != Miss.BUSY) {
      return Replies.of(Status.SEQUENCE_TAKEN, "records are stored under this batch's sequences");
    }
    return miss == Miss.NOT_SEARCHED || miss == Miss.BUSY
        ? Replies.of(Status.OUTCOME_UNKNOWN, "this node cannot look for the batch's first copy now")
        : Replies.of(
            Status.MAY_BE_STORED,
            "records are stored under this batch's sequences, and they may be others");
  }

  /** For a batch whose records were not read, so that only its sequences could be compared. */
  static Reply ofUnread(Reply verdict, boolean numbersRecordsOnce) {
    Reply presumed = verdict.toBuilder().setPresumedRetry(Replies.isOk(verdict)).build();
    return ofPresumed(presumed, Miss.UNKNOWN, numbersRecordsOnce);
  }

  /**
   * A producer that is told that it was forgotten sends the same records again as new ones. So it
   * is told only if they were not stored. The search has covered all that could be their first
   * copy, or it has gone as far as it can and they are too young. Both rest on timestamps, so they
   * prove nothing for a library that may stamp a retry anew. Such a one passes only if it was
   * forgotten below feature level 11, when no producer's sequences were kept.
   */
  static Reply ofForgotten(
      Reply verdict, Miss miss, Records batch, boolean mayBeStampedAnew, long nowMs) {
    if (miss == Miss.NOT_SEARCHED || miss == Miss.BUSY) {
      return Replies.of(Status.NOT_YET, "this node cannot look for the batch's first copy now");
    }
    if (verdict.getSequencesDropped() && mayBeStampedAnew) {
      return Replies.of(
          Status.MAY_BE_STORED,
          "the partition has forgotten this idle producer, and cannot tell this batch from a"
              + " retry: go on with a new producer");
    }
    boolean wouldBeRetained =
        verdict.getRetainedSinceMs() > 0
            && verdict.getRetainedSinceMs() < batch.getMaxTimestamp() - SURELY_NEW_MS;
    return miss == Miss.NEVER_STORED
            || (miss == Miss.ABSENT && wouldBeRetained)
            || seemsNew(verdict, batch, nowMs)
        ? verdict
        : Replies.of(
            Status.MAY_BE_STORED,
            "the partition may have forgotten this idle producer, and by its timestamps this batch"
                + " may be stored already");
  }

  /** Whether its timestamps are later than any that its producer has stored. */
  static boolean seemsNew(Reply verdict, Records batch, long nowMs) {
    long latestMs =
        batch.getScheduledList().stream()
            .mapToLong(Scheduled::getTimestamp)
            .reduce(batch.getMaxTimestamp(), Math::max);
    return latestMs
        > (verdict.getNewAfterMs() > 0 ? verdict.getNewAfterMs() : nowMs - SURELY_NEW_MS);
  }
}
