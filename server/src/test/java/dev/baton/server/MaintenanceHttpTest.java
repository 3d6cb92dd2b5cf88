package dev.baton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.server.admin.AdminPort;
import dev.baton.server.admin.AdminRoute;
import dev.baton.server.admin.HttpCall;
import dev.baton.server.net.Address;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaintenanceHttpTest {
  @AutoClose private final FakeAdminNode node = new FakeAdminNode();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DRAIN         | {"nodes": []}
          DRAIN         | {"nodes": ["1001"]}
          DECOMMISSION  | {"node": 1001}
          DECOMMISSION  | {"nodes": [1001], "step": "end"}
          RAISE_LEVEL   | {"level": -1}
          START_UPGRADE | {"driver": "a"}
          HALT_UPGRADE  | {"driver": "a", "reason": "two\\nlines"}
          """)
  void aMalformedRequestNeverReachesTheCore(AdminRoute route, String body) throws IOException {
    assertThat(send(route, Loopback.SECRET, body)).isEqualTo(400);
    assertThat(node.asked).isEmpty();
  }

  @Test
  void anUpgradeHasDefaults() throws IOException {
    send(AdminRoute.START_UPGRADE, Loopback.SECRET, "{\"driver\": \"a\", \"cluster\": \"main\"}");

    assertThat(node.asked).containsExactly(new UpgradeRequest("a", "main", "", false, 600_000));
  }

  @Test
  void advancingNeedsAnOperatorButIsNotRecorded() throws IOException {
    String body = "{\"driver\": \"a\"}";

    assertThat(send(AdminRoute.ADVANCE_UPGRADE, FakeAdminNode.VIEWERS_SECRET, body)).isEqualTo(403);
    assertThat(send(AdminRoute.ADVANCE_UPGRADE, Loopback.SECRET, body)).isEqualTo(200);
    assertThat(node.audit.saved).isEmpty();
  }

  private int send(AdminRoute route, String secret, String body) throws IOException {
    var address = Address.parse(Loopback.address(node.port));
    return HttpCall.send(
            new AdminPort(address, null), null, route, secret, body.getBytes(UTF_8), 30_000)
        .code();
  }
}
