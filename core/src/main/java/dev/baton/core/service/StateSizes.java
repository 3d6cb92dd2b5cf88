package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.KeyedContent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums the sizes of all replicas' states, for the budgets that bound them. It looks only at those
 * that have changed, so an idle replica costs nothing.
 */
@SuppressWarnings("EnumOrdinal") // A map for each replica would take several times the heap.
final class StateSizes {
  enum Size {
    DATA_PARTITIONS,
    PRODUCERS,
    COMMIT_BYTES,
    SCHEDULE_BYTES,
    /** Only in the partitions that this node leads. */
    SCHEDULED_MESSAGES,
    TRANSACTION_TABLES,
    TRANSACTION_BYTES,
    FIRM_TRANSACTION_BYTES,
    SHARDS,
    GROUP_BYTES,
    TRANSACTIONAL_ID_BYTES
  }

  private static final long RECOUNT_MS = 1_000;
  private static final int SIZES = Size.values().length;

  private final Host host;
  private final Replicas replicas;
  private final PartitionMap<long[]> counted = new PartitionMap<>();
  private final long[] totals = new long[SIZES];
  private final List<Runnable> budgets = new ArrayList<>();

  StateSizes(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
    host.scheduler().after(RECOUNT_MS, this::tick);
  }

  /** Runs the action once a second, after a recount. */
  void onRecount(Runnable action) {
    budgets.add(action);
  }

  /** As of the last recount. */
  long total(Size size) {
    return totals[size.ordinal()];
  }

  void recount() {
    for (PartitionId partition : replicas.takeChanged()) {
      add(counted.get(partition), -1);
      Replica replica = replicas.get(partition);
      if (replica == null) {
        counted.remove(partition);
      } else {
        long[] sizes = sizesOf(replica);
        counted.put(partition, sizes);
        add(sizes, 1);
      }
    }
  }

  private void tick() {
    recount();
    budgets.forEach(Runnable::run);
    host.scheduler().after(RECOUNT_MS, this::tick);
  }

  private void add(long @Nullable [] sizes, int sign) {
    for (int i = 0; sizes != null && i < SIZES; i++) {
      totals[i] += sign * sizes[i];
    }
  }

  private static long[] sizesOf(Replica replica) {
    var sizes = new long[SIZES];
    if (replica.state().content() instanceof DataContent data) {
      sizes[Size.DATA_PARTITIONS.ordinal()] = 1;
      sizes[Size.PRODUCERS.ordinal()] = data.producers().size();
      sizes[Size.COMMIT_BYTES.ordinal()] = data.commits().heapBytes();
      sizes[Size.SCHEDULE_BYTES.ordinal()] = data.schedule().indexBytes();
      if (replica.leadership() != null) {
        sizes[Size.SCHEDULED_MESSAGES.ordinal()] = data.schedule().pending();
      }
      if (data.transactionBytes() > 0) {
        sizes[Size.TRANSACTION_TABLES.ordinal()] = 1;
        sizes[Size.TRANSACTION_BYTES.ordinal()] = data.transactionBytes();
        sizes[Size.FIRM_TRANSACTION_BYTES.ordinal()] = data.transactions().firmBytes();
      }
    } else if (replica.state().content() instanceof KeyedContent shard) {
      sizes[Size.SHARDS.ordinal()] = 1;
      sizes[Size.GROUP_BYTES.ordinal()] = shard.groupBytes();
      sizes[Size.TRANSACTIONAL_ID_BYTES.ordinal()] = shard.transactionalIdBytes();
    }
    return sizes;
  }
}
