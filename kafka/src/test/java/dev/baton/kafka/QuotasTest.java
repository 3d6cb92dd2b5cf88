package dev.baton.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterClientQuotasOptions;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaAlteration.Op;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.quota.ClientQuotaFilterComponent;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Setting and reading quotas with Kafka's admin client. */
class QuotasTest extends OnFakeRealm {
  private static final String RATE = "producer_byte_rate";
  private static final String DIALS = "connection_creation_rate";
  private static final ClientQuotaEntity ANN = entity("user", "ann");
  private static final ClientQuotaEntity ANY_USER = entity("user", null);
  private static final ClientQuotaEntity APP =
      new ClientQuotaEntity(Map.of("user", "ann", "client-id", "app"));

  @AutoClose
  private final Admin admin = Admin.create(Map.of("bootstrap.servers", realm.old.bootstrap()));

  static AlterClientQuotasRequestData setting(String key, double value, Map<String, String> who) {
    var entry = new AlterClientQuotasRequestData.EntryData();
    who.forEach(
        (type, name) -> {
          var part = new AlterClientQuotasRequestData.EntityData();
          entry.entity().add(part.setEntityType(type).setEntityName(name));
        });
    entry.ops().add(new AlterClientQuotasRequestData.OpData().setKey(key).setValue(value));
    return new AlterClientQuotasRequestData().setEntries(List.of(entry));
  }

  private static ClientQuotaEntity entity(String type, String name) {
    return new ClientQuotaEntity(Collections.singletonMap(type, name));
  }

  private static ClientQuotaAlteration change(ClientQuotaEntity entity, String key, Double value) {
    return new ClientQuotaAlteration(entity, List.of(new Op(key, value)));
  }

  private void alter(ClientQuotaAlteration... changes) throws Exception {
    admin.alterClientQuotas(List.of(changes)).all().get();
  }

  private Map<ClientQuotaEntity, Map<String, Double>> find(ClientQuotaFilter filter)
      throws Exception {
    return admin.describeClientQuotas(filter).entities().get();
  }

  @Test
  void quotasAreSetFoundAuditedAndRemoved() throws Exception {
    alter(change(ANN, RATE, 1.0), change(ANY_USER, RATE, 2.0), change(APP, RATE, 3.0));
    alter(change(entity("ip", "::1"), DIALS, 4.0), change(ANN, "request_percentage", 0.5));

    var ann = List.of(ClientQuotaFilterComponent.ofEntity("user", "ann"));
    assertThat(find(ClientQuotaFilter.containsOnly(ann)))
        .isEqualTo(Map.of(ANN, Map.of(RATE, 1.0, "request_percentage", 0.5)));
    assertThat(find(ClientQuotaFilter.contains(ann))).containsOnlyKeys(ANN, APP);
    var fallback = List.of(ClientQuotaFilterComponent.ofDefaultEntity("user"));
    assertThat(find(ClientQuotaFilter.contains(fallback))).containsOnlyKeys(ANY_USER);
    var users = List.of(ClientQuotaFilterComponent.ofEntityType("user"));
    assertThat(find(ClientQuotaFilter.containsOnly(users))).containsOnlyKeys(ANN, ANY_USER);
    var address = List.of(ClientQuotaFilterComponent.ofEntity("ip", "0::0:1"));
    assertThat(find(ClientQuotaFilter.contains(address))).containsValue(Map.of(DIALS, 4.0));

    alter(change(APP, RATE, null));
    assertThat(find(ClientQuotaFilter.all())).hasSize(3).doesNotContainKey(APP);
    // The admin client picks either node.
    var audit = new StringBuilder();
    for (var node : List.of(realm.old, realm.fresh)) {
      realm.get(() -> List.copyOf(node.audited)).forEach(it -> audit.append(it.getBody()));
    }
    assertThat(audit.toString())
        .contains("\"removed\":\"[quota/producer_byte_rate/client-id=app/user=ann]\"");
  }

  @Test
  void eachBadEntryIsRefusedWithItsCauseAndTheGoodOneIsMade() throws Exception {
    Map<ClientQuotaAlteration, String> causes =
        Map.of(
            change(ANN, RATE, 0.0),
            "above 0",
            change(ANN, RATE, Double.NaN),
            "above 0",
            change(ANN, RATE, 1.5),
            "whole number",
            change(ANN, "controller_mutation_rate", 1.0),
            "no quota controller_mutation_rate",
            change(entity("team", "a"), RATE, 1.0),
            "not by team",
            change(entity("user", ""), RATE, 1.0),
            "1 to 255 characters",
            change(entity("ip", "::1"), RATE, 1.0),
            "has only a " + DIALS,
            change(entity("ip", "a.example"), DIALS, 1.0),
            "not an IP address",
            new ClientQuotaAlteration(ANN, List.of(new Op(RATE, 1.0), new Op(RATE, 2.0))),
            "twice");
    causes.forEach(
        (bad, cause) ->
            assertThatThrownBy(() -> alter(bad, change(APP, RATE, 1.0)))
                .hasCauseInstanceOf(InvalidRequestException.class)
                .hasMessageContaining(cause));
    assertThat(find(ClientQuotaFilter.all())).containsOnlyKeys(APP);
  }

  @Test
  void nothingIsStoredByATrial() throws Exception {
    var trial = new AlterClientQuotasOptions().validateOnly(true);
    admin.alterClientQuotas(List.of(change(ANN, RATE, 1.0)), trial).all().get();

    assertThat(find(ClientQuotaFilter.all())).isEmpty();
  }
}
