package dev.baton.groups;

import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The part of a data partition's fold that concerns transactions, without their records. */
final class FakeTransactions {
  /** By producer id. */
  final Map<Long, Transaction> open = new HashMap<>();

  /** The first marker of each transaction. */
  final List<Marker> markers = new ArrayList<>();

  boolean hasRecords;

  Status begin(Transaction transaction) {
    if (hasEnded(transaction)) {
      return Status.NOT_IN_TRANSACTION;
    }
    Transaction current = open.computeIfAbsent(transaction.getProducerId(), _ -> transaction);
    return current.equals(transaction) ? Status.OK : Status.AWAITS_MARKER;
  }

  Reply mark(Marker marker) {
    open.remove(marker.getTransaction().getProducerId(), marker.getTransaction());
    boolean isFirst = !hasEnded(marker.getTransaction());
    if (isFirst) {
      markers.add(marker);
    }
    return Reply.newBuilder().setEndedEmpty(isFirst && !hasRecords).build();
  }

  /** Whether each committed. */
  List<Boolean> outcomes() {
    return markers.stream().map(Marker::getCommit).toList();
  }

  private boolean hasEnded(Transaction transaction) {
    return markers.stream().anyMatch(marker -> marker.getTransaction().equals(transaction));
  }
}
