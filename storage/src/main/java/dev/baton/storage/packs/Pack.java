package dev.baton.storage.packs;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.run.Mark;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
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
 * pack:      header(directoryPosition runCount) (block* indexEntry*)* directory crc:4
 * directory: (partition:8 firstOffset:8 firstPosition:8 endOffset:8 endPosition:8 maxTimestamp:8
 *             indexEntries:4)*
 * </pre>
 */
public final class Pack {
  private static final Logger LOG = LoggerFactory.getLogger(Pack.class);

  static final String SUFFIX = ".pack";
  static final int HEADER_BYTES = FileKind.headerBytes(2);
  private static final int DIRECTORY_ENTRY_BYTES = 52;

  private Pack() {}

  static RunFile file(long number) {
    String name = number + SUFFIX;
    return new RunFile(number, name, name);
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
   * Gives the runs of each file whose name is a number and the suffix, lowest number first. It
   * deletes drafts, and sets aside the files whose directories are damaged.
   *
   * @return a number above all of theirs
   */
  public static long recoverAll(
      Disk folder, List<String> names, String suffix, Consumer<List<Run>> use) throws IOException {
    var pattern = Pattern.compile("(\\d{1,18})" + Pattern.quote(suffix) + "(\\.damaged)?");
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
      } else if (name.endsWith(FileKind.draftOf(suffix))) {
        folder.delete(name);
      }
    }
    for (RunFile pack : packs.values()) {
      try {
        use.accept(readDirectory(folder, pack));
      } catch (DamagedFileException damage) {
        LOG.warn("Setting a file aside in {}: {}", folder, damage.getMessage());
        folder.rename(pack.name(), pack.name() + ".damaged");
      }
    }
    return nextNumber;
  }

  /** Why a start would set the file aside, if it would. */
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
    long position = header.getLong();
    int count = (int) header.getLong();
    ByteBuffer in;
    try (DiskFile file = folder.open(pack.name())) {
      in = file.read(position, directoryBytes(count));
    }
    if (!Checksums.isSealed(in, directoryBytes(count), position)) {
      throw new DamagedFileException("file " + pack.name() + " has a damaged directory");
    }
    var runs = new ArrayList<Run>(count);
    for (int i = 0; i < count; i++) {
      Run start = Run.empty(pack, PartitionId.unpack(in.getLong()), in.getLong(), in.getLong());
      var end = new Mark(in.getLong(), in.getLong(), in.getLong());
      runs.add(start.with(end, end.position(), in.getInt()));
    }
    return runs;
  }

  private static int directoryBytes(int runs) {
    return runs * DIRECTORY_ENTRY_BYTES + Checksums.BYTES;
  }
}
