package dev.baton.storage.disk;

import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Scanner;
import java.util.Set;

/**
 * Makes many files durable for far less than an fsync each, which costs a commit of the file
 * system's log and a flush of the device: they are written back as they grow, and one {@code
 * syncfs} then covers them all.
 */
final class LinuxFolder {
  private static final Set<String> FILE_SYSTEMS = Set.of("ext4", "xfs", "btrfs");
  private static final int MIN_FILES_FOR_SYNCFS = 64;

  private static final int WINDOW_FILES = 16;
  private static final int WINDOW_BYTES = 2 << 20;
  private static final Cleaner CLEANER = Cleaner.create();

  private final Path path;
  private final boolean trustsSyncfs;

  /** Opened before the first write, since {@code syncfs} reports the failures since then. */
  private int descriptor = -1;

  LinuxFolder(Path path, FileStore store) {
    this.path = path;
    trustsSyncfs = !store.type().equals("btrfs") && syncfsReportsFailures();
  }

  static boolean supports(FileStore store) {
    return System.getProperty("os.name").equals("Linux") && FILE_SYSTEMS.contains(store.type());
  }

  /** Before Linux 5.17 it could hide one. */
  private static boolean syncfsReportsFailures() {
    try (var version = new Scanner(System.getProperty("os.version")).useDelimiter("\\D+")) {
      return version.nextInt() * 1000 + version.nextInt() >= 5_017;
    }
  }

  Writeback startWriteback() {
    return new Window();
  }

  /** Where it may hide a failure, each file still needs its fsync, which then has little to do. */
  boolean syncAllInPlaceOf(int files) throws IOException {
    if (files < MIN_FILES_FOR_SYNCFS) {
      return false;
    }
    Syscalls.syncfs(descriptor(), path);
    return trustsSyncfs;
  }

  private synchronized int descriptor() throws IOException {
    if (descriptor < 0) {
      int opened = Syscalls.open(path);
      CLEANER.register(this, () -> Syscalls.close(opened));
      descriptor = opened;
    }
    return descriptor;
  }

  private record Range(Path file, int descriptor, long from, long bytes) {}

  /**
   * The ranges that are on their way to the device. Each is waited for with its file open, since
   * Linux forgets a failure along with an inode that nobody uses, and a later sync then succeeds.
   */
  private final class Window implements Writeback {
    private final Queue<Range> ranges = new ArrayDeque<>();
    private long bytes;

    @Override
    public void add(String name, long from, long to) throws IOException {
      descriptor();
      while (ranges.size() >= WINDOW_FILES || bytes >= WINDOW_BYTES) {
        awaitOldest();
      }
      Path file = path.resolve(name);
      Range range;
      try {
        range = new Range(file, Syscalls.open(file), from, to - from);
      } catch (IOException failure) {
        if (Files.notExists(file)) {
          return; // It was deleted from outside, which its sync will find.
        }
        throw failure;
      }
      ranges.add(range);
      bytes += range.bytes();
      writeBack(range, Syscalls.WRITE);
    }

    @Override
    public void close() throws IOException {
      try {
        while (!ranges.isEmpty()) {
          awaitOldest();
        }
      } finally {
        ranges.forEach(range -> Syscalls.close(range.descriptor()));
      }
    }

    private void awaitOldest() throws IOException {
      Range oldest = ranges.element();
      writeBack(oldest, Syscalls.WAIT_BEFORE | Syscalls.WRITE | Syscalls.WAIT_AFTER);
      Syscalls.close(ranges.remove().descriptor());
      bytes -= oldest.bytes();
    }

    private void writeBack(Range range, int flags) throws IOException {
      Syscalls.syncFileRange(range.descriptor(), range.from(), range.bytes(), flags, range.file());
    }
  }
}
