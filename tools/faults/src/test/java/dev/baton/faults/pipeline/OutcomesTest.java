package dev.baton.faults.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.junit.jupiter.api.Test;

class OutcomesTest {
  private final Outcomes outcomes = new Outcomes();

  @Test
  void onlyOffsetsThatTheFirstRebalancesRefusedAreExcused() {
    outcomes.failed(new CommitFailedException("early"));
    outcomes.failed(new IllegalStateException("other"));
    outcomes.groupHasFormed();
    outcomes.failed(new CommitFailedException("late"));

    assertThat(outcomes.errors()).hasSize(2).noneMatch(error -> error.endsWith("early"));
  }

  @Test
  void aCommitThatGotNoAnswerMayAppearOrNot() {
    long first = askToCommit();
    long second = askToCommit();

    assertThat(outcomes.violations(1, postingsOf(first))).isEmpty();
    assertThat(outcomes.violations(1, postingsOf(second))).isEmpty();
  }

  @Test
  void aTransferThatIsDoubledTornOrMissingIsFound() {
    long first = askToCommit();
    long second = askToCommit();
    List<Posting> both = postingsOf(first, second);

    for (var read : List.of(both, both.subList(0, 2), both.subList(1, 4), both.subList(0, 0))) {
      assertThat(outcomes.violations(1, read)).singleElement().asString().contains("counted once");
    }
  }

  @Test
  void anAbortedRecordInPlaceOfACommittedOneIsFound() {
    long aborted = outcomes.begin();
    outcomes.committed(askToCommit(), 0);

    assertThat(outcomes.violations(1, postingsOf(aborted)))
        .anyMatch(it -> it.contains("nobody asked to commit"))
        .anyMatch(it -> it.contains("was not read"));
  }

  private long askToCommit() {
    long transaction = outcomes.begin();
    outcomes.askToCommit(transaction);
    return transaction;
  }

  private static List<Posting> postingsOf(long... transactions) {
    return Arrays.stream(transactions)
        .boxed()
        .flatMap(it -> Stream.of(Posting.Kind.values()).map(kind -> new Posting(0, kind, it)))
        .toList();
  }
}
