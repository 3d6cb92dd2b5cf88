package dev.baton.storage;

import dev.baton.core.port.DataFolder.TurnBackMark;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.FileKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;

/**
 * Keeps a {@link TurnBackMark}. Earlier builds wrote only the runs, which are positive, so the lead
 * goes before them with its bits inverted.
 */
final class TurnBackFile {
  static final String FILE = "turn-back";

  private TurnBackFile() {}

  static TurnBackMark load(Disk disk) throws IOException {
    return FileKind.TURN_BACK
        .loadIfSound(disk, FILE)
        .filter(ByteBuffer::hasRemaining)
        .map(TurnBackFile::read)
        .orElse(TurnBackMark.NONE);
  }

  static void save(Disk disk, TurnBackMark mark) throws IOException {
    var fields = ByteBuffer.allocate((1 + mark.runs().size()) * Long.BYTES).putLong(~mark.lead());
    mark.runs().forEach(fields::putLong);
    FileKind.save(disk, FILE, FileKind.TURN_BACK.header(fields.flip()));
  }

  private static TurnBackMark read(ByteBuffer fields) {
    long lead = fields.getLong(fields.position()) < 0 ? ~fields.getLong() : 0;
    var runs = new ArrayList<Long>();
    while (fields.hasRemaining()) {
      runs.add(fields.getLong());
    }
    return new TurnBackMark(lead, runs);
  }
}
