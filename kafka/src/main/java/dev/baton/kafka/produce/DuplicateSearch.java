package dev.baton.kafka.produce;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.produce.OldRetries.Miss;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.OutgoingRecords;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Looks in the log for the first copy of a batch that is too old for the producer table.
 *
 * <p>The table remembers five batches for each node, as many as a connection has in flight. But a
 * client goes on sending while it retries, so a batch that fails alone can fall further behind. A
 * true retry mostly has its first copy's timestamps, so the search begins at that time. Failing
 * that it goes back from the producer's later batches, to see what is stored under those sequences.
 */
final class DuplicateSearch {
  private static final long NO_MATCH = -1;

  /** Other records are stored under the batch's sequences. */
  private static final long TAKEN = -2;

  /**
   * For a batch that passes for new if it is not found. Mostly the log has little that is newer.
   */
  private static final int MAX_SEARCHED_BYTES_IF_NEW = 256 << 20;

  private static final int MAX_SEARCHED_BYTES = 16 << 20;
  private static final int READ_BYTES = 256 << 10;
  private static final int FIRST_STEP_BACK = 64;

  /** So that a storm of retries cannot become one of reads. */
  private static final int MAX_RUNNING = 4;

  private static final int MAX_QUEUED = 1_000;

  /** All later answers on the client's connection wait for this one. */
  private static final long MAX_WAIT_MS = 250;

  /** Where a Kafka batch's header has the producer's id. */
  private static final int PRODUCER_ID_AT = 43;

  private final Mirror mirror;
  private final Queue<Search> queued = new ArrayDeque<>();
  private int running;

  DuplicateSearch(Mirror mirror) {
    this.mirror = mirror;
  }

  /** Gives what the log shows, or else what may be said without it. */
  void find(
      Client client, PartitionId partition, Records retry, Reply verdict, Consumer<Reply> done) {
    if (retry.getScheduledCount() > 0 || queued.size() == MAX_QUEUED) {
      done.accept(
          unfound(
              client, retry, verdict, retry.getScheduledCount() > 0 ? Miss.UNKNOWN : Miss.BUSY));
      return;
    }
    var search = new Search(client, partition, retry, verdict, done);
    queued.add(search);
    startNext();
    if (!search.started) {
      long waitMs = client.profile().isHarmedByRetry() ? NodeDirectory.STALL_MS : MAX_WAIT_MS;
      mirror.scheduler().after(waitMs, search::giveUpIfQueued);
    }
  }

  private Reply unfound(Client client, Records retry, Reply verdict, Miss miss) {
    return Replies.isOk(verdict)
        ? OldRetries.ofPresumed(verdict, miss, client.profile().has(Trait.NUMBERS_RECORDS_ONCE))
        : OldRetries.ofForgotten(
            verdict, miss, retry, mayStampAnew(client), mirror.scheduler().wallClockMs());
  }

  /** The libraries that number their records once also stamp them once. */
  private static boolean mayStampAnew(Client client) {
    return !client.profile().has(Trait.NUMBERS_RECORDS_ONCE);
  }

  private void startNext() {
    if (running < MAX_RUNNING && !queued.isEmpty()) {
      running++;
      queued.remove().start();
    }
  }

  private final class Search {
    final Client client;
    final PartitionId partition;
    final Records retry;
    final Reply verdict;
    final Consumer<Reply> done;
    boolean started;

    /** The first copy lies before this offset, unless it is zero. */
    long before;

    /** The first look is by time, and finds nothing only if there is nothing. */
    long readFrom = Long.MAX_VALUE;

    long startOffset;
    boolean searchedByTime;
    boolean reachedEnd;
    boolean wasTrimmed;

    /** Compaction may have removed the first copy, even after the leader gave its verdict. */
    boolean wasCompacted;

    long stepBack = FIRST_STEP_BACK;
    long bytesLeft = MAX_SEARCHED_BYTES;

    Search(
        Client client, PartitionId partition, Records retry, Reply verdict, Consumer<Reply> done) {
      this.client = client;
      this.partition = partition;
      this.retry = retry;
      this.done = done;
      this.verdict = verdict;
      before = verdict.getStoredBefore();
      startOffset = verdict.getStartOffset();
      if (!Replies.isOk(verdict)
          && OldRetries.seemsNew(verdict, retry, mirror.scheduler().wallClockMs())) {
        bytesLeft = MAX_SEARCHED_BYTES_IF_NEW;
      }
    }

    void giveUpIfQueued() {
      if (!started) {
        queued.remove(this);
        done.accept(unfound(client, retry, verdict, Miss.BUSY));
      }
    }

