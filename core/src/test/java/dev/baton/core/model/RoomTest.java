package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.NodeState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoomTest {
  @ParameterizedTest
  @CsvSource({"90, 60", "20, 25", "5, 80"})
  void aLoopThatIsLaterThanItsWorkExplainsIsShort(int busyPercent, int lagMs) {
    var node = NodeState.newBuilder().setBusyPercent(busyPercent).setLagMs(lagMs).build();

    assertThat(Room.of(node).isShort()).isTrue();
  }

  /** The figures are those of real nodes, of which the last had lost half of its cores. */
  @ParameterizedTest
  @CsvSource({"85, 1, false", "91, 4, false", "98, 4, true", "87, 14, true"})
  void aLoopThatGathersItsWorkIsNotFullForBeingOccupied(int occupied, int lagMs, boolean full) {
    var node = NodeState.newBuilder().setBusyPercent(60).setOccupiedPercent(occupied);

    assertThat(Room.of(node.setLagMs(lagMs).build()).isFull()).isEqualTo(full);
  }

  @Test
  void theScarcestResourceOfAnEarlierBuildDecides() {
    var node = NodeState.newBuilder().setBusyPercent(30).setRoundTripMs(100).setSyncMs(10);
    assertThat(Room.of(node.build())).isEqualTo(new Room(100, 90, 75));
    assertThat(Room.of(node.build()).isFull()).isFalse();

    assertThat(Room.of(node.setBacklogPercent(120).build()).isShort()).isTrue();
  }
}
