package dev.baton.control.operator;

import dev.baton.control.placement.Survey;
import dev.baton.core.api.RealmStatus.Problem;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.StuckTransaction;
import java.util.Optional;

/** What status says of the transactions that hold up {@code read_committed} consumers. */
final class TransactionProblems {
  private TransactionProblems() {}

  static Optional<Problem> of(NodeDirectory directory, Survey.Item item) {
    NodeState leader = directory.nodeState(item.route().getLeader());
    if (leader == null || leader.getStuckTransactionsCount() == 0) {
      return Optional.empty();
    }
    return leader.getStuckTransactionsList().stream()
        .filter(stuck -> stuck.getPartition() == item.id().packed())
        .findFirst()
        .map(stuck -> describe(stuck, item));
  }

  private static Problem describe(StuckTransaction stuck, Survey.Item item) {
    String effect =
        "read_committed consumers wait at offset %d for a transaction of producer %d"
            .formatted(stuck.getFirstOffset(), stuck.getProducerId());
    if (stuck.getCause() == StuckTransaction.Cause.COORDINATOR_SILENT) {
      return new Problem(
          item.name(),
          "%s, whose coordinator, groups-%d, does not answer".formatted(effect, stuck.getShard()),
          "start the members of groups-%d, or mend their links with node %d"
              .formatted(stuck.getShard(), item.route().getLeader()));
    }
    return new Problem(
        item.name(),
        effect + ", which has left it open for over a minute",
        "end it in that application, await its transaction.timeout.ms, or run"
            + " 'kafka-transactions abort --topic %s --partition %d --start-offset %d'"
                .formatted(item.topic().getName(), item.id().index(), stuck.getFirstOffset()));
  }
}