    /** Most old retries are strays from a connection that their producer has long since left. */
    void start() {
      started = true;
      if (client.isClosed()) {
        miss(Miss.NOT_SEARCHED);
        return;
      }
      long until = before == 0 ? Long.MAX_VALUE : before;
      Runnable otherwise =
          () -> {
            bytesLeft = MAX_SEARCHED_BYTES;
            goBack();
          };
      mirror.readByTime(
          partition,
          0,
          firstTimeMs(),
          first -> {
            if (first.status() != Status.OK && verdict.getPresumedRetry() && before > 0) {
              // This node has no replica to search by time, but the leader can be read.
              goBack();
              return;
            }
            searchedByTime = true;
            startOffset = Math.max(startOffset, first.startOffset());
            if (!Replies.isOk(verdict) && mayStampAnew(client)) {
              before =
                  first.batches().isEmpty()
                      ? first.endOffset()
                      : first.batches().getFirst().getBaseOffset();
            }
            scan(first, until, otherwise);
          });
    }

    /**
     * With LogAppendTime the first copy has its leader's time, which may be any. So a search whose
     * miss would be taken as proof must begin at the log's start.
     */
    long firstTimeMs() {
      boolean missProves =
          !Replies.isOk(verdict)
              && !OldRetries.seemsNew(verdict, retry, mirror.scheduler().wallClockMs());
      boolean mayBeStamped =
          retry.hasSentTimestamp() || verdict.getAppendTimesTo() > verdict.getStartOffset();
      return mayBeStamped && missProves ? -1 : retry.getMaxTimestamp();
    }

    void goBack() {
      if (before <= startOffset || bytesLeft < 0) {
        miss(whatTheMissShows());
        return;
      }
      long until = before;
      before = Math.max(before - stepBack, startOffset);
      stepBack *= 2;
      read(before, until, this::goBack);
    }

    Miss whatTheMissShows() {
      if (!searchedByTime) {
        return Miss.NOT_SEARCHED;
      } else if (!reachedEnd || wasCompacted) {
        return Miss.UNKNOWN;
      }
      return wasTrimmed ? Miss.ABSENT : Miss.NEVER_STORED;
    }

    void read(long offset, long until, Runnable otherwise) {
      readFrom = offset;
      mirror.scheduler().soon(() -> fetch(offset, it -> scan(it, until, otherwise)));
    }

    /**
     * A forgotten producer tries again at the leader if this node cannot search. Java takes the
     * answer to a presumed retry as final, and would be left with no offset.
     */
    void fetch(long offset, Consumer<Broker.Reading> then) {
      if (verdict.getPresumedRetry()) {
        mirror.readHereOrAtLeader(partition, offset, READ_BYTES, then);
      } else {
        mirror.read(partition, offset, READ_BYTES, then);
      }
    }

    void scan(Broker.Reading reading, long until, Runnable otherwise) {
      if (reading.status() != Status.OK) {
        miss(Miss.NOT_SEARCHED);
        return;
      }
      wasTrimmed |= reading.startOffset() > 0;
      wasCompacted |= reading.cleanedTo() > reading.startOffset();
      reachedEnd |= reading.batches().isEmpty() && readFrom >= reading.endOffset();
      long next = until;
      for (Batch batch : reading.batches()) {
        long found = compare(batch, reading.cleanedTo());
        if (found != NO_MATCH) {
          end(
              found == TAKEN
                  ? Replies.of(
                      Status.OUT_OF_SEQUENCE,
                      "other records are stored under sequence " + retry.getFirstSequence())
                  : verdict.toBuilder().clearStatus().setOffset(found).build());
          return;
        }
        bytesLeft -= batch.getPayload().size();
        next = batch.getBaseOffset() + batch.getCount();
      }
      if (next >= until || bytesLeft < 0) {
        otherwise.run();
      } else {
        read(next, until, otherwise);
      }
    }

    long compare(Batch batch, long cleanedTo) {
      if (batch.getPayload().asReadOnlyByteBuffer().slice().getLong(PRODUCER_ID_AT)
          != retry.getProducerId()) {
        return NO_MATCH;
      }
      RecordBatch stored = OutgoingRecords.copyOf(batch).firstBatch();
      // A compacted batch spans other offsets than it did, and may have lost records.
      long sequences = stored.nextOffset() - stored.baseOffset();
      // Sequences wrap.
      int ahead = (retry.getFirstSequence() - stored.baseSequence()) & Integer.MAX_VALUE;
      int behind = -ahead & Integer.MAX_VALUE;
      if (stored.producerEpoch() != retry.getProducerEpoch()
          || (ahead >= sequences && behind >= retry.getCount())) {
        return NO_MATCH;
      }
      // One that was not read can be compared only by its sequences: see OldRetries.ofUnread.
      boolean same =
          ahead == 0
              && stored.countOrNull() == retry.getCount()
              && (retry.getPayload().isEmpty()
                  || batch.getPayload().equals(retry.getPayload())
                  || Fingerprint.of(stored) == retry.getFingerprint());
      return same ? stored.baseOffset() : batch.getBaseOffset() < cleanedTo ? NO_MATCH : TAKEN;
    }

    void miss(Miss miss) {
      end(unfound(client, retry, verdict, miss));
    }

    void end(Reply answer) {
      running--;
      mirror.scheduler().soon(DuplicateSearch.this::startNext);
      done.accept(answer);
    }
  }
}
