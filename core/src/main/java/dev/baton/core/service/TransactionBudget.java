package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.HeapShare;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Transaction;
import dev.baton.core.service.StateSizes.Size;
import dev.baton.core.state.TransactionTable;

/**
 * Bounds the transaction tables of all of a node's replicas together.
 *
 * <p>Past that, each forgets ended transactions at its next marker, down to an equal {@linkplain
 * Shares share}. Idle tables forget nothing, so new transactions are refused only if what cannot be
 * forgotten takes as much by itself.
 */
final class TransactionBudget {
  private final Host host;
  private final StateSizes sizes;
  private final StateRoom room;
  private final long limitBytes;
  private long uncountedBytes;

  TransactionBudget(Host host, StateSizes sizes, StateRoom room) {
    this.host = host;
    this.sizes = sizes;
    this.room = room;
    limitBytes = host.memory().limit(HeapShare.TRANSACTION_TABLES);
    sizes.onRecount(this::onRecount);
  }

  /** Whether the transaction may open in the partition. */
  boolean admits(Replica replica, Transaction name) {
    if (uncountedBytes > limitBytes / 4) {
      sizes.recount();
      onRecount();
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

  private void onRecount() {
    uncountedBytes = 0;
    long share = shareIfOver(sizes.total(Size.TRANSACTION_BYTES));
    long firmShare = shareIfOver(sizes.total(Size.FIRM_TRANSACTION_BYTES));
    NodeState own = host.directory().nodeState();
    if (share != own.getTransactionShare() || firmShare != own.getFirmTransactionShare()) {
      host.directory()
          .setNodeState(
              own.toBuilder().setTransactionShare(share).setFirmTransactionShare(firmShare));
    }
  }

  private long shareIfOver(long bytes) {
    long allowed = room.allowed(limitBytes);
    return bytes <= allowed ? 0 : Math.max(1, allowed / sizes.total(Size.TRANSACTION_TABLES));
  }
}
