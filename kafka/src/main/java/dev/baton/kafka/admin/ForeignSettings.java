package dev.baton.kafka.admin;

import dev.baton.core.api.Catalog;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.HostPattern;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.quota.Quota;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.quota.ClientQuotaEntity;

/** Puts the configs and ACLs of a real Kafka cluster into the catalog's form. */
public final class ForeignSettings {
  /** {@code refused} has a reason for each config that Baton would not honour. */
  public record Sorted(Map<String, String> accepted, List<String> refused) {}

  /** Earlier releases of Kafka allow segments of under 1 MiB, and their topics outlive upgrades. */
  private static final ConfigKey ANY_SEGMENT =
      new ConfigKey(
          CleanupPolicy.SEGMENT_BYTES, ConfigDef.Type.INT, "", ConfigDef.Range.atLeast(1));

  private ForeignSettings() {}

  /** For a topic of that replication factor, in a cluster of that many nodes. */
  public static Sorted ofTopic(
      Catalog catalog, int replicas, int nodes, Map<String, String> given) {
    var rules = new TopicConfigs(catalog, Topic.newBuilder().setReplicas(replicas).build(), nodes);
    return sort(
        given,
        (name, value) ->
            name.equals(ANY_SEGMENT.name())
                ? ANY_SEGMENT.parse(value)
                : rules.checkValue(name, value));
  }

  /** What is accepted has the name under which the realm's configs keep it. */
  public static Sorted ofGroup(Catalog catalog, String group, Map<String, String> given) {
    var rules = new GroupConfigs(catalog, new RealmConfigs(catalog, 1), group);
    Sorted sorted = sort(given, (name, value) -> rules.key(name).parse(value));
    String timeout = sorted.accepted().get(RealmSettings.SESSION_TIMEOUT);
    return new Sorted(
        timeout == null ? Map.of() : Map.of(RealmSettings.sessionTimeoutOf(group), timeout),
        sorted.refused());
  }

  private static Sorted sort(Map<String, String> given, BinaryOperator<String> check) {
    var sorted = new Sorted(new TreeMap<>(), new ArrayList<>());
    new TreeMap<>(given)
        .forEach(
            (name, value) -> {
              try {
                sorted.accepted().put(name, check.apply(name, value));
              } catch (InvalidConfigurationException e) {
                sorted.refused().add(String.valueOf(e.getMessage()));
              }
            });
    return sorted;
  }

  /** Gives them as the realm's configs. */
  public static Sorted ofQuotas(ClientQuotaEntity entity, Map<String, Double> given) {
    var sorted = new Sorted(new TreeMap<>(), new ArrayList<>());
    given.forEach(
        (key, value) -> {
          try {
            Quota quota = Quota.checked(key, entity.entries());
            sorted.accepted().put(quota.storedName(), quota.storedValue(value));
          } catch (InvalidRequestException e) {
            sorted.refused().add(entity.entries() + ": " + e.getMessage());
          }
        });
    return sorted;
  }

  /** Whether a topic that does not set this config has that value on Baton, whatever its size. */
  public static boolean isDefault(String name, String value) {
    ConfigKey key = TopicConfigKeys.all().get(name);
    return key != null && key.defaultValue().equals(value);
  }

  /**
   * Nothing for an ACL that Kafka never matches. It compares a host with the client's address as
   * text, and takes it for a CIDR range only from 4.4 on.
   */
  public static Optional<Acl> ofAcl(AclBinding binding, boolean matchesRanges) {
    String host = binding.entry().host();
    try {
      var _ = HostPattern.parse(host);
      boolean canMatch =
          host.contains("/")
              ? matchesRanges
              : host.equals("*") || InetAddress.ofLiteral(host).getHostAddress().equals(host);
      return canMatch ? Optional.of(Acls.of(binding)) : Optional.empty();
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
