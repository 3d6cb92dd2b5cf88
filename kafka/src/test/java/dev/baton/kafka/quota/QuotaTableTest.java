package dev.baton.kafka.quota;

import static dev.baton.kafka.quota.Quota.DEFAULT;
import static dev.baton.kafka.quota.QuotaKind.FETCH;
import static dev.baton.kafka.quota.QuotaKind.PRODUCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QuotaTableTest {
  private final Map<String, String> configs = new HashMap<>(Map.of("retention.ms", "5"));

  private void set(Map<String, String> entity, int perMs) {
    var quota = new Quota(PRODUCE, entity);
    configs.put(quota.storedName(), quota.storedValue(perMs * 1_000.0));
  }

  private QuotaTable.Limit limitOf(String user, String clientId) {
    return QuotaTable.in(configs).limitOf(PRODUCE, user, clientId);
  }

  @Test
  void eachOfKafkasLevelsOverridesThoseBelowIt() {
    List<Map<String, String>> weakestFirst =
        List.of(
            Map.of("client-id", DEFAULT),
            Map.of("client-id", "app"),
            Map.of("user", DEFAULT),
            Map.of("user", DEFAULT, "client-id", DEFAULT),
            Map.of("user", DEFAULT, "client-id", "app"),
            Map.of("user", "ann"),
            Map.of("user", "ann", "client-id", DEFAULT),
            Map.of("user", "ann", "client-id", "app"));
    for (int level = 0; level < weakestFirst.size(); level++) {
      set(weakestFirst.get(level), level + 1);
      assertThat(limitOf("ann", "app").unitsPerMs()).isEqualTo(level + 1);
    }
    assertThat(limitOf("bob", "app").unitsPerMs()).isEqualTo(5);
    assertThat(limitOf("bob", "").unitsPerMs()).isEqualTo(4);
    assertThat(QuotaTable.in(configs).limitOf(FETCH, "ann", "app")).isNull();
  }

  @Test
  void aUsersClientsShareItsQuotaAndADefaultGivesEachUserItsOwn() {
    set(Map.of("user", DEFAULT), 1);
    assertThat(limitOf("ann", "a")).isEqualTo(limitOf("ann", "b"));
    assertThat(limitOf("ann", "a")).isNotEqualTo(limitOf("bob", "a"));
  }

  @Test
  void aNameCannotPassForAnotherEntity() {
    set(Map.of("client-id", "a/user=CN=é +%"), 1);
    assertThat(limitOf("ann", "a/user=CN=é +%")).isNotNull();
    assertThat(limitOf("CN=é +%", "a")).isNull();
  }

  @Test
  void aNodeForgetsTheTenantsThatHaveBeenQuietForLongest() {
    var buckets = new TokenBuckets();
    var busy = new QuotaTable.Limit("busy", 1);
    var quiet = new QuotaTable.Limit("quiet", 1);
    buckets.of(busy, 0).take(1e9, 0);
    buckets.of(quiet, 0).take(1e9, 0);
    for (int i = 0; i < TokenBuckets.MAX_BUCKETS; i++) {
      buckets.of(new QuotaTable.Limit("" + i, 1), 0);
      assertThat(buckets.of(busy, 0).debtMs(0)).isEqualTo(TokenBucket.LONGEST_DEBT_MS);
    }
    assertThat(buckets.of(quiet, 0).debtMs(0)).isZero();
  }

  @Test
  void loweringAQuotaMakesNoDebtOfWhatWasWithinIt() {
    var bucket = new TokenBucket(1_000, 0);
    assertThat(bucket.take(1_000.0 * TokenBucket.BURST_MS, 0)).isZero();
    bucket.setRate(1, 0);
    assertThat(bucket.take(500, 0)).isEqualTo(500);
    assertThat(bucket.debtMs(200)).isEqualTo(300);
  }
}
