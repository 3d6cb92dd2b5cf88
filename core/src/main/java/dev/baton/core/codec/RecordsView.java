package dev.baton.core.codec;

import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Scheduled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Records} in an {@link EncodedEntry}, whose schema explains the fields. */
public final class RecordsView {
  public boolean hasProducerId;
  public long producerId;
  public int producerEpoch;
  public int firstSequence;
  public int count;
  public long maxTimestamp;
  public int payloadOffset;
  public int payloadLength;
  public int checksum;
  public long appendTimeMs;
  public long closesChunk;
  public List<Scheduled> scheduled = List.of();
  public int receivedBy;
  public long elapsedMs;
  public int fingerprint;
  public int owner;
  public boolean hasStandsFor;
  public long standsFor;
  public int predecessor;
  public boolean anyQuorum;
  public long sentAfterIndex;
  public boolean hasSentTimestamp;
  public long sentTimestamp;
  public Records.@Nullable Transactional transactional;

  final ProtoReader in = new ProtoReader();

  /** For the entries of commits that share this view. */
  final CommitView commit = new CommitView();

  private final Reply.Builder reply = Reply.newBuilder();

  RecordsView() {}

  /** An empty one for the batch's outcome. A new one for each would be 200 bytes of garbage. */
  public Reply.Builder newReply() {
    return reply.clear();
  }

  /** Holds the payload. */
  public byte[] bytes() {
    return in.array();
  }

  RecordsView read(byte[] bytes, int offset, int length) {
    clear();
    for (in.open(bytes, offset, length); in.next(); ) {
      switch (in.field()) {
        case Records.PRODUCER_ID_FIELD_NUMBER -> {
          hasProducerId = true;
          producerId = in.number();
        }
        case Records.PRODUCER_EPOCH_FIELD_NUMBER -> producerEpoch = (int) in.number();
        case Records.FIRST_SEQUENCE_FIELD_NUMBER -> firstSequence = (int) in.number();
        case Records.COUNT_FIELD_NUMBER -> count = (int) in.number();
        case Records.MAX_TIMESTAMP_FIELD_NUMBER -> maxTimestamp = in.number();
        case Records.PAYLOAD_FIELD_NUMBER -> {
          payloadOffset = in.offset();
          payloadLength = in.length();
        }
        case Records.CHECKSUM_FIELD_NUMBER -> checksum = (int) in.number();
        case Records.APPEND_TIME_MS_FIELD_NUMBER -> appendTimeMs = in.number();
        case Records.CLOSES_CHUNK_FIELD_NUMBER -> closesChunk = in.number();
        case Records.SCHEDULED_FIELD_NUMBER -> {
          scheduled = scheduled.isEmpty() ? new ArrayList<>() : scheduled;
          scheduled.add(in.message(Scheduled.parser()));
        }
        case Records.RECEIVED_BY_FIELD_NUMBER -> receivedBy = (int) in.number();
        case Records.ELAPSED_MS_FIELD_NUMBER -> elapsedMs = in.number();
        case Records.FINGERPRINT_FIELD_NUMBER -> fingerprint = (int) in.number();
        case Records.OWNER_FIELD_NUMBER -> owner = (int) in.number();
        case Records.STANDS_FOR_FIELD_NUMBER -> {
          hasStandsFor = true;
          standsFor = in.number();
        }
        case Records.PREDECESSOR_FIELD_NUMBER -> predecessor = (int) in.number();
        case Records.ANY_QUORUM_FIELD_NUMBER -> anyQuorum = in.flag();
        case Records.SENT_AFTER_INDEX_FIELD_NUMBER -> sentAfterIndex = in.number();
        case Records.SENT_TIMESTAMP_FIELD_NUMBER -> {
          hasSentTimestamp = true;
          sentTimestamp = in.number();
        }
        case Records.TRANSACTIONAL_FIELD_NUMBER ->
            transactional = in.message(Records.Transactional.parser());
        default -> {}
      }
    }
    return this;
  }

  private void clear() {
    hasProducerId = false;
    producerId = 0;
    producerEpoch = 0;
    firstSequence = 0;
    count = 0;
    maxTimestamp = 0;
    payloadOffset = 0;
    payloadLength = 0;
    checksum = 0;
    appendTimeMs = 0;
    closesChunk = Stamp.ABSENT;
    scheduled = List.of();
    receivedBy = 0;
    elapsedMs = Stamp.ABSENT;
    fingerprint = 0;
    owner = 0;
    hasStandsFor = false;
    standsFor = 0;
    predecessor = 0;
    anyQuorum = false;
    sentAfterIndex = 0;
    hasSentTimestamp = false;
    sentTimestamp = 0;
    transactional = null;
  }
}
