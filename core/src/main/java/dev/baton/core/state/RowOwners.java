package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.RecordsView;
import dev.baton.core.model.ProducerOwners;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which user may write to which row of a {@link ProducerTable}: see {@link ProducerOwners}.
 *
 * <p>A running producer can change its user, and nothing tells its next batch from an impostor's.
 * So both go on. The row passes to a user whose batch continues it, and its former owner's stand-in
 * gets a copy, in which that batch is barred.
 */
record RowOwners(
    ProducerTable table,
    Long2ObjectHashMap<byte[]> rows,
    Refusals refusals,
    Set<Long> transactional) {
  static final Reply OTHER_OWNER =
      Replies.of(Status.NOT_YET, "another user has written here with this producer id").toBuilder()
          .setHasOtherOwner(true)
          .build();

  /** A row from before logins has none, unless it is transactional. */
  boolean hasOtherOwner(long id, int sender) {
    if (sender == ProducerOwners.NONE) {
      return false;
    }
    int owner = ownerOf(id);
    return owner == ProducerOwners.NONE
        ? sender != ProducerOwners.COORDINATOR && transactional.contains(id)
        : sender != owner;
  }

  /**
   * Comes before {@link #rowFor}. A transaction that its coordinator has enrolled takes the id from
   * any user, whose row and refusals then mean nothing.
   *
   * @param index of the batch's entry
   * @return the answer for a batch that may not use its id, or null
   */
  @Nullable Reply keepForOwner(RecordsView sent, long index) {
    long id = sent.producerId;
    if (sent.hasStandsFor) {
      return passOnIfContinued(sent, index);
    } else if (!hasOtherOwner(id, sent.owner)) {
      return null;
    } else if (sent.owner == ProducerOwners.COORDINATOR) {
      rows.remove(id);
      refusals.remove(id);
      return null;
    }
    Reply stored = acknowledgement(id, sent);
    if (stored != null && !stored.getPresumedRetry()) {
      return stored;
    } else if (hasOwnBatches(ProducerOwners.standIn(id, sent.owner), sent.producerEpoch)) {
      return OTHER_OWNER;
    }
    // The stand-in may store the batch, and only the log can tell whether it is a late copy.
    Reply.Builder search = OTHER_OWNER.toBuilder().setPresumedRetry(true);
    if (stored != null) {
      return search.setStoredBefore(stored.getStoredBefore()).build();
    }
    return sent.firstSequence == 0 && !continuesAnothers(id, sent)
        ? search.setSearchIsPrecaution(true).build()
        : OTHER_OWNER;
  }

  /**
   * Whether a batch may skip the sequences that a deleted topic or a recovery has taken. A stand-in
   * may only once it has stored batches of its own. Until then it may be the producer of the row
   * that it stands for, which has those sequences or waits for them.
   *
   * @param id from {@link #rowFor}
   */
  boolean mayResume(long id, RecordsView sent) {
    return !sent.hasStandsFor || id == sent.standsFor || hasOwnBatches(id, sent.producerEpoch);
  }

  /** A batch needs no stand-in once the row is its user's. */
  long rowFor(RecordsView sent) {
    return sent.hasStandsFor && ownerOf(sent.standsFor) == sent.owner
        ? sent.standsFor
        : sent.producerId;
  }

  /** For a batch that has just been stored. */
  void claim(long id, int sender) {
    if (sender != ProducerOwners.NONE && ownerOf(id) != sender) {
      rows.put(id, Sequences.of(row(id)).pack(row(id), sender));
    }
  }

  private @Nullable Reply passOnIfContinued(RecordsView sent, long index) {
    long id = sent.standsFor;
    table.recall(id);
    Reply stored = hasOtherOwner(id, sent.owner) ? acknowledgement(id, sent) : null;
    if (stored != null && !stored.getPresumedRetry()) {
      // A copy under another name was stored after this one had been turned away.
      return stored;
    } else if (!continuesAnothers(id, sent) || writesApart(sent)) {
      return null;
    }
    Reply barred = bar(id, sent);
    barred = barred == null ? bar(sent.producerId, sent) : barred;
    if (barred == null) {
      long formerOwners = ProducerOwners.standIn(id, ownerOf(id));
      table.recall(formerOwners);
      rows.put(formerOwners, row(id).clone());
      refusals.fork(id, formerOwners, sent, index, Sequences.of(row(id)).lastActive());
      rows.remove(sent.producerId);
      refusals.remove(sent.producerId);
      claim(id, sent.owner);
    }
    return barred;
  }

  private @Nullable Reply acknowledgement(long id, RecordsView sent) {
    return table.acknowledgement(
        id,
        ProducerOwners.NONE,
        sent.producerEpoch,
        sent.firstSequence,
        sent.count,
        sent.fingerprint);
  }

  private @Nullable Reply bar(long id, RecordsView sent) {
    return refusals.bar(
        id, sent.producerEpoch, sent.firstSequence, sent.fingerprint, sent.sentAfterIndex);
  }

  /** With the row's next sequence, or with the first of a later epoch. */
  private boolean continuesAnothers(long id, RecordsView sent) {
    if (!hasOtherOwner(id, sent.owner) || transactional.contains(id)) {
      return false;
    }
    return sent.firstSequence == 0
        ? sent.producerEpoch > Sequences.of(row(id)).epoch()
        : sent.firstSequence == table.nextSequence(id, sent.producerEpoch);
  }

  /** The row's sequences are then another producer's, even where they fit. */
  private boolean writesApart(RecordsView sent) {
    return hasOwnBatches(sent.producerId, sent.producerEpoch)
        || (hasReached(sent.producerId, sent.producerEpoch)
            && sent.firstSequence == Sequences.of(row(sent.producerId)).next());
  }

  /** A mere copy of the row still has its bar. */
  private boolean hasOwnBatches(long standIn, int epoch) {
    return hasReached(standIn, epoch) && refusals.of(standIn) == null;
  }

  private boolean hasReached(long id, int epoch) {
    return rows.containsKey(id) && Sequences.of(row(id)).epoch() >= epoch;
  }

  private int ownerOf(long id) {
    return Sequences.ownerOf(rows.getOrDefault(id, Sequences.NO_ROW));
  }

  private byte[] row(long id) {
    return requireNonNull(rows.get(id));
  }
}
