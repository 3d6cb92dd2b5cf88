package dev.baton.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Queues;
import dev.baton.core.proto.Route;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeatLoansTest {
  /** Without two nodes of six, the load of the others grows by half. */
  @ParameterizedTest
  @CsvSource({"1, 60, true", "1, 80, false", "2, 50, true", "2, 60, false"})
  void aStandInNeedsRoomForItsPartOfTheWholeWave(int waveSize, int diskPercent, boolean lends) {
    var realm = new TestRealm();
    List<TestNode> nodes = IntStream.rangeClosed(1, 6).mapToObj(realm::start).toList();
    var queues = Queues.newBuilder().setDiskPercent(diskPercent);
    for (TestNode node : nodes) {
      NodeDirectory directory = node.host.directory();
      directory.setNodeState(directory.nodeState().toBuilder().setUsualQueues(queues));
    }
    realm.settle();
    Route route =
        Routes.first(
            new PartitionId(PartitionId.FIRST_USER_TOPIC, 0),
            Samples.leg(1, Samples.CLUSTER, List.of(1, 2, 3)));
    List<Integer> wave = List.of(3, 6).subList(0, waveSize);

    assertThat(SeatLoans.isOwed(nodes.getFirst().host.directory(), route, wave)).isEqualTo(lends);
  }
}
