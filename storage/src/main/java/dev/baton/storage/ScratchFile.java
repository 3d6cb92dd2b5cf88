package dev.baton.storage;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.host.Workers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The file with which a move's plan times the store's disk. It never grows far beyond its limit.
 */
final class ScratchFile {
  private static final String NAME = "scratch";
  private static final long MAX_BYTES = 64 << 20;
  private static final int PIECE_BYTES = 256 << 10;

  private final Disk disk;
  private final Workers workers;
  private long position;

  /** It deletes one that a crash has left. */
  ScratchFile(Disk disk, Workers workers) throws IOException {
    this.disk = disk;
    this.workers = workers;
    if (disk.list().contains(NAME)) {
      disk.delete(NAME);
    }
  }

  void write(int bytes, Consumer<Boolean> succeeded) {
    long from = position;
    position = (position + bytes) % MAX_BYTES;
    workers.inBackground(
        () -> {
          boolean written = tryWrite(from, bytes);
          workers.onLoop(() -> succeeded.accept(written));
        });
  }

  void drop() {
    position = 0;
    workers.inBackground(() -> disk.delete(NAME));
  }

  /** The bytes are random, since some file systems compress. */
  private boolean tryWrite(long from, int bytes) {
    byte[] piece = new byte[Math.min(bytes, PIECE_BYTES)];
    new SplittableRandom(from).nextBytes(piece);
    try (DiskFile file = disk.openOrCreate(NAME)) {
      for (int done = 0; done < bytes; done += piece.length) {
        file.write(from + done, ByteBuffer.wrap(piece, 0, Math.min(piece.length, bytes - done)));
      }
      file.sync();
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
