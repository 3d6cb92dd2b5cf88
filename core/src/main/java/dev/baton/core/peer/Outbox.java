package dev.baton.core.peer;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Piece;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * What waits to be sent on one link, and how much of it may be on its way at once.
 *
 * <p>Snapshots and history are <em>bulk</em>. They go in small pieces through a narrow window, so
 * however large they are and however slow the link is, live messages and heartbeats pass them.
 */
final class Outbox {
  static final int MAX_ENVELOPE_BYTES = 256 << 10;

  private static final int LIVE_WINDOW_BYTES = 16 << 20;
  private static final int BULK_WINDOW_BYTES = 2 << 20;

  private record Sent(long sequence, int liveBytes, int bulkBytes) {}

  private final Queue<PeerMessage> live = new ArrayDeque<>();
  private final Queue<PeerMessage> bulk = new ArrayDeque<>();
  private final Queue<Sent> unconfirmed = new ArrayDeque<>();
  private ByteString sending = ByteString.EMPTY;
  private int sendingOffset;
  private long liveInFlight;
  private long bulkInFlight;

  void add(PeerMessage message) {
    (message.hasHistoryReply() || message.getAppend().hasSnapshot() ? bulk : live).add(message);
  }

  /** Whether something waits, and there is room for it. */
  boolean isReady() {
    return isLiveReady() || isBulkReady();
  }

  void fill(Envelope.Builder envelope) {
    int liveBytes = 0;
    while (isLiveReady() && liveBytes < MAX_ENVELOPE_BYTES) {
      PeerMessage message = live.remove();
      envelope.addMessages(message);
      liveBytes += message.getSerializedSize();
    }
    int bulkBytes = 0;
    while (isBulkReady() && liveBytes + bulkBytes < MAX_ENVELOPE_BYTES) {
      Piece piece = nextPiece(MAX_ENVELOPE_BYTES - liveBytes - bulkBytes);
      envelope.addPieces(piece);
      bulkBytes += piece.getBytes().size();
    }
    if (liveBytes + bulkBytes > 0) {
      unconfirmed.add(new Sent(envelope.getSequence(), liveBytes, bulkBytes));
      liveInFlight += liveBytes;
      bulkInFlight += bulkBytes;
    }
  }

  /** The envelopes up to this one have arrived, or never will. */
  void confirm(long sequence) {
    while (!unconfirmed.isEmpty() && unconfirmed.element().sequence() <= sequence) {
      Sent sent = unconfirmed.remove();
      liveInFlight -= sent.liveBytes();
      bulkInFlight -= sent.bulkBytes();
    }
  }

  /** After a reset, whoever wanted it will ask again. */
  void dropBulk() {
    bulk.clear();
    sending = ByteString.EMPTY;
    sendingOffset = 0;
  }

  void clear() {
    live.clear();
    dropBulk();
    confirm(Long.MAX_VALUE);
  }

  private boolean isLiveReady() {
    return !live.isEmpty() && liveInFlight < LIVE_WINDOW_BYTES;
  }

  private boolean isBulkReady() {
    return (!sending.isEmpty() || !bulk.isEmpty()) && bulkInFlight < BULK_WINDOW_BYTES;
  }

  private Piece nextPiece(int maxBytes) {
    if (sending.isEmpty()) {
      sending = bulk.remove().toByteString();
    }
    int end = Math.min(sendingOffset + maxBytes, sending.size());
    Piece piece =
        Piece.newBuilder()
            .setOffset(sendingOffset)
            .setLast(end == sending.size())
            .setBytes(sending.substring(sendingOffset, end))
            .build();
    sendingOffset = piece.getLast() ? 0 : end;
    sending = piece.getLast() ? ByteString.EMPTY : sending;
    return piece;
  }
}
