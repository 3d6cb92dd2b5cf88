package dev.baton.groups.transactions;

import dev.baton.core.proto.Transaction;
import dev.baton.groups.proto.TransactionRow;
import dev.baton.groups.proto.TransactionRow.CommitRun;

/**
 * A row's memory of which transactions have committed, for participants that lose their markers. An
 * old client's names count up in their serials, and those under KIP-890 in their epochs.
 */
final class CommitRuns {
  private static final int MAX_RUNS = 4;

  private CommitRuns() {}

  static void add(TransactionRow.Builder row, Transaction name) {
    int last = row.getCommitsCount() - 1;
    if (last >= 0 && placeIn(row.getCommits(last), name) == row.getCommits(last).getCount()) {
      row.getCommitsBuilder(last).setCount(row.getCommits(last).getCount() + 1);
      return;
    }
    row.addCommitsBuilder()
        .setProducer(Transactions.producerOf(name))
        .setSerial(name.getSerial())
        .setCount(1);
    if (row.getCommitsCount() > MAX_RUNS) {
      row.removeCommits(0);
    }
  }

  static boolean contain(TransactionRow row, Transaction name) {
    return row.getCommitsList().stream()
        .anyMatch(run -> 0 <= placeIn(run, name) && placeIn(run, name) < run.getCount());
  }

  /** Negative if the run could never come to that name. */
  private static long placeIn(CommitRun run, Transaction name) {
    long epochs = (long) name.getProducerEpoch() - run.getProducer().getEpoch();
    long serials = name.getSerial() - run.getSerial();
    if (name.getProducerId() != run.getProducer().getId()) {
      return -1;
    } else if (run.getSerial() == 0) {
      return serials == 0 ? epochs : -1;
    }
    return epochs == 0 ? serials : -1;
  }
}
