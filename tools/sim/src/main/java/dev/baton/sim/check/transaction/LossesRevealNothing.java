package dev.baton.sim.check.transaction;

import dev.baton.sim.check.transaction.SentTransaction.Outcome;
import dev.baton.sim.world.Violation;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * What still holds when {@code recover} or {@code abandon} gives writes up. A {@code
 * read_committed} reader gets nothing that its client did not ask to commit, and a commit that is
 * asked for afterwards is whole or fails.
 */
public final class LossesRevealNothing {
  private final List<SentTransaction> transactions;
  private final Set<SentTransaction> mayBeTorn = new HashSet<>();

  LossesRevealNothing(List<SentTransaction> transactions) {
    this.transactions = transactions;
  }

  /** The command has ended. */
  public void recovered() {
    transactions.stream().filter(it -> !it.asked.isEmpty()).forEach(mayBeTorn::add);
  }

  void read(Collection<SentRecord> got) {
    for (SentRecord record : got) {
      Violation.unless(
          record.transaction() == null || record.transaction().asked.contains(Outcome.COMMIT),
          this,
          () -> "a reader of " + record.partition() + " got the uncommitted " + record);
    }
  }

  /** Given all that a partition without compaction or retention has in the end. */
  public void readAll(TopicPartition partition, Collection<SentRecord> got) {
    transactions.stream()
        .filter(it -> it.hasEndedIn(Outcome.COMMIT) && !mayBeTorn.contains(it))
        .flatMap(it -> it.records.stream())
        .filter(it -> it.partition().equals(partition))
        .forEach(it -> Violation.unless(got.contains(it), this, () -> partition + " lacks " + it));
  }
}
