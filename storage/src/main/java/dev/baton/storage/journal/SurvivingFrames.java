package dev.baton.storage.journal;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.disk.ReadAhead;
import dev.baton.storage.disk.Scratch;
import dev.baton.storage.journal.FrameScan.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Every whole frame in a backup of a journal. Its files may have been read at different moments,
 * while they were written and reused, so the manifest and the end mark say nothing about them.
 */
final class SurvivingFrames {
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})\\.log");

  interface Visitor {
    /** They last for the call. */
    void accept(Records records) throws IOException;
  }

  /** A file that is being reused has its next name before it has its next header. */
  private record Source(String name, JournalFile file) {}

  private final Disk folder;
  private final List<Source> sources = new ArrayList<>();
  private final Disk store;
  private final @Nullable JournalFile checkpoint;
  private @Nullable Records nextCopy;
  private long position;

  SurvivingFrames(Disk folder, Disk store, long diskId) throws IOException {
    this.folder = folder;
    this.store = store;
    checkpoint = CheckpointFile.find(store, diskId).orElse(null);
    for (String name : folder.list()) {
      var parts = NAME.matcher(name);
      if (parts.matches()) {
        try (DiskFile file = folder.open(name)) {
          long number =
              FileKind.JOURNAL
                  .readHeader(file, name)
                  .map(fields -> JournalFile.decode(fields).number())
                  .orElse(Long.parseLong(parts.group(1)));
          sources.add(new Source(name, new JournalFile(diskId, number, file.size())));
        }
      }
    }
    sources.sort(Comparator.comparingLong(it -> it.file().number()));
  }

  /** Where the store's {@link CheckpointFile} begins, or zero. */
  long checkpointPosition() {
    return checkpoint == null ? 0 : checkpoint.number();
  }

  /** By rising position. Any may be missing between them. */
  void forEach(Visitor visitor) throws IOException {
    position = 0;
    if (checkpoint == null) {
      forEachInLogs(records -> visit(records, Long.MAX_VALUE, visitor));
      return;
    }
    try (DiskFile file = store.open(CheckpointFile.NAME)) {
      var bytes = new ReadAhead(file, file.size(), new Scratch());
      var copies = new FrameScan(bytes, checkpoint, 0);
      nextCopy = copies.next();
      forEachInLogs(
          records -> {
            fillUpTo(records.position(), copies, visitor);
            visit(records, Long.MAX_VALUE, visitor);
          });
      fillUpTo(Long.MAX_VALUE, copies, visitor);
    }
  }

  /** Gives what the logs lack of the checkpoint before a position. */
  private void fillUpTo(long end, FrameScan copies, Visitor visitor) throws IOException {
    for (; nextCopy != null; nextCopy = copies.next()) {
      visit(nextCopy, end, visitor);
      if (nextCopy.end() > end) {
        return;
      }
    }
  }

  private void visit(Records records, long end, Visitor visitor) throws IOException {
    Records unseen = records.between(position, end);
    if (unseen.body().hasRemaining()) {
      position = unseen.end();
      visitor.accept(unseen);
    }
  }

  private void forEachInLogs(Visitor visitor) throws IOException {
    for (Source source : sources) {
      try (DiskFile file = folder.open(source.name())) {
        var bytes = new ReadAhead(file, file.size());
        var frames = new FrameScan(bytes, source.file(), JournalFile.HEADER_BYTES);
        for (Records records = frames.next(); records != null; records = frames.next()) {
          visitor.accept(records);
        }
      }
    }
  }
}
