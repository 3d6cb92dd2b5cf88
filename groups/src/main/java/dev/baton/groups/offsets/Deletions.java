package dev.baton.groups.offsets;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.groups.request.Moment;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The groups that this term has deleted. A late commit must not bring one back, so its deletion
 * counts as the last change of all its offsets. Earlier terms' deletions lie before this one's
 * start.
 */
final class Deletions {
  private static final int MAX_GROUPS = 1_024;

  /** As in a {@link Committer}. */
  record Deletion(long counter, long connection, Moment since) {}

  /** By the hash of the group's name, which may be long. The oldest is first. */
  private final SequencedMap<Long, Deletion> recent = new LinkedHashMap<>();

  /** Stands for all that are forgotten, which can only make a request look older than it is. */
  private Deletion earlier = new Deletion(0, 0, Moment.EARLIEST);

  void add(String group, Deletion deletion) {
    recent.putLast(hash(group), deletion);
    if (recent.size() > MAX_GROUPS) {
      Deletion oldest = recent.pollFirstEntry().getValue();
      earlier = new Deletion(oldest.counter(), 0, earlier.since().orLater(oldest.since()));
    }
  }

  Deletion of(String group) {
    return recent.isEmpty() ? earlier : recent.getOrDefault(hash(group), earlier);
  }

  private static long hash(String group) {
    return Hashing.xxh3_64().hashCharsToLong(group);
  }
}
