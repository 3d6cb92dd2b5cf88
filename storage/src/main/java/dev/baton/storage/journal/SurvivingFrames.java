package dev.baton.storage.journal;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.disk.ReadAhead;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Every whole frame in a backup of a journal. Its files may have been read at different moments,
 * while they were written and reused, so the manifest and the end mark say nothing about them.
 */
final class SurvivingFrames {
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})\\.log");

  interface Visitor {
    /** The body lasts for the call. */
    void accept(long position, ByteBuffer body) throws IOException;
  }

  /** A file that is being reused has its next name before it has its next header. */
  private record Source(String name, JournalFile file) {}

  private final Disk folder;
  private final List<Source> sources = new ArrayList<>();

  SurvivingFrames(Disk folder, long diskId) throws IOException {
    this.folder = folder;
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

  /** By rising position. Any may be missing between them. */
  void forEach(Visitor visitor) throws IOException {
    long position = 0;
    for (Source source : sources) {
      try (DiskFile file = folder.open(source.name())) {
        var bytes = new ReadAhead(file, file.size());
        var found = Frame.find(bytes, source.file(), JournalFile.HEADER_BYTES);
        while (found != null) {
          Frame frame = found.frame();
          long next = found.bodyAt();
          ByteBuffer body = bytes.read(next, frame.bodyBytes());
          if (frame.position() >= position && frame.matches(body)) {
            visitor.accept(frame.position(), body);
            position = frame.position() + frame.bodyBytes();
            next += frame.bodyBytes();
          }
          found = Frame.find(bytes, source.file(), next);
        }
      }
    }
  }
}
