package dev.baton.core.service;

import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.TransactionRows;
import java.util.EnumMap;
import java.util.Map;

/**
 * Bounds the heap that transactions' rows take in the coordinators of a node, apart from that of
 * groups. So idle ids keep out only new ids, and neither a group nor a known id's transaction.
 */
final class TransactionRowBudget {
  private final MemoryPlan memory;
  private final StateRoom room;
  private final Map<TransactionRows, Long> nodeBytes = new EnumMap<>(TransactionRows.class);

  TransactionRowBudget(MemoryPlan memory, StateRoom room) {
    this.room = room;
    this.memory = memory;
  }

  long bytes() {
    return TransactionRows.total(nodeBytes);
  }

  Account open() {
    return new Account();
  }

  /** One coordinator's part. */
  final class Account {
    private final Map<TransactionRows, Long> ownBytes = new EnumMap<>(TransactionRows.class);
    private boolean isClosed;

    long bytes() {
      return TransactionRows.total(ownBytes);
    }

    void add(TransactionRows kind, long bytes) {
      if (!isClosed) {
        ownBytes.merge(kind, bytes, Long::sum);
        nodeBytes.merge(kind, bytes, Long::sum);
      }
    }

    boolean hasRoomFor(TransactionRows kind) {
      return switch (kind) {
        case IDS -> isWithin(kind, HeapShare.COORDINATED_IDS, 16);
        case COMMITTERS -> isWithin(kind, HeapShare.COMMITTING_IDS, 4);
        case BUSY -> isWithin(kind, HeapShare.UNFINISHED_TRANSACTIONS, 2);
      };
    }

    /** At the node's limit, a shard that has less than an equal share still grows. */
    private boolean isWithin(TransactionRows kind, HeapShare share, int shardsThatFillIt) {
      long shardLimit = memory.limit(share) / shardsThatFillIt;
      long nodeLimit = room.allowed(memory.limit(share));
      boolean isNodeFull = nodeBytes.getOrDefault(kind, 0L) >= nodeLimit;
      return ownBytes.getOrDefault(kind, 0L)
          < (isNodeFull ? nodeLimit / PartitionId.GROUP_SHARDS : shardLimit);
    }

    void close() {
      ownBytes.forEach((kind, bytes) -> nodeBytes.merge(kind, -bytes, Long::sum));
      isClosed = true;
    }
  }
}
