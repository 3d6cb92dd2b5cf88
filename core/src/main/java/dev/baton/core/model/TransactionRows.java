package dev.baton.core.model;

import com.google.protobuf.ByteString;
import java.util.Map;

/** The rows that group shards keep for transactions. Each of these has its own part of the heap. */
public enum TransactionRows {
  /** One for each transactional id, in the shard of its name. */
  IDS,

  /** One for each id that has sent offsets, in their group's shard. */
  COMMITTERS,

  /** Those of either kind whose transaction has yet to complete. */
  BUSY;

  public static final ByteString IDS_PREFIX = ByteString.fromHex("ff0f");
  public static final ByteString COMMITTERS_PREFIX = ByteString.fromHex("ff10");

  /** The busy ones are among the others. */
  public static long total(Map<TransactionRows, Long> bytes) {
    return bytes.getOrDefault(IDS, 0L) + bytes.getOrDefault(COMMITTERS, 0L);
  }
}
