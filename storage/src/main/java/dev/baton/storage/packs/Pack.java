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
import java.util.ArrayList;
import java.util.List;

/**
 * The layout of a pack. Runs are sorted by partition and offset.
 *
 * <pre>
 * pack:      header(directoryPosition runCount) (block* indexEntry*)* directory crc:4
 * directory: (partition:8 firstOffset:8 firstPosition:8 endOffset:8 endPosition:8 maxTimestamp:8
 *             indexEntries:4)*
 * </pre>
 */
final class Pack {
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

  static List<Run> readDirectory(Disk folder, RunFile pack) throws IOException {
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
