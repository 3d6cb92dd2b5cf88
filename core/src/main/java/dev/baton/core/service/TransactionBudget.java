package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Transaction;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.TransactionTable;

/**
 * Bounds the transaction tables of all of a node's replicas together, to a 32nd of its heap.
 *
 * <p>Past that, each forgets ended transactions at its next marker, down to an equal {@linkplain
 * Shares share}. Idle tables forget nothing, so new transactions are refused only if what cannot be
 * forgotten takes as much by itself.
 */
final class TransactionBudget {
  private static final long RECOUNT_MS = 1_000;

  private final Host host;
  private final Replicas replicas;
  private final long limitBytes;
  private long uncountedBytes;

  TransactionBudget(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
    limitBytes = host.heapBytes() / 32;
    host.scheduler().after(RECOUNT_MS, this::tick);
  }

  /** Whether the transaction may open in the partition. */
  boolean admits(Replica replica, Transaction name) {
    if (uncountedBytes > limitBytes / 4) {
      recount();
    }
    long share = Shares.least(host, replica.route(), NodeState::getFirmTransactionShare);
    if (replica.state().data().transactions().firmBytes() >= share) {
      return false;
    }
    uncountedBytes += TransactionTable.bytesOf(name);
    return true;
  }

  /** {@link Long#MAX_VALUE} while all of the partition's nodes have room. */
  long shareOf(Replica replica) {
    return Shares.least(host, replica.route(), NodeState::getTransactionShare);
  }

  private void tick() {
    recount();
    host.scheduler().after(RECOUNT_MS, this::tick);
  }

  private void recount() {
    uncountedBytes = 0;
    long bytes = 0;
    long firmBytes = 0;
    int tables = 0;
    for (Replica replica : replicas.all()) {
      if (replica.state().content() instanceof DataContent data && data.transactionBytes() > 0) {
        bytes += data.transactionBytes();
        firmBytes += data.transactions().firmBytes();
        tables++;
      }
    }
    long share = shareIfOver(bytes, tables);
    long firmShare = shareIfOver(firmBytes, tables);
    NodeState own = host.directory().nodeState();
    if (share != own.getTransactionShare() || firmShare != own.getFirmTransactionShare()) {
      host.directory()
          .setNodeState(
              own.toBuilder().setTransactionShare(share).setFirmTransactionShare(firmShare));
    }
  }

  private long shareIfOver(long bytes, int tables) {
    return bytes <= limitBytes ? 0 : Math.max(1, limitBytes / tables);
  }
}
