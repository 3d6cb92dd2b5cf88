package dev.baton.core.service;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.Payloads;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.Digests;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Forwards the batches of producers without idempotence, as one idempotent producer. So they can be
 * sent again when Kafka's leader fails, and be passed to the next leader when this term ends.
 */
final class NumberedBatches {
  private final FrontedPartition partition;
  private final Fronts node;
  private final Forwarder forwarder;
  private OptionalLong id = OptionalLong.empty();
  private int epoch;
  private int nextSequence;

  NumberedBatches(FrontedPartition partition, Forwarder forwarder) {
    this.partition = partition;
    this.node = partition.node();
    this.forwarder = forwarder;
  }

  void forward(Records plain, Consumer<Reply> done) {
    if (id.isEmpty() || epoch == Short.MAX_VALUE) {
      id = node.nextProducerId();
      epoch = 0;
    }
    if (id.isEmpty() || !Payloads.areIntact(plain)) {
      done.accept(Replies.of(Status.OVERLOADED, "the batch cannot be numbered for Kafka"));
      return;
    }
    ByteString payload =
        BatchHeaders.withProducer(plain.getPayload(), id.getAsLong(), epoch, nextSequence);
    Records batch =
        plain.toBuilder()
            .setProducerId(id.getAsLong())
            .setProducerEpoch(epoch)
            .setFirstSequence(nextSequence)
            .setPayload(payload)
            .setChecksum(Digests.checksum(payload))
            .build();
    nextSequence = BatchHeaders.sequenceAfter(nextSequence, batch.getCount());
    long untilMs = node.nowMs() + Forwarder.MAX_WAIT_MS;
    forwarder.enqueue(
        batch,
        reply -> {
          if (!Replies.isOk(reply)) {
            endEpochOf(batch);
          }
          if (reply.getStatus() == Status.SEQUENCE_GAP) {
            forward(plain, done);
          } else if (reply.getStatus() == Status.OUTCOME_UNKNOWN
              && !partition.term().takesWrites()) {
            pursue(batch, untilMs, done);
          } else {
            done.accept(reply);
          }
        });
  }

  /** A later epoch leaves no gap behind a failed batch, and has Kafka refuse its late copies. */
  private void endEpochOf(Records failed) {
    if (id.equals(OptionalLong.of(failed.getProducerId())) && epoch == failed.getProducerEpoch()) {
      epoch++;
      nextSequence = 0;
    }
  }

  /** The next leader finds the batch in its copy, or else stores it. */
  private void pursue(Records batch, long untilMs, Consumer<Reply> done) {
    Consumer<Reply> onReply =
        reply -> {
          if (Replies.isOk(reply)) {
            done.accept(reply.toBuilder().clearPresumedRetry().clearStoredBefore().build());
          } else if (reply.getStatus() == Status.REFUSED || reply.getStatus() == Status.NOT_FOUND) {
            done.accept(reply);
          } else if (node.nowMs() < untilMs) {
            pursue(batch, untilMs, done);
          } else {
            done.accept(Replies.of(Status.OUTCOME_UNKNOWN, "Kafka may have stored the batch"));
          }
        };
    Request request = Requests.write(Entry.newBuilder().setRecords(batch));
    partition
        .scheduler()
        .after(Fronts.RETRY_MS, () -> node.calls.call(partition.id(), request, onReply));
  }
}
