package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.ControlState;
import org.junit.jupiter.api.Test;

class FloorsTest {
  private static final PartitionId KEPT = new PartitionId(16, 7);
  private static final PartitionId DELETED = new PartitionId(17, 0);

  private final Floors floors = new Floors(ControlState.getDefaultInstance());

  @Test
  void aFloorOnlyRises() {
    floors.raise(KEPT, 3);
    floors.raise(KEPT, 2);

    assertThat(floors.of(KEPT)).isEqualTo(3);
    assertThat(floors.of(new PartitionId(16, 6))).isZero();
    assertThat(floors.of(new PartitionId(16, 8))).isZero();
  }

  @Test
  void aBarredTopicKeepsNoFloorsAndAdmitsNoLegAlsoAfterASnapshot() {
    floors.raise(KEPT, 3);
    floors.raise(DELETED, 2);
    floors.bar(DELETED.topic());
    floors.raise(DELETED, 4);
    var state = ControlState.newBuilder();
    floors.writeTo(state);
    var restored = new Floors(state.build());

    assertThat(state.getFloorsMap()).containsOnlyKeys(KEPT.packed());
    assertThat(restored.topics()).containsExactly(KEPT.topic());
    assertThat(restored.of(KEPT)).isEqualTo(3);
    assertThat(restored.of(DELETED)).isEqualTo(Long.MAX_VALUE);
  }
}
