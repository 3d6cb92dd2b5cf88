package dev.baton.storage.packs;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.host.JournalCopies;
import dev.baton.storage.host.JournalCopies.Place;
import dev.baton.storage.host.StorageSettings.ReferenceLimits;
import dev.baton.storage.run.Unwritten;
import dev.baton.storage.run.Unwritten.Journaled;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which partitions of one write go to a file of references, and what that keeps of the journal. */
final class ReferencePlan {
  private final JournalCopies journal;
  private final Set<PartitionId> partitions = new HashSet<>();
  private final Map<Long, Place> places = new HashMap<>();
  private final SortedMap<Long, Long> endByFile = new TreeMap<>();
  private final Map<Long, Long> sizeByFile = new HashMap<>();
  private long bytes;
  private long fromPosition = Long.MAX_VALUE;
  private long toPosition;

  ReferencePlan(JournalCopies journal) {
    this.journal = journal;
  }

  /** Takes all of a partition's batches, as a small one must not part its run. */
  void add(List<Unwritten> ofPartition) {
    for (Unwritten unwritten : ofPartition) {
      for (Journaled batch : unwritten.journaled()) {
        Place place = journal.find(batch.position(), batch.payloadBytes());
        if (place != null) {
          partitions.add(unwritten.partition());
          places.put(batch.position(), place);
          endByFile.merge(place.file(), place.filePosition() + batch.payloadBytes(), Math::max);
          sizeByFile.put(place.file(), place.fileBytes());
          bytes += batch.payloadBytes();
          fromPosition = Math.min(fromPosition, batch.position());
          toPosition = Math.max(toPosition, batch.position() + batch.payloadBytes());
        }
      }
    }
  }

  /** Its first and last files are mostly shared with other writes, so those count for half. */
  boolean wastesLittle(ReferenceLimits limits) {
    long keptBytes = sizeByFile.values().stream().mapToLong(it -> it).sum();
    return bytes > 0
        && bytes * 100 >= limits.percent() * Math.max(toPosition - fromPosition, keptBytes / 2);
  }

  boolean has(PartitionId partition) {
    return partitions.contains(partition);
  }

  @Nullable Place placeOf(Journaled batch) {
    return places.get(batch.position());
  }

  /** By the number of each file, how much of it is needed. */
  SortedMap<Long, Long> endByFile() {
    return endByFile;
  }
}
