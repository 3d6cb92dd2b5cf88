package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.StuckTransaction;
import dev.baton.core.proto.StuckTransaction.Cause;
import dev.baton.core.proto.Transaction;
import dev.baton.core.state.DataContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Announces in the node's state what holds up a partition's consumers, for any node's status. */
final class StuckTransactions {
  /** The state travels in every envelope. */
  private static final int MAX_ANNOUNCED = 16;

  /** Longer than a coordinator's election. */
  private static final long SILENT_AFTER_MS = 5_000;

  /** Longer than a stock producer's transaction timeout. */
  private static final long NOT_ENDED_AFTER_MS = 70_000;

  private final Host host;
  private final PartitionId partition;
  private @Nullable Transaction oldest;
  private long oldestSinceMs;
  private long unansweredSinceMs = Long.MAX_VALUE;
  private @Nullable StuckTransaction announced;

  StuckTransactions(Host host, PartitionId partition) {
    this.host = host;
    this.partition = partition;
  }

  void onAsked(Transaction open) {
    if (open.equals(oldest)) {
      unansweredSinceMs = Math.min(unansweredSinceMs, host.scheduler().nowMs());
    }
  }

  void onAnswered(Transaction open) {
    if (open.equals(oldest)) {
      unansweredSinceMs = Long.MAX_VALUE;
    }
  }

  void review(DataContent data) {
    long nowMs = host.scheduler().nowMs();
    List<Transaction> first = data.transactions().openBefore(data.stableOffset() + 1);
    // One with no id is copied from Kafka, which ends it.
    if (first.isEmpty() || first.getFirst().getId().isEmpty()) {
      withdraw();
      return;
    }
    Transaction open = first.getFirst();
    if (!open.equals(oldest)) {
      oldest = open;
      oldestSinceMs = nowMs;
      unansweredSinceMs = Long.MAX_VALUE;
    }
    boolean isSilent = unansweredSinceMs <= nowMs - SILENT_AFTER_MS;
    announce(
        isSilent || nowMs - oldestSinceMs >= NOT_ENDED_AFTER_MS
            ? StuckTransaction.newBuilder()
                .setPartition(partition.packed())
                .setFirstOffset(data.stableOffset())
                .setProducerId(open.getProducerId())
                .setShard(PartitionId.shardOf(open.getId()).index())
                .setCause(isSilent ? Cause.COORDINATOR_SILENT : Cause.NOT_ENDED)
                .build()
            : null);
  }

  void withdraw() {
    announce(null);
  }

  private void announce(@Nullable StuckTransaction stuck) {
    if (Objects.equals(stuck, announced)) {
      return;
    }
    NodeState own = host.directory().nodeState();
    var all = new ArrayList<>(own.getStuckTransactionsList());
    all.remove(announced);
    announced = all.size() < MAX_ANNOUNCED ? stuck : null;
    if (announced != null) {
      all.add(announced);
    }
    if (!all.equals(own.getStuckTransactionsList())) {
      host.directory()
          .setNodeState(own.toBuilder().clearStuckTransactions().addAllStuckTransactions(all));
    }
  }
}
