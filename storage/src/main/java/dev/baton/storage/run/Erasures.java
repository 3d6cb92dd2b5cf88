package dev.baton.storage.run;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.FileKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The removals that outlast a restart. Each says that the files below some number hold nothing of a
 * partition from some offset on. Only abandoning a cluster makes any, so most stores have none.
 */
public final class Erasures {
  /** All of a partition from an offset on. */
  public record Cut(PartitionId partition, long fromOffset) {}

  private static final String FILE = "erasures";
  private static final int FIELDS = 3;

  private final Disk folder;

  /** By partition and offset, the first file that the cut spares. */
  private final SortedMap<PartitionId, SortedMap<Long, Long>> cuts = new TreeMap<>();

  Erasures(Disk folder) throws IOException {
    this.folder = folder;
    if (exists(folder)) {
      try {
        ByteBuffer fields = FileKind.ERASURES.load(folder, FILE);
        while (fields.hasRemaining()) {
          put(new Cut(PartitionId.unpack(fields.getLong()), fields.getLong()), fields.getLong());
        }
      } catch (DamagedFileException damage) {
        // Without it, erased records would be served under offsets that have been used again.
        throw new IOException(
            folder + " has a damaged erasures file: empty the data folder to start the node blank",
            damage);
      }
    }
  }

  /** Listing the folder would take long, as a store may have a quarter of a million files. */
  private static boolean exists(Disk folder) throws IOException {
    try (var _ = folder.open(FILE)) {
      return true;
    } catch (NoSuchFileException missing) {
      return false;
    }
  }

  /** No new file may have a lower number, even if all the old ones are gone. */
  public synchronized long firstSparedFile() {
    return cuts.values().stream().flatMap(it -> it.values().stream()).reduce(0L, Math::max);
  }

  /** The offset from which the run's file is void, or {@link Long#MAX_VALUE}. */
  public synchronized long voidFrom(Run run) {
    SortedMap<Long, Long> ofPartition = cuts.get(run.partition());
    if (ofPartition != null) {
      for (Map.Entry<Long, Long> cut : ofPartition.entrySet()) {
        if (run.file().number() < cut.getValue()) {
          return cut.getKey();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  synchronized void add(List<Cut> added, long firstSparedFile) throws IOException {
    added.forEach(cut -> put(cut, firstSparedFile));
    FileKind.save(folder, FILE, encode());
  }

  synchronized void mend() throws IOException {
    if (!cuts.isEmpty()) {
      FileKind.mend(folder, FILE, encode());
    }
  }

  private ByteBuffer encode() {
    int count = cuts.values().stream().mapToInt(Map::size).sum();
    var fields = ByteBuffer.allocate(count * FIELDS * Long.BYTES);
    cuts.forEach(
        (partition, ofPartition) ->
            ofPartition.forEach(
                (offset, file) ->
                    fields.putLong(partition.packed()).putLong(offset).putLong(file)));
    return FileKind.ERASURES.header(fields.flip());
  }

  private void put(Cut cut, long firstSparedFile) {
    cuts.computeIfAbsent(cut.partition(), _ -> new TreeMap<>())
        .put(cut.fromOffset(), firstSparedFile);
  }
}
