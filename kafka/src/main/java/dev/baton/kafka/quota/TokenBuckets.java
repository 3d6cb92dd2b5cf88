package dev.baton.kafka.quota;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The buckets of a node's most recent tenants. All client loops share them. */
public final class TokenBuckets {
  /** Past this, the tenant that has been quiet for longest is forgotten, and may burst again. */
  static final int MAX_BUCKETS = 20_000;

  private final SequencedMap<String, TokenBucket> byTenant = new LinkedHashMap<>();

  public synchronized TokenBucket of(QuotaTable.Limit limit, long nowMs) {
    TokenBucket bucket = byTenant.get(limit.tenant());
    if (bucket == null) {
      bucket = new TokenBucket(limit.unitsPerMs(), nowMs);
    }
    bucket.setRate(limit.unitsPerMs(), nowMs);
    byTenant.putLast(limit.tenant(), bucket);
    if (byTenant.size() > MAX_BUCKETS) {
      byTenant.pollFirstEntry();
    }
    return bucket;
  }
}
