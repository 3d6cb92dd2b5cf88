package dev.baton.storage.packs;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.run.Mark;
import dev.baton.storage.run.Reference;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import dev.baton.storage.run.RunSearch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The layout of a pack. Runs are sorted by partition and offset.
 *
 * <pre>
 * pack:      header(directoryPosition runCount) (partition:8 block* indexEntry*)* directory crc:4
 * directory: (partition:8 firstOffset:8 firstPosition:8 endOffset:8 endPosition:8 maxTimestamp:8
 *             indexEntries:4)*
 * </pre>
 *
 * Only a start that cannot read the directory needs the partition before each run. Earlier builds
 * neither write nor notice it.
 */
public final class Pack {
  private static final Logger LOG = LoggerFactory.getLogger(Pack.class);

  public static final String SUFFIX = ".pack";
  static final String DAMAGED = ".damaged";
  static final int HEADER_BYTES = FileKind.headerBytes(2);
  private static final int DIRECTORY_ENTRY_BYTES = 52;
  private static final int LABEL_BYTES = Long.BYTES;

  private Pack() {}

  public static RunFile file(long number) {
    String name = number + SUFFIX;
    return new RunFile(number, name, name);
  }

  /** Returns where the run begins. */
  static long writeLabel(DiskFile file, long position, PartitionId partition) throws IOException {
    file.write(position, ByteBuffer.allocate(LABEL_BYTES).putLong(0, partition.packed()));
    return position + LABEL_BYTES;
  }

  static void writeDirectory(DiskFile file, long position, List<Run> runs) throws IOException {
    var out = ByteBuffer.allocate(directoryBytes(runs.size()));
    for (Run run : runs) {
      out.putLong(run.partition().packed()).putLong(run.firstOffset()).putLong(run.firstPosition());
      out.putLong(run.endOffset()).putLong(run.end().position());
      out.putLong(run.end().maxTimestampBefore()).putInt(run.indexEntries());
    }
    file.write(position, Checksums.seal(out, position));
    file.write(0, FileKind.PACK.header(position, runs.size()));
  }

  /**
   * Gives the runs of each file whose name is a number and the suffix, and of each file of
   * references, lowest number first. It deletes drafts, and sets aside the files in which it finds
   * no run.
   *
   * @return a number above all of theirs
   */
  static long recoverAll(Disk folder, List<String> names, String suffix, Consumer<List<Run>> use)
      throws IOException {
    var pattern =
        Pattern.compile(
            "(\\d{1,18})(?:%s|%s)(\\.damaged)?"
                .formatted(Pattern.quote(suffix), Pattern.quote(Reference.SUFFIX)));
    var packs = new TreeMap<Long, RunFile>();
    long nextNumber = 0;
    for (String name : names) {
      var parts = pattern.matcher(name);
      if (parts.matches()) {
        long number = Long.parseLong(parts.group(1));
        nextNumber = Math.max(nextNumber, number + 1);
        if (parts.group(2) == null) {
          packs.put(number, new RunFile(number, name, name));
        }
      } else if (name.endsWith(FileKind.draftOf(suffix))
          || name.endsWith(FileKind.draftOf(Reference.SUFFIX))) {
        folder.delete(name);
      }
    }
    for (RunFile pack : packs.values()) {
      try {
        use.accept(readDirectory(folder, pack));
      } catch (DamagedFileException damage) {
        List<Run> found = search(folder, pack);
        if (found.isEmpty()) {
          LOG.warn("Setting a file aside in {}: {}", folder, damage.getMessage());
          folder.rename(pack.name(), pack.name() + DAMAGED);
        } else {
          LOG.warn(
              "Using the {} runs that are left in {}: {}",
              found.size(),
              folder,
              damage.getMessage());
          use.accept(found);
        }
      }
    }
    return nextNumber;
  }

  /** Why a start could not read the directory, if it could not. */
  public static Optional<String> findDamage(Disk folder, RunFile pack) throws IOException {
    try {
      readDirectory(folder, pack);
      return Optional.empty();
    } catch (DamagedFileException | NoSuchFileException damage) {
      return Optional.of(String.valueOf(damage.getMessage()));
    }
  }

  private static List<Run> readDirectory(Disk folder, RunFile pack) throws IOException {
    ByteBuffer header = FileKind.PACK.load(folder, pack.name());
    try (DiskFile file = folder.open(pack.name())) {
      return directoryAt(file, pack, header.getLong(), (int) header.getLong())
          .orElseThrow(
              () -> new DamagedFileException("file " + pack.name() + " has a damaged directory"));
    }
  }

  private static List<Run> search(Disk folder, RunFile pack) throws IOException {
    try (DiskFile file = folder.open(pack.name())) {
      Optional<List<Run>> listed = directoryAtTheEnd(file, pack);
      return listed.isPresent() ? listed.get() : followRuns(file, pack);
    }
  }

  /** Goes back through its entries, whose runs begin ever earlier, to that of the first run. */
  private static Optional<List<Run>> directoryAtTheEnd(DiskFile file, RunFile pack)
      throws IOException {
    long size = file.size();
    long later = size;
    for (int count = 1; directoryBytes(count) < size; count++) {
      long position = size - directoryBytes(count);
      long runAt = file.read(position + 2 * Long.BYTES, Long.BYTES).getLong();
      if (runAt >= later) {
        break;
      } else if (runAt <= HEADER_BYTES + LABEL_BYTES) {
        return directoryAt(file, pack, position, count);
      }
      later = runAt;
    }
    return Optional.empty();
  }

  /** It stops at the first break, beyond which a client's bytes could pass for a run. */
  private static List<Run> followRuns(DiskFile file, RunFile pack) throws IOException {
    var runs = new ArrayList<Run>();
    long at = HEADER_BYTES;
    while (at + LABEL_BYTES < file.size()) {
      PartitionId partition = PartitionId.unpack(file.read(at, LABEL_BYTES).getLong());
      Optional<Run> run = RunSearch.at(file, pack, partition, at + LABEL_BYTES);
      if (run.isEmpty()) {
        break;
      }
      runs.add(run.get());
      at = run.get().indexEndPosition();
    }
    return runs;
  }

  private static Optional<List<Run>> directoryAt(
      DiskFile file, RunFile pack, long position, int count) throws IOException {
    ByteBuffer in = file.read(position, directoryBytes(count));
    if (!Checksums.isSealed(in, directoryBytes(count), position)) {
      return Optional.empty();
    }
    var runs = new ArrayList<Run>(count);
    for (int i = 0; i < count; i++) {
      Run start = Run.empty(pack, PartitionId.unpack(in.getLong()), in.getLong(), in.getLong());
      var end = new Mark(in.getLong(), in.getLong(), in.getLong());
      runs.add(start.with(end, end.position(), in.getInt()));
    }
    return Optional.of(runs);
  }

  private static int directoryBytes(int runs) {
    return runs * DIRECTORY_ENTRY_BYTES + Checksums.BYTES;
  }
}
