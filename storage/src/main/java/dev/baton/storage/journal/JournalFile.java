package dev.baton.storage.journal;

import dev.baton.storage.disk.FileKind;
import java.nio.ByteBuffer;

/**
 * One of the journal's numbered files.
 *
 * @param preparedBytes how much of it was allocated before its first use; its last frame may go on
 *     beyond that
 */
record JournalFile(long diskId, long number, long preparedBytes) {
  static final int HEADER_BYTES = FileKind.headerBytes(3);

  static JournalFile decode(ByteBuffer fields) {
    return new JournalFile(fields.getLong(), fields.getLong(), fields.getLong());
  }

  static String name(long number) {
    return number + ".log";
  }

  String name() {
    return name(number);
  }

  /** Ties a frame to its place, so that neither a recycled file nor a payload can pass for one. */
  long salt(long filePosition) {
    return diskId + (number << 40) + filePosition;
  }
}
