package dev.baton.core.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.leg.Quorum;
import dev.baton.core.proto.Leg;
import dev.baton.core.testing.TestRealm;
import org.junit.jupiter.api.Test;

class WriteBudgetTest {
  private static final int LIMIT_BYTES = 4 << 20;

  private final TestRealm realm = new TestRealm();
  private final WriteBudget budget = new WriteBudget(realm.start(1).host, LIMIT_BYTES);

  /** Small writes pass the line, so on a busy node some are always on their way. */
  @Test
  void aWriteThatNeedsTheWholeBudgetWaitsOnlyForOtherLargeOnes() {
    WriteBudget.Account small = write(100);
    WriteBudget.Account earlier = write(20_000);
    WriteBudget.Account whole = write(LIMIT_BYTES);
    WriteBudget.Account later = write(20_000);
    assertThat(whole.bytesHeld()).isZero();

    commit(earlier);

    assertThat(small.bytesHeld()).isEqualTo(100);
    assertThat(whole.bytesHeld()).isEqualTo(LIMIT_BYTES);
    assertThat(later.bytesHeld()).isZero();

    commit(whole);

    assertThat(later.bytesHeld()).isEqualTo(20_000);
  }

  private WriteBudget.Account write(long bytes) {
    WriteBudget.Account account =
        budget.new Account(new Quorum(Leg.getDefaultInstance()), WriteBudget.Wait.NONE);
    account.whenRoomFor(bytes, () -> account.take(bytes), () -> {});
    realm.settle();
    return account;
  }

  private void commit(WriteBudget.Account account) {
    account.giveBack(account.bytesHeld());
    realm.settle();
  }
}
