package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.BothSides;
import dev.baton.adopt.survey.OwnListeners;
import dev.baton.core.proto.NodeInfo;
import dev.baton.kafka.listener.Listener;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.BrokerRegistrationRequestData;
import org.junit.jupiter.api.Test;

class RegistrationsTest {
  @Test
  void aNodeHasTheRackInKafkaThatItsLeaderHintsGive() {
    assertThat(registration().rack()).isEqualTo("west");
  }

  @Test
  void aNodeFitsAStaticAndADynamicQuorum() {
    var claimed = registration().features().find("kraft.version");

    assertThat(claimed.minSupportedVersion()).isZero();
    assertThat(claimed.maxSupportedVersion()).isOne();
  }

  private static BrokerRegistrationRequestData registration() {
    NodeInfo node =
        NodeInfo.newBuilder().setId(11).setKafkaAddress("n11:9092").setZone("west").build();
    var listeners =
        new OwnListeners(List.of(Listener.open(new InetSocketAddress(0)).info()), Map.of());
    return Registrations.registration(node, 42, listeners, new BothSides().view());
  }
}
