package dev.baton.kafka.produce;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.codec.WriterPool;
import dev.baton.core.model.HeapShare;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.memory.ProcessMemory;
import dev.baton.kafka.metrics.LoopCounters;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.RequestReader;
import dev.baton.kafka.wire.Response;
import dev.baton.kafka.wire.ResponseWriter;
import dev.baton.kafka.wire.ShortList;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a Produce request and of its response, which has the same topics and partitions.
 */
public final class ProduceMessage implements Api.MaybeSentOnce, Api.WithBatches, Response {
  private static final short FIRST_VERSION_WITH_LOG_START = 5;
  private static final short FIRST_VERSION_WITH_MESSAGES = 8;
  private static final short FIRST_VERSION_WITH_TOPIC_IDS = 13;
  private static final int CURRENT_LEADER_TAG = 0;

  /** All but the strings of a partition that is alone in its topic, or of the response itself. */
  private static final int MAX_FIXED_BYTES = 80;

  private static final long MAX_SPARE_BYTES_ON_A_LOOP =
      ProcessMemory.PLAN.limit(HeapShare.SPARE_BUFFERS) / 2;

  private static final FastThreadLocal<WriterPool> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected WriterPool initialValue() {
          return new WriterPool(MAX_SPARE_BYTES_ON_A_LOOP);
        }
      };

  private final @Nullable String transactionalId;
  final short acks;
  final List<PartitionWrite> writes = new ShortList<>();
  int throttleMs;

  /** Reads a request, and copies its batches. */
  public ProduceMessage(RequestReader in, short version) {
    transactionalId = in.readNullableString();
    acks = in.readShort();
    // The timeout: a write is held for as long as any other, whatever its client would allow.
    in.readInt();
    boolean byId = version >= FIRST_VERSION_WITH_TOPIC_IDS;
    for (int topics = in.readCount(); topics > 0; topics--) {
      String name = byId ? "" : in.readTopicName();
      Uuid id = byId ? in.readUuid() : Uuid.ZERO_UUID;
      for (int partitions = in.readCount(); partitions > 0; partitions--) {
        writes.add(new PartitionWrite(name, id, in.readInt(), in.readNullableBytes(BUFFERS.get())));
        in.endStruct();
      }
      in.endStruct();
    }
    in.endStruct();
  }

  public @Nullable String transactionalId() {
    return transactionalId;
  }

  @Override
  public boolean isSentOnce() {
    return acks == 0;
  }

  @Override
  public long oldestBatchTimestamp() {
    long oldest = writes.isEmpty() ? -1 : Long.MAX_VALUE;
    for (int i = 0; i < writes.size(); i++) {
      oldest = Math.min(oldest, writes.get(i).maxTimestamp);
    }
    return oldest;
  }

  @Override
  public int maxBytes() {
    int bytes = MAX_FIXED_BYTES + ResponseWriter.maxBytes(otherNodes());
    for (int i = 0; i < writes.size(); i++) {
      PartitionWrite write = writes.get(i);
      bytes += MAX_FIXED_BYTES + ResponseWriter.maxBytes(write.errorMessage);
      bytes += startsTopic(i) ? ResponseWriter.maxBytes(write.topicName) : 0;
      bytes += write.redirect == null ? 0 : ResponseWriter.maxBytes(write.redirect.leader());
    }
    return bytes;
  }

  @Override
  public void writeTo(ResponseWriter out, short version) {
    int topics = 0;
    for (int i = 0; i < writes.size(); i++) {
      topics += startsTopic(i) ? 1 : 0;
    }
    out.writeLength(topics);
    for (int from = 0; from < writes.size(); ) {
      from = writeTopic(out, version, from);
    }
    out.writeInt(throttleMs);
    out.endWithEndpoints(otherNodes());
  }

  private List<Endpoint> otherNodes() {
    return Redirect.othersOf(writes, it -> it.redirect);
  }

  /** A producer that is sent on pays for those batches at the node that takes them. */
  @Override
  public int quotaBytes() {
    int bytes = 0;
    for (int i = 0; i < writes.size(); i++) {
      PartitionWrite write = writes.get(i);
      if (write.error == Errors.NOT_LEADER_OR_FOLLOWER && write.sent != null) {
        bytes -= write.sent.size();
      }
    }
    return bytes;
  }

  /** They add up, so that a pause for sending the producer on outlasts its batches in flight. */
  @Override
  public void addThrottleMs(int throttleMs) {
    this.throttleMs += throttleMs;
  }

  @Override
  public void reportTo(LoopCounters counters) {
    for (int i = 0; i < writes.size(); i++) {
      counters.noteError(writes.get(i).error);
    }
  }

  /** Every write has had its outcome by now, so the core no longer refers to its batch. */
  @Override
  public void release() {
    for (int i = 0; i < writes.size(); i++) {
      ProtoWriter buffer = writes.get(i).sent;
      if (buffer != null) {
        BUFFERS.get().giveBack(buffer);
      }
    }
  }

  private boolean startsTopic(int at) {
    return at == 0 || !writes.get(at).isOfSameTopic(writes.get(at - 1));
  }

  /** Says where the next topic starts. */
  private int writeTopic(ResponseWriter out, short version, int from) {
    int to = from + 1;
    while (to < writes.size() && !startsTopic(to)) {
      to++;
    }
    PartitionWrite first = writes.get(from);
    out.writeTopic(first.topicName, first.topicId, version >= FIRST_VERSION_WITH_TOPIC_IDS);
    out.writeLength(to - from);
    for (int i = from; i < to; i++) {
      writePartition(out, version, writes.get(i));
    }
    out.endStruct();
    return to;
  }

  private static void writePartition(ResponseWriter out, short version, PartitionWrite write) {
    out.writeInt(write.index);
    out.writeShort(write.error.code());
    out.writeLong(write.baseOffset);
    out.writeLong(write.logAppendTimeMs);
    if (version >= FIRST_VERSION_WITH_LOG_START) {
      out.writeLong(write.logStartOffset);
    }
    if (version >= FIRST_VERSION_WITH_MESSAGES) {
      out.writeLength(0); // No errors of single records.
      out.writeString(write.errorMessage);
    }
    if (write.redirect != null && version >= ClientProfile.FIRST_PRODUCE_WITH_HINTS) {
      out.endWithLeader(CURRENT_LEADER_TAG, write.redirect.leader(), write.redirect.leaderEpoch());
    } else {
      out.endStruct();
    }
  }
}
