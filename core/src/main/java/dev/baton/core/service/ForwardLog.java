package dev.baton.core.service;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.model.ForwardedBatch;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Forwarded;
import dev.baton.core.proto.FrontChange;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.UpstreamChange;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Logs each batch before it goes to Kafka. It stays in the partition's state until it is imported,
 * or Kafka is known to refuse it, and the cut waits for that. Otherwise:
 *
 * <ol>
 *   <li>Leader A forwards a batch, which is delayed. A dies, or is deposed and does not know it.
 *   <li>Leader B finds Kafka's log at its end, and cuts.
 *   <li>The batch arrives, and Kafka gives it an offset that is now Baton's to give.
 * </ol>
 *
 * Here B sends the batch itself, so that Kafka takes the late copy for a duplicate.
 */
final class ForwardLog {
  /** Of one partition, whose every member keeps them in memory. One batch may pass it. */
  private static final long MAX_BYTES = 8 << 20;

  /** Each step goes through all of them, and Kafka takes only a few in each round trip. */
  private static final int MAX_BATCHES = 256;

  private final FrontedPartition partition;
  private final Set<ForwardedBatch> dropping = new HashSet<>();
  private int adding;
  private long addingBytes;

  ForwardLog(FrontedPartition partition) {
    this.partition = partition;
  }

  /** A batch that is damaged comes out as one that fails its checksum. */
  static Records recordsOf(Forwarded logged) {
    try {
      return Records.parseFrom(logged.getRecords());
    } catch (InvalidProtocolBufferException _) {
      return Records.newBuilder().setPayload(logged.getRecords()).build();
    }
  }

  /** The batch may be sent once the reply is OK. That may come at once. */
  void add(Records batch, Consumer<Reply> done) {
    var name = ForwardedBatch.of(batch);
    if (!partition.node().logsForwards() || has(name)) {
      done.accept(Replies.OK);
    } else if (isFull()) {
      done.accept(Fronts.NO_ROOM);
    } else {
      int bytes = batch.getSerializedSize();
      adding++;
      addingBytes += bytes;
      var step =
          FrontChange.newBuilder().setForward(name.toProto().setRecords(batch.toByteString()));
      partition.log(
          UpstreamChange.newBuilder().setFront(step),
          reply -> {
            adding--;
            addingBytes -= bytes;
            done.accept(reply);
          });
    }
  }

  private boolean isFull() {
    List<Forwarded> all = unsettled();
    return adding + all.size() >= MAX_BATCHES
        || addingBytes + all.stream().mapToLong(it -> it.getRecords().size()).sum() >= MAX_BYTES;
  }

  /** For a batch of which Kafka will take no copy. */
  void drop(ForwardedBatch name) {
    if (has(name)) {
      dropping.add(name);
      partition.log(
          FrontChange.newBuilder().setDropForwarded(name.toProto()), () -> dropping.remove(name));
    }
  }

  /** Oldest first. */
  List<Forwarded> unsettled() {
    List<Forwarded> all = partition.data().imports().getForwardedList();
    return dropping.isEmpty()
        ? all
        : all.stream().filter(it -> !dropping.contains(ForwardedBatch.of(it))).toList();
  }

  boolean has(ForwardedBatch name) {
    return unsettled().stream().map(ForwardedBatch::of).anyMatch(name::equals);
  }

  Optional<Forwarded> oldestOf(long producerId) {
    return unsettled().stream().filter(it -> it.getProducerId() == producerId).findFirst();
  }
}
