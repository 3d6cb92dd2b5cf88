package dev.baton.groups.adopted;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.Adoptions;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.shard.ShardLog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/**
 * Keeps a shard from answering for a group that an adopted Kafka still has. It would say that the
 * group has no offsets, and its consumers would skip or repeat records.
 *
 * <p>Kafka names a node of Baton as the coordinator a moment before the group is imported. So a
 * request waits for that, and is sent back to Kafka if the cut takes too long or is cancelled.
 */
public final class ImportGate {
  /** Longer than a cut may take, and well within the shortest session. */
  public static final long HOLD_MS = 2_000;

  private final GroupShard shard;
  private final ShardLog log;
  private final Consumer<PendingRequest> handler;

  /** At most one for each connection. */
  private final Set<PendingRequest> held = new LinkedHashSet<>();

  public ImportGate(GroupShard shard, ShardLog log, Consumer<PendingRequest> handler) {
    this.shard = shard;
    this.log = log;
    this.handler = handler;
  }

  /** Returns whether it has taken the request, which it then answers or gives to the handler. */
  public boolean holds(PendingRequest pending) {
    if (!Adoptions.isJoined(kafka())
        || !Adoptions.hasGroupsOnKafka(kafka())
        || !awaitsImport(pending)) {
      return false;
    }
    held.add(pending);
    shard
        .broker()
        .scheduler()
        .after(
            HOLD_MS,
            () -> {
              if (held.remove(pending)) {
                pending.answer(pending.failure(Errors.NOT_COORDINATOR.exception()));
              }
            });
    return true;
  }

  /** Call it once the term has ended. */
  public void close() {
    release(_ -> true);
  }

  /** The catalog learns of it after every shard, and still knows if a shard's disks are lost. */
  boolean isOpen(int partition) {
    return shard.state().containsKey(keyOf(partition))
        || kafka().getImportedGroupPartitionsList().contains(partition);
  }

  void open(int partition) {
    var write = KeyedWrite.newBuilder();
    write.addPairsBuilder().setKey(keyOf(partition)).setValue(ByteString.EMPTY);
    log.append(
        write, () -> shard.broker().scheduler().soon(() -> release(it -> !awaitsImport(it))));
  }

  /** Of {@code __consumer_offsets}, by Kafka's rule. */
  int partitionOf(String group) {
    return Utils.abs(group.hashCode()) % kafka().getGroupPartitions();
  }

  private void release(Predicate<PendingRequest> such) {
    List<PendingRequest> freed = held.stream().filter(such).toList();
    freed.forEach(held::remove);
    freed.forEach(handler);
  }

  private boolean awaitsImport(PendingRequest pending) {
    return groupsOf(pending.call())
        .anyMatch(group -> kafka().getGroupPartitions() == 0 || !isOpen(partitionOf(group)));
  }

  static Stream<String> groupsOf(ClientCall call) {
    return switch (call.request()) {
      case OffsetFetchRequestData fetch when !fetch.groups().isEmpty() ->
          fetch.groups().stream().map(it -> it.groupId());
      case DescribeGroupsRequestData describe -> describe.groups().stream();
      case ConsumerGroupDescribeRequestData describe -> describe.groupIds().stream();
      case DeleteGroupsRequestData delete -> delete.groupsNames().stream();
      default -> Stream.ofNullable(ClientCall.soleKey(call.request(), call.version()));
    };
  }

  private AdoptedKafka kafka() {
    return shard.broker().catalog().adoptedKafka();
  }

  private static ByteString keyOf(int partition) {
    return ShardLog.IMPORTS_PREFIX.concat(ByteString.copyFromUtf8(Integer.toString(partition)));
  }
}
