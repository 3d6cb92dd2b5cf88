package dev.baton.control.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.MovePlan;
import dev.baton.core.proto.ClientKind;
import dev.baton.core.proto.NodeCount;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientRisksTest {
  @Test
  void everyApplicationOfALibraryIsNamedOnce() {
    List<MovePlan.Client> clients =
        ClientRisks.among(
            List.of(node(List.of("dispatch", "tracking")), node(List.of("billing", "dispatch"))));

    assertThat(clients).hasSize(1);
    assertThat(clients.getFirst().connections()).isEqualTo(4);
    assertThat(clients.getFirst().clientIds()).containsExactly("billing", "dispatch", "tracking");
    assertThat(clients.getFirst().moreClientIds()).isFalse();
  }

  @Test
  void aListThatIsCutShortSaysSo() {
    List<String> ids = IntStream.range(0, MovePlan.Client.MAX_IDS).mapToObj(i -> "a" + i).toList();

    MovePlan.Client client = ClientRisks.among(List.of(node(ids), node(List.of("b")))).getFirst();

    assertThat(client.clientIds()).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(client.moreClientIds()).isTrue();
  }

  private static NodeCount node(List<String> clientIds) {
    return NodeCount.newBuilder()
        .addClients(
            ClientKind.newBuilder()
                .setProducesWithoutIdempotence(true)
                .setConnections(clientIds.size())
                .addAllClientIds(clientIds))
        .build();
  }
}
