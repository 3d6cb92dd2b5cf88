package dev.baton.core.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.codec.ReplicaMessage;
import dev.baton.core.codec.WriterPool;
import dev.baton.core.port.Network;
import dev.baton.core.port.Scale;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Piece;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * What waits to be sent on one link, and how much of it may be on its way at once.
 *
 * <p>Snapshots and history are <em>bulk</em>. They go in small pieces through a narrow window, so
 * however large they are and however slow the link is, live messages and heartbeats pass them.
 */
final class Outbox {
  static final int MAX_ENVELOPE_BYTES = 256 << 10;

  private static final int LIVE_WINDOW_BYTES = 16 << 20;
  private static final int PACKET_FILLING_BYTES = 48 << 10;
  private static final int BULK_WINDOW_BYTES = 2 << 20;
  private static final int MAX_FIRST_BUFFER_BYTES = 3 << 19;

  private record Sent(long sequence, int liveBytes, int bulkBytes) {}

  /** Waits until so many bulk messages have left, counted from the first ever. */
  private record Watch(long messages, Runnable action) {}

  private final WriterPool buffers;
  private final int liveWindowBytes;
  private final int envelopeBytes;

  /** Each holds the encoded messages of one envelope. Only the last takes more. */
  private final Deque<ProtoWriter> live = new ArrayDeque<>(2);

  private final Queue<ByteString> bulk = new ArrayDeque<>();
  private final Queue<Watch> bulkWatches = new ArrayDeque<>(0);
  private final Queue<Sent> unconfirmed = new ArrayDeque<>();
  private ByteString sending = ByteString.EMPTY;
  private int sendingOffset;
  private long bulkMessagesGone;

  /** The recent peak, so that a buffer seldom has to grow. */
  private int usualLiveBytes = 1;

  /** In all buffers but the last. */
  private long closedLiveBytes;

  private int newMessages;
  private long liveInFlight;
  private long bulkInFlight;

  Outbox(WriterPool buffers, Scale scale) {
    liveWindowBytes = scale.ofTraffic(LIVE_WINDOW_BYTES);
    envelopeBytes = scale.ofTraffic(MAX_ENVELOPE_BYTES);
    this.buffers = buffers;
  }

  void add(PeerMessage message) {
    if (message.hasHistoryReply()) {
      bulk.add(message.toByteString());
    } else {
      openBuffer().message(Envelope.MESSAGES_FIELD_NUMBER, message);
    }
  }

  void add(ReplicaMessage message) {
    if (message instanceof AppendMessage append && append.snapshot != null) {
      var out = new ProtoWriter(0);
      message.writeTo(out);
      bulk.add(UnsafeByteOperations.unsafeWrap(out.array(), 0, out.size()));
    } else {
      ProtoWriter out = openBuffer();
      int field = out.begin(Envelope.MESSAGES_FIELD_NUMBER);
      message.writeTo(out);
      out.end(field);
    }
  }

  /** Adds a live message, whose fields the action writes. */
  void add(Consumer<ProtoWriter> message) {
    ProtoWriter out = openBuffer();
    int field = out.begin(Envelope.MESSAGES_FIELD_NUMBER);
    message.accept(out);
    out.end(field);
  }

  /** Runs the action once the bulk that waits now has been sent or dropped. */
  void whenBulkSent(Runnable action) {
    bulkWatches.add(new Watch(bulkMessagesGone + waitingBulkMessages(), action));
    onBulkGone(0);
  }

  /** Whether live messages fill the window, or will once they are sent. */
  boolean isBackedUp(long comingBytes) {
    return liveInFlight + waitingLiveBytes() + comingBytes >= liveWindowBytes;
  }

  /** Whether so much waits that gathering more would save hardly a packet. */
  boolean fillsPackets() {
    return waitingLiveBytes() >= PACKET_FILLING_BYTES || isBulkReady();
  }

  /** Whether the next envelope leaves no live message behind. */
  boolean fitsInNextEnvelope() {
    return live.isEmpty() || (live.size() == 1 && isLiveReady());
  }

  /** Whether something waits, and there is room for it. */
  boolean isReady() {
    return isLiveReady() || isBulkReady();
  }

  /** The live messages that have been added since the last envelope. */
  int newMessages() {
    return newMessages;
  }

  /** Fills an envelope with what there is room for, and sends it. */
  void send(Envelope.Builder header, Network network, String address) {
    ProtoWriter messages = isLiveReady() ? live.removeFirst() : null;
    int liveBytes = messages == null ? 0 : messages.size();
    closedLiveBytes -= live.isEmpty() ? 0 : liveBytes;
    newMessages = 0;
    int bulkBytes = 0;
    while (isBulkReady() && liveBytes + bulkBytes < MAX_ENVELOPE_BYTES) {
      Piece piece = nextPiece(MAX_ENVELOPE_BYTES - liveBytes - bulkBytes);
      header.addPieces(piece);
      bulkBytes += piece.getBytes().size();
    }
    if (liveBytes + bulkBytes > 0) {
      unconfirmed.add(new Sent(header.getSequence(), liveBytes, bulkBytes));
      liveInFlight += liveBytes;
      bulkInFlight += bulkBytes;
    }
    if (messages == null) {
      network.send(address, EncodedEnvelope.empty(header.build()));
    } else {
      network.send(address, new EncodedEnvelope(header.build(), messages.array(), 0, liveBytes));
      usualLiveBytes = Math.max(liveBytes, usualLiveBytes - usualLiveBytes / 64);
      buffers.giveBack(messages);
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
    onBulkGone(waitingBulkMessages());
    bulk.clear();
    sending = ByteString.EMPTY;
    sendingOffset = 0;
  }

  void clear() {
    live.clear();
    closedLiveBytes = 0;
    dropBulk();
    confirm(Long.MAX_VALUE);
  }

  private ProtoWriter openBuffer() {
    newMessages++;
    if (live.isEmpty() || live.getLast().size() >= envelopeBytes) {
      closedLiveBytes = waitingLiveBytes();
      // The window counts what buffers hold, so those that queue must have little to spare.
      int most = live.isEmpty() ? MAX_FIRST_BUFFER_BYTES : MAX_ENVELOPE_BYTES * 3 / 2;
      live.addLast(buffers.take(Math.min(usualLiveBytes + usualLiveBytes / 2, most)));
    }
    return live.getLast();
  }

  private long waitingLiveBytes() {
    return live.isEmpty() ? 0 : closedLiveBytes + live.getLast().size();
  }

  private boolean isLiveReady() {
    return !live.isEmpty() && liveInFlight < liveWindowBytes;
  }

  private boolean isBulkReady() {
    return (!sending.isEmpty() || !bulk.isEmpty()) && bulkInFlight < BULK_WINDOW_BYTES;
  }

  private Piece nextPiece(int maxBytes) {
    if (sending.isEmpty()) {
      sending = bulk.remove();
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
    onBulkGone(piece.getLast() ? 1 : 0);
    return piece;
  }

  private int waitingBulkMessages() {
    return bulk.size() + (sending.isEmpty() ? 0 : 1);
  }

  private void onBulkGone(int messages) {
    bulkMessagesGone += messages;
    while (!bulkWatches.isEmpty() && bulkWatches.element().messages() <= bulkMessagesGone) {
      bulkWatches.remove().action().run();
    }
  }
}
