package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.NodeState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeadroomTest {
  @ParameterizedTest
  @CsvSource({"0, 0, 100", "70, 25, 30", "90, 60, 0", "20, 25, 0", "5, 80, 0"})
  void aLoopThatIsLaterThanItsWorkExplainsHasNoCpuToSpare(int busyPercent, int lagMs, int cpu) {
    var node = NodeState.newBuilder().setBusyPercent(busyPercent).setLagMs(lagMs).build();

    assertThat(Headroom.of(node).cpu()).isEqualTo(cpu);
  }

  @Test
  void theScarcestResourceDecides() {
    var node = NodeState.newBuilder().setBusyPercent(30).setRoundTripMs(100).setSyncMs(10);
    assertThat(Headroom.of(node.build())).isEqualTo(new Headroom(70, 90, 75, 100));
    assertThat(Headroom.of(node.build()).hasRoom()).isTrue();

    assertThat(Headroom.of(node.setConnectionsPercent(90).build()).hasRoom()).isFalse();
    assertThat(Headroom.of(node.build()).isFull()).isFalse();

    assertThat(Headroom.of(node.setBacklogPercent(120).build()).isFull()).isTrue();
  }
}
