package dev.baton.storage.segments;

import dev.baton.core.model.PartitionId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The partitions whose files have been read lately. Most consumers are served from the store's
 * buffer, so only these partitions gain from the page cache. Any thread may note a read.
 */
final class FileReaders {
  /** A reader that works between its fetches may miss some writes, and still be there. */
  private static final int WRITES_REMEMBERED = 8;

  private final Map<PartitionId, Integer> writesSinceRead = new ConcurrentHashMap<>();

  void noteRead(PartitionId partition) {
    writesSinceRead.put(partition, 0);
  }

  void beforeWrite() {
    writesSinceRead.replaceAll((_, writes) -> writes + 1);
    writesSinceRead.values().removeIf(writes -> writes > WRITES_REMEMBERED);
  }

  boolean areBehindOn(PartitionId partition) {
    return writesSinceRead.containsKey(partition);
  }
}
