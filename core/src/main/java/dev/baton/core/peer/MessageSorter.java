package dev.baton.core.peer;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.codec.MessageReader;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.stripe.PerStripe;
import dev.baton.core.stripe.Step;
import dev.baton.core.stripe.Stripe;
import dev.baton.core.stripe.Stripes;

/**
 * Queues data partitions' small appends and acknowledgements in their stripes, still encoded, and
 * delivers a link's other messages at once, behind those.
 */
final class MessageSorter {
  /** A busy partition's append has many small entries. */
  private static final int MAX_MESSAGE_BYTES = 4 * EntryPool.MAX_SMALL_BYTES;

  // Beyond these the queued messages are delivered in mid-turn. That bounds their memory, and the
  // time for which a loop that is short of CPU does not tell its peers so.
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final int MAX_QUEUED_STEPS = 2_048;

  private final Stripes stripes;
  private final Peers.Listener listener;
  private final MessageReader ownReader;
  private final MessageReader queueReader;
  private final PerStripe<MessageReader> forkedReaders;
  private final ProtoWriter queued = new ProtoWriter(0);

  MessageSorter(Stripes stripes, Peers.Listener listener, MessageReader reader) {
    this.stripes = stripes;
    this.listener = listener;
    ownReader = reader;
    queueReader = new MessageReader(listener);
    forkedReaders = new PerStripe<>(stripes, () -> new MessageReader(listener));
    stripes.afterEachRun(queued::clear);
  }

  void deliver(Member from, EncodedEnvelope envelope) {
    if (stripes.count() == 0) {
      ownReader.readAll(from, envelope);
      return;
    }
    byte[] bytes = envelope.bytes();
    Step delivery = place -> tryDeliver(from, (int) (place >>> Integer.SIZE), (int) place);
    ownReader.scan(
        envelope,
        (partition, kind, offset, length) -> {
          Stripe stripe = stripes.of(PartitionId.unpack(partition));
          if (stripe != null && isReplication(kind) && length <= MAX_MESSAGE_BYTES) {
            stripe.add(partition, delivery, keep(bytes, offset, length));
          } else {
            if (!mayOvertake(kind)) {
              stripes.runQueued();
            }
            ownReader.read(from, bytes, offset, length);
          }
        });
  }

  boolean holdsMessages() {
    return queued.size() > 0;
  }

  private static boolean isReplication(int kind) {
    return kind == PeerMessage.APPEND_FIELD_NUMBER || kind == PeerMessage.ACK_FIELD_NUMBER;
  }

  /** These may come through any node, so nothing rests on their order with one link's appends. */
  private static boolean mayOvertake(int kind) {
    return kind == PeerMessage.CALL_FIELD_NUMBER || kind == PeerMessage.ANSWER_FIELD_NUMBER;
  }

  /** Gives the copy's offset, and below that its length. */
  private long keep(byte[] bytes, int offset, int length) {
    if (queued.size() + length > MAX_QUEUED_BYTES || stripes.queuedSteps() >= MAX_QUEUED_STEPS) {
      stripes.runQueued();
    }
    int at = queued.skip(length);
    System.arraycopy(bytes, offset, queued.array(), at, length);
    return (long) at << Integer.SIZE | length;
  }

  private boolean tryDeliver(Member from, int offset, int length) {
    MessageReader reader = stripes.isForked() ? forkedReaders.get() : queueReader;
    reader.decode(queued.array(), offset, length);
    if (stripes.isForked() && !listener.takesForked(from, reader.decoded())) {
      return false;
    }
    reader.deliver(from);
    return true;
  }
}
