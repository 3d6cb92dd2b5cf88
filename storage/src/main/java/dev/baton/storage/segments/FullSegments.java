package dev.baton.storage.segments;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.run.Mark;
import dev.baton.storage.run.Run;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The list of the segments that are full and durable, which spares a start from opening them. A
 * listed segment never grows again, and its number is never used again, so an old list stays true.
 *
 * <p>The file has the name of a draft. So a build that does not know it, and would not keep those
 * two rules, deletes it.
 */
final class FullSegments {
  static final String FILE = FileKind.draftOf("full");

  private static final int ENTRY_BYTES = 5 * Long.BYTES;

  /** What the header of a segment's index says too. */
  record Entry(Mark end, int indexEntries) {}

  private FullSegments() {}

  /** By segment number. A list that is missing or damaged costs only time. */
  static Map<Long, Entry> load(Disk folder) throws IOException {
    var entries = new HashMap<Long, Entry>();
    ByteBuffer in = FileKind.FULL_SEGMENTS.loadIfSound(folder, FILE).orElse(ByteBuffer.allocate(0));
    while (in.hasRemaining()) {
      long number = in.getLong();
      var end = new Mark(in.getLong(), in.getLong(), in.getLong());
      entries.put(number, new Entry(end, (int) in.getLong()));
    }
    return entries;
  }

  static void save(Disk folder, List<Run> runs) throws IOException {
    if (runs.isEmpty()) {
      folder.delete(FILE);
      folder.syncNames();
      return;
    }
    var out = ByteBuffer.allocate(runs.size() * ENTRY_BYTES);
    for (Run run : runs) {
      out.putLong(run.file().number()).putLong(run.endOffset()).putLong(run.end().position());
      out.putLong(run.end().maxTimestampBefore()).putLong(run.indexEntries());
    }
    FileKind.save(folder, FILE, FileKind.FULL_SEGMENTS.header(out.flip()));
  }
}
