package dev.baton.control.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Holdings.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In each test the lost cluster wrote the offsets below 30. */
class GapsTest {
  private static final PartitionId PARTITION = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);

  @Test
  void allBeforeTheLastGapIsLost() {
    assertThat(lostBefore(copy(40, 0, 10, 20, 40), copy(40, 20, 40))).isEqualTo(20);
  }

  @Test
  void copiesThatFillEachOthersHolesLoseNothing() {
    assertThat(lostBefore(copy(40, 0, 10, 20, 40), copy(40, 10, 20, 30, 40))).isZero();
  }

  @Test
  void aCopyWithAHoleThatAnswersLastCostsNoNewWrites() {
    assertThat(lostBefore(copy(41), copy(40, 30, 40))).isEqualTo(30);
  }

  @Test
  void aStrandedPartitionCanLoseAnyOfItsHistory() {
    assertThat(Gaps.trimFor(PARTITION, List.of(copy(40, 0, 30)), true).getBeforeOffset())
        .isEqualTo(40);
  }

  private static long lostBefore(Copy... latestFirst) {
    return Gaps.trimFor(PARTITION, List.of(latestFirst), false).getBeforeOffset();
  }

  private static Copy copy(long end, long... heldFromAndTo) {
    Span.Builder span = Span.newBuilder().setKey(PARTITION.packed()).setMovedEnd(30).setEnd(end);
    for (int i = 0; i < heldFromAndTo.length; i += 2) {
      span.addHeldBuilder().setFrom(heldFromAndTo[i]).setTo(heldFromAndTo[i + 1]);
    }
    return Copy.newBuilder().addSpans(span).build();
  }
}
