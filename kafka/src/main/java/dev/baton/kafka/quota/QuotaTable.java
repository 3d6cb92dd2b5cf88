package dev.baton.kafka.quota;

import static dev.baton.kafka.quota.Quota.DEFAULT;
import static org.apache.kafka.common.quota.ClientQuotaEntity.CLIENT_ID;
import static org.apache.kafka.common.quota.ClientQuotaEntity.IP;
import static org.apache.kafka.common.quota.ClientQuotaEntity.USER;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The quotas that the catalog has at one moment. */
public record QuotaTable(Map<Quota, Double> values) {
  /** Every client loop reads them all again after a change. */
  public static final int MAX_QUOTAS = 10_000;

  /**
   * What binds a client.
   *
   * @param tenant names all whom it shares the rate with. A default gives each name a rate of its
   *     own
   */
  public record Limit(String tenant, double unitsPerMs) {}

  public static QuotaTable in(Map<String, String> realmConfigs) {
    var values = new HashMap<Quota, Double>();
    realmConfigs.forEach(
        (name, value) -> {
          if (Quota.isStoredAs(name)) {
            values.put(Quota.storedAs(name), Double.valueOf(value));
          }
        });
    return new QuotaTable(values);
  }

  /** By Kafka's precedence, which is settled for each kind by itself. */
  public @Nullable Limit limitOf(QuotaKind kind, String user, String clientId) {
    // A client chooses its id, which can have 32 KiB. One that is cut here matches no name.
    String id = clientId.substring(0, Math.min(clientId.length(), Quota.MAX_NAME_CHARS + 1));
    return firstOf(
        kind,
        List.of(
            Map.of(USER, user, CLIENT_ID, id),
            Map.of(USER, user, CLIENT_ID, DEFAULT),
            Map.of(USER, user),
            Map.of(USER, DEFAULT, CLIENT_ID, id),
            Map.of(USER, DEFAULT, CLIENT_ID, DEFAULT),
            Map.of(USER, DEFAULT),
            Map.of(CLIENT_ID, id),
            Map.of(CLIENT_ID, DEFAULT)));
  }

  public @Nullable Limit limitOf(InetAddress address) {
    return firstOf(
        QuotaKind.CONNECTION, List.of(Map.of(IP, address.getHostAddress()), Map.of(IP, DEFAULT)));
  }

  /** The first entity has all of the client's own names. */
  private @Nullable Limit firstOf(QuotaKind kind, List<Map<String, String>> entities) {
    for (Map<String, String> entity : entities) {
      Double value = values.get(new Quota(kind, entity));
      if (value != null) {
        var names = new HashMap<>(entities.getFirst());
        names.keySet().retainAll(entity.keySet());
        return new Limit(new Quota(kind, names).storedName(), kind.unitsPerMs(value));
      }
    }
    return null;
  }
}
