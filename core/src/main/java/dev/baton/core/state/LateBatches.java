package dev.baton.core.state;

import dev.baton.core.codec.RecordsView;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.core.proto.TransactionsState.OngoingOrBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps apart the batches of one epoch's transactions. Before KIP-890 a batch does not name its
 * transaction, and a producer that gives one up gives its sequence to the next:
 *
 * <ul>
 *   <li>If the first was stored, the next would pass for its retry, and be lost with the abort.
 *   <li>If the first is still on its way, it would be stored in the next transaction, and commit.
 * </ul>
 */
record LateBatches(DataContent data) {
  private static final Reply SEQUENCE_REUSED =
      Replies.of(Status.OUT_OF_SEQUENCE, "an earlier transaction has used this batch's sequence");

  private static final Reply OUTLIVED_ABORT =
      Replies.of(Status.NOT_IN_TRANSACTION, "the batch may have been sent before an abort");

  /** Overrules the verdict on a batch that is not stored, if only its sequence can be at fault. */
  Reply review(long producerId, int epoch, int sequence, Reply verdict) {
    return reusesSequence(producerId, epoch, sequence) ? SEQUENCE_REUSED : verdict;
  }

  /** Whether a transaction before the open one has used the sequence. */
  boolean reusesSequence(long producerId, int epoch, int sequence) {
    OngoingOrBuilder open = openOf(producerId, epoch);
    if (open == null || !isUsed(producerId, epoch, sequence)) {
      return false;
    }
    return open.hasFirstSequence()
        ? Sequences.precedes(sequence, open.getFirstSequence())
        : !open.hasFirstOffset() && open.getWithheldCount() == 0;
  }

  /**
   * The answer for a batch that may have been given up, or null. Its port sends it again once it
   * has seen that the producer still waits.
   */
  @Nullable Reply doubt(RecordsView sent, Records.Transactional transactional) {
    OngoingOrBuilder open = openOf(sent.producerId, sent.producerEpoch);
    if (open == null || !open.hasBeganMs()) {
      return null;
    }
    long serial = open.getTransaction().getSerial();
    long awaitedIn = transactional.getAwaitedInSerial();
    if (transactional.getMayOutliveAbort()
        && open.getAbortedSerial() > 0
        && !open.hasFirstSequence()) {
      noteIfLatest(sent);
      boolean hasServedSince = open.getAbortedSerial() < awaitedIn && awaitedIn < serial;
      if (!hasServedSince && isOvertaken(sent, open)) {
        return OUTLIVED_ABORT;
      }
    }
    boolean mayBeLate =
        data.producers().hasForgotten(sent.producerId, 0)
            // No sequence keeps out the copies of its earlier transactions' batches.
            ? awaitedIn < serial
            : open.getAbortedSerial() > 0 && awaitedIn <= open.getAbortedSerial();
    if (!mayBeLate || isUsed(sent.producerId, sent.producerEpoch, sent.firstSequence)) {
      return null;
    }
    return Replies.of(Status.NOT_YET, "the batch may belong to an earlier transaction").toBuilder()
        .setDoubtedInSerial(serial)
        .setOpenForMs(sent.appendTimeMs - open.getBeganMs())
        .build();
  }

  private void noteIfLatest(RecordsView sent) {
    var open = data.transactions().ongoing(sent.producerId);
    if (!open.hasLatestSequence()
        || Sequences.precedes(open.getLatestSequence(), sent.firstSequence)) {
      open.setLatestSequence(sent.firstSequence).setLatestReceivedBy(sent.receivedBy);
    }
  }

  /**
   * kafkajs still awaits a batch after its abort, so neither a probe nor a retry proves anything.
   * But it enrols a partition only when it has no request at that leader, and then sends at once.
   * So a late batch finds a transaction open only after a change of leader, behind a later batch.
   */
  private static boolean isOvertaken(RecordsView sent, OngoingOrBuilder open) {
    return sent.receivedBy != open.getLatestReceivedBy()
        && Sequences.precedes(sent.firstSequence, open.getLatestSequence());
  }

  private boolean isUsed(long producerId, int epoch, int sequence) {
    return data.producers().hasPassed(producerId, epoch, sequence);
  }

  /** Null too if the transaction has its epoch to itself. */
  private @Nullable OngoingOrBuilder openOf(long producerId, int epoch) {
    Transaction open = data.hasOpenTransactions() ? data.transactions().openOf(producerId) : null;
    return open == null || open.getSerial() == 0 || open.getProducerEpoch() != epoch
        ? null
        : data.transactions().ongoing(producerId);
  }
}
