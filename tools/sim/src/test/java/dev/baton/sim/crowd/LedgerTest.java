package dev.baton.sim.crowd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.sim.world.Violation;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final int PARTITION = 4;

  private final Ledger ledger = new Ledger();
  private final int first = ledger.sent(0, PARTITION, 100);
  private final int second = ledger.sent(0, PARTITION, 200);

  @Test
  void aMessageIsOwedUntilItIsRead() {
    ledger.acknowledged(first, 0);
    ledger.acknowledged(second, 1);
    ledger.read(first, PARTITION, 0);
    assertThat(ledger.oldestUnreadMs()).isEqualTo(200);
    ledger.read(second, PARTITION, 1);
    assertThat(ledger.oldestUnreadMs()).isEqualTo(Ledger.NONE);
  }

  @Test
  void catchesASecondCopy() {
    ledger.read(first, PARTITION, 0);
    assertThatThrownBy(() -> ledger.read(first, PARTITION, 1)).isInstanceOf(Violation.class);
  }

  @Test
  void catchesAWrongOrder() {
    ledger.read(second, PARTITION, 0);
    assertThatThrownBy(() -> ledger.read(first, PARTITION, 1)).isInstanceOf(Violation.class);
  }

  @Test
  void catchesAWrongPartition() {
    assertThatThrownBy(() -> ledger.read(first, PARTITION + 1, 0)).isInstanceOf(Violation.class);
  }

  @Test
  void catchesAWrongOffsetWhicheverComesFirst() {
    ledger.acknowledged(first, 7);
    assertThatThrownBy(() -> ledger.read(first, PARTITION, 0)).isInstanceOf(Violation.class);
    ledger.read(second, PARTITION, 1);
    assertThatThrownBy(() -> ledger.acknowledged(second, 8)).isInstanceOf(Violation.class);
  }
}
