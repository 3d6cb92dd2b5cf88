package dev.baton.storage.run;

import dev.baton.core.codec.BatchCursor;
import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.Scratch;
import dev.baton.storage.host.JournalCopies.Place;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * The body of a block whose one batch has its payload in a file that the journal wrote.
 *
 * <pre>count:4 leaderEpoch:4 maxTimestamp:8 payloadCrc:4 payloadBytes:4 file:8 position:8</pre>
 *
 * Only files of references have them. Those compress nothing, so there a body that is shorter than
 * its {@code plainBytes} is a reference.
 */
public final class Reference {
  public static final String SUFFIX = ".refs";
  public static final String LINK_SUFFIX = ".batches";
  static final int BYTES = BatchCursor.HEADER_BYTES + 2 * Long.BYTES;

  private Reference() {}

  /** Each file of references has links of its own, so the file system counts a file's users. */
  public static String linkName(RunFile references, long journalFile) {
    return references.number() + "-" + journalFile + LINK_SUFFIX;
  }

  public static boolean areIn(RunFile file) {
    return file.name().endsWith(SUFFIX);
  }

  static boolean isOne(RunFile file, Block block) {
    return block.header().bodyBytes() < block.header().plainBytes() && areIn(file);
  }

  static void put(ByteBuffer out, BatchCursor batch, Place payload) {
    out.put(0, batch.slice(), 0, BatchCursor.HEADER_BYTES)
        .putLong(BatchCursor.HEADER_BYTES, payload.file())
        .putLong(BatchCursor.HEADER_BYTES + Long.BYTES, payload.filePosition());
  }

  /** Follows one run's references, and keeps the latest link open. */
  static final class Reader implements Closeable {
    private static final ThreadLocal<Scratch> BODIES = ThreadLocal.withInitial(Scratch::new);

    private final Disk folder;
    private final Run run;
    private @Nullable DiskFile link;
    private long linked = -1;

    Reader(Disk folder, Run run) {
      this.folder = folder;
      this.run = run;
    }

    /** The block as it would have been written, or null if its payload is damaged or missing. */
    @Nullable Block follow(Block reference) throws IOException {
      Block.Header header = reference.header();
      ByteBuffer fields = reference.body();
      DiskFile file = open(fields.getLong(BatchCursor.HEADER_BYTES));
      if (file == null) {
        return null;
      }
      int bytes = header.plainBytes();
      ByteBuffer body = BODIES.get().take(bytes).put(0, fields, 0, BatchCursor.HEADER_BYTES);
      ByteBuffer payload = body.slice(BatchCursor.HEADER_BYTES, bytes - BatchCursor.HEADER_BYTES);
      file.read(fields.getLong(BatchCursor.HEADER_BYTES + Long.BYTES), payload);
      var batch =
          BatchCursor.over(run.partition(), header.firstOffset(), header.endOffset(), body, 0);
      if (payload.limit() < payload.capacity() || !batch.isIntact()) {
        return null;
      }
      return new Block(
          new Block.Header(
              header.firstOffset(),
              header.endOffset(),
              header.maxTimestamp(),
              bytes,
              bytes,
              Checksums.of(body)),
          body);
    }

    @Override
    public void close() throws IOException {
      if (link != null) {
        link.close();
        link = null;
      }
    }

    /** The journal writes past the page cache, so a file that it may still have is read so too. */
    private @Nullable DiskFile open(long journalFile) throws IOException {
      if (journalFile != linked) {
        close();
        linked = journalFile;
        String name = linkName(run.file(), journalFile);
        try {
          link = folder.hasOtherNames(name) ? folder.openDirect(name) : folder.open(name);
        } catch (NoSuchFileException missing) {
          return null;
        }
      }
      return link;
    }
  }
}
