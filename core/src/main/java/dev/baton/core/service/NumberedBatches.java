package dev.baton.core.service;

import com.google.protobuf.ByteString;
import dev.baton.core.api.SourceKafka.Merged;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Forwards the batches of producers without idempotence, as one idempotent producer. So they can be
 * sent again when Kafka's leader fails, and be passed to the next leader when this term ends.
 *
 * <p>One batch is under way at a time, and all that have come meanwhile are merged into the next.
 */
final class NumberedBatches {
  private static final Reply NO_LEADER = Replies.of(Status.NO_LEADER);

  private record Plain(Records batch, long untilMs, Consumer<Reply> done) {}

  private final FrontedPartition partition;
  private final Fronts node;
  private final Forwarder forwarder;
  private final Deque<Plain> waiting = new ArrayDeque<>(0);
  private OptionalLong id = OptionalLong.empty();
  private int epoch;
  private int nextSequence;

  /** A merged batch that Kafka rejects is sent again in halves, so that only the unfit fail. */
  private int mostMerged = Integer.MAX_VALUE;

  private boolean busy;
  private boolean stopped;

  NumberedBatches(FrontedPartition partition, Forwarder forwarder) {
    this.partition = partition;
    this.node = partition.node();
    this.forwarder = forwarder;
  }

  void forward(Records plain, Consumer<Reply> done) {
    int bytes = plain.getSerializedSize();
    if (!Payloads.areIntact(plain)) {
      done.accept(Forwarder.DAMAGED);
    } else if (!node.written.take(bytes)) {
      done.accept(Fronts.NO_ROOM);
    } else {
      long untilMs = node.nowMs() + Forwarder.MAX_WAIT_MS;
      waiting.add(new Plain(plain, untilMs, done.andThen(_ -> node.written.giveBack(bytes))));
      sendNext();
    }
  }

  void stop() {
    stopped = true;
    while (!waiting.isEmpty()) {
      waiting.removeFirst().done().accept(NO_LEADER);
    }
  }

  private void sendNext() {
    while (!busy && !waiting.isEmpty() && waiting.getFirst().untilMs() <= node.nowMs()) {
      waiting.removeFirst().done().accept(Forwarder.NOT_TAKEN);
    }
    if (busy || waiting.isEmpty()) {
      return;
    }
    busy = true;
    var payloads = new ArrayList<ByteString>();
    long bytes = 0;
    for (Plain next : waiting) {
      bytes += next.batch().getPayload().size();
      if (!payloads.isEmpty()
          && (bytes > Fronts.MAX_MERGED_BYTES || payloads.size() == mostMerged)) {
        break;
      }
      payloads.add(next.batch().getPayload());
    }
    node.merge(payloads, this::send);
  }

  private void send(Merged merged) {
    if (stopped) {
      return;
    }
    List<Plain> parts = Stream.generate(waiting::removeFirst).limit(merged.batches()).toList();
    if (id.isEmpty() || epoch == Short.MAX_VALUE) {
      id = node.nextProducerId();
      epoch = 0;
    }
    if (id.isEmpty()) {
      finish(parts, Replies.of(Status.OVERLOADED, "the node has no producer id yet"));
      return;
    }
    Records batch = number(merged.batch(), parts);
    forwarder.enqueue(batch, reply -> onReply(batch, parts, reply));
  }

  private Records number(ByteString merged, List<Plain> parts) {
    ByteString payload = BatchHeaders.withProducer(merged, id.getAsLong(), epoch, nextSequence);
    return Records.newBuilder()
        .setProducerId(id.getAsLong())
        .setProducerEpoch(epoch)
        .setFirstSequence(nextSequence)
        .setCount(parts.stream().mapToInt(it -> it.batch().getCount()).sum())
        .setMaxTimestamp(
            parts.stream().mapToLong(it -> it.batch().getMaxTimestamp()).max().orElseThrow())
        .setAnyQuorum(parts.stream().allMatch(it -> it.batch().getAnyQuorum()))
        .setPayload(payload)
        .setChecksum(Digests.checksum(payload))
        .build();
  }

  private void onReply(Records batch, List<Plain> parts, Reply reply) {
    if (Replies.isOk(reply)) {
      nextSequence = BatchHeaders.sequenceAfter(nextSequence, batch.getCount());
      mostMerged += mostMerged < Integer.MAX_VALUE ? 1 : 0;
      finish(parts, reply);
      return;
    }
    // A later epoch leaves no gap behind the batch, and has Kafka refuse its late copies.
    epoch++;
    nextSequence = 0;
    if (reply.getStatus() == Status.OUTCOME_UNKNOWN && stopped) {
      pursue(batch, parts);
    } else if (reply.getStatus() == Status.REFUSED && parts.size() > 1) {
      mostMerged = parts.size() / 2;
      parts.reversed().forEach(waiting::addFirst);
      finish(List.of(), reply);
    } else {
      finish(parts, reply);
    }
  }

  /** The next leader finds the batch in its copy, or else stores it. */
  private void pursue(Records batch, List<Plain> parts) {
    Consumer<Reply> onReply =
        reply -> {
          if (Replies.isOk(reply) || reply.getStatus() == Status.NOT_FOUND) {
            finish(parts, reply);
          } else if (reply.getStatus() != Status.REFUSED
              && node.nowMs() < parts.getFirst().untilMs()) {
            pursue(batch, parts);
          } else {
            finish(parts, Forwarder.MAY_BE_STORED);
          }
        };
    Request request = Requests.write(Entry.newBuilder().setRecords(batch));
    partition
        .scheduler()
        .after(Fronts.RETRY_MS, () -> node.calls.call(partition.id(), request, onReply));
  }

  private void finish(List<Plain> parts, Reply reply) {
    long offset = reply.getOffset();
    for (Plain part : parts) {
      part.done().accept(Replies.isOk(reply) ? reply.toBuilder().setOffset(offset).build() : reply);
      offset += offset < 0 ? 0 : part.batch().getCount();
    }
    // Later, as a queue whose batches all fail at once would overflow the stack.
    partition
        .scheduler()
        .soon(
            () -> {
              busy = false;
              sendNext();
            });
  }
}
