package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.BothSides;
import dev.baton.adopt.survey.OwnPort;
import dev.baton.core.proto.NodeInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegistrationsTest {
  @Test
  void aNodeHasTheRackInKafkaThatItsLeaderHintsGive() {
    NodeInfo node =
        NodeInfo.newBuilder().setId(11).setKafkaAddress("n11:9092").setZone("west").build();
    var port = new OwnPort(false, List.of());

    assertThat(Registrations.registration(node, 42, port, new BothSides().view()).rack())
        .isEqualTo("west");
  }
}
