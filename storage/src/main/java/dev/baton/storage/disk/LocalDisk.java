package dev.baton.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.baton.core.model.DiskSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A folder of the real file system. */
public final class LocalDisk implements Disk {
  /** The JDK keeps, for each thread, a native buffer as large as its largest transfer. */
  private static final int MAX_HEAP_TRANSFER_BYTES = 512 << 10;

  private static final ThreadLocal<Scratch> PAGES = ThreadLocal.withInitial(Scratch::new);

  private interface Call<T> {
    T make() throws IOException;
  }

  private final Path path;
  private final FileStore store;
  private final @Nullable LinuxFolder linux;
  private final WrittenBytes written;

  private LocalDisk(Path path, WrittenBytes written) throws IOException {
    this.written = written;
    store = Files.getFileStore(path);
    linux = LinuxFolder.supports(store) ? new LinuxFolder(path, store) : null;
    this.path = path;
  }

  /** Creates the folder and its parents, durably, where they are missing. */
  public static LocalDisk at(Path folder) throws IOException {
    return at(folder, new WrittenBytes());
  }

  /** The same for another disk of one node. */
  public static LocalDisk at(Path folder, WrittenBytes written) throws IOException {
    Path path = folder.toAbsolutePath();
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      LocalDisk above = at(parent);
      Files.createDirectories(path);
      above.syncNames();
    }
    return new LocalDisk(path, written);
  }

  @Override
  public Disk folder(String name) throws IOException {
    return at(path.resolve(name), written);
  }

  @Override
  public List<String> list() throws IOException {
    try (var files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public DiskFile open(String name) throws IOException {
    Path file = path.resolve(name);
    return new LocalFile(file, onName("open", file, () -> FileChannel.open(file, READ, WRITE)), 1);
  }

  @Override
  public DiskFile openOrCreate(String name) throws IOException {
    Path file = path.resolve(name);
    return new LocalFile(
        file, onName("create", file, () -> FileChannel.open(file, READ, WRITE, CREATE)), 1);
  }

  @Override
  public DiskFile openDirect(String name) throws IOException {
    Path file = path.resolve(name);
    try {
      long blockBytes = store.getBlockSize();
      if (NativeMemory.PAGE_BYTES % blockBytes == 0) {
        var channel = FileChannel.open(file, READ, WRITE, directOption());
        return new LocalFile(file, channel, (int) blockBytes);
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
      // The file system or the JDK refuses. Any other fault comes again below.
    }
    return open(name);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Path file = path.resolve(from);
    onName(
        "rename", file, () -> Files.move(file, path.resolve(to), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) throws IOException {
    Path file = path.resolve(name);
    onName("delete", file, () -> Files.deleteIfExists(file));
  }

  @Override
  public boolean link(String name, Disk otherFolder, String otherName) throws IOException {
    try {
      Files.createLink(((LocalDisk) otherFolder).path.resolve(otherName), path.resolve(name));
      return true;
    } catch (FileSystemException refused) {
      return false; // If the disk has failed, the write that takes the link's place will say so.
    }
  }

  @Override
  public boolean hasOtherNames(String name) throws IOException {
    return (int) Files.getAttribute(path.resolve(name), "unix:nlink") > 1;
  }

  @Override
  public boolean keepsBirths() {
    return true;
  }

  @Override
  public Birth birth(String name) throws IOException {
    return new Birth(
        Place.of(path, Path.of("/etc/machine-id")), Place.createdMs(path.resolve(name)));
  }

  @Override
  public void syncNames() throws IOException {
    try (var folder = FileChannel.open(path, READ)) {
      try {
        folder.force(true);
      } catch (IOException failure) {
        throw new DiskFailedException("sync", path, failure);
      }
    }
  }

  @Override
  public Writeback startWriteback() {
    return linux == null ? this::syncIfLong : linux.startWriteback();
  }

  @Override
  public boolean syncAllInPlaceOf(int files) throws IOException {
    return linux != null && linux.syncAllInPlaceOf(files);
  }

  @Override
  public DiskSpace space() throws IOException {
    // Reserved blocks are left out, as df does. Or a half-empty disk could count as filling up.
    long used = store.getTotalSpace() - store.getUnallocatedSpace();
    long free = store.getUsableSpace();
    return new DiskSpace(free, used + free);
  }

  @Override
  public WrittenBytes written() {
    return written;
  }

  @Override
  public String toString() {
    return path.toString();
  }

  /** Tells a failure of the disk from a file that is missing or forbidden. */
  private static <T> T onName(String verb, Path file, Call<T> call) throws IOException {
    try {
      return call.make();
    } catch (NoSuchFileException | AccessDeniedException misplaced) {
      throw misplaced;
    } catch (IOException failure) {
      throw new DiskFailedException(verb, file, failure);
    }
  }

  /** By reflection, as javac warns of this class and cannot be told not to. */
  private static OpenOption directOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  /** The portable way to keep a large file's sync short. */
  private void syncIfLong(String name, long from, long to) throws IOException {
    if (to - from >= Writeback.STEP_BYTES) {
      try (DiskFile file = open(name)) {
        file.sync();
      }
    }
  }

  private record LocalFile(Path path, FileChannel channel, int alignment) implements DiskFile {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public ByteBuffer read(long position, ByteBuffer bytes) throws IOException {
      try {
        return alignment == 1 ? readAnywhere(position, bytes) : readAligned(position, bytes);
      } catch (IOException failure) {
        throw new DiskFailedException("read", path, failure);
      }
    }

    private ByteBuffer readAligned(long position, ByteBuffer bytes) throws IOException {
      while (bytes.hasRemaining()) {
        long next = position + bytes.position();
        int skip = (int) (next % alignment);
        int wanted = Math.min(bytes.remaining(), MAX_HEAP_TRANSFER_BYTES);
        ByteBuffer pages = PAGES.get().take(Math.ceilDiv(skip + wanted, alignment) * alignment);
        int length = Math.min(wanted, channel.read(pages, next - skip) - skip);
        if (length <= 0) {
          break;
        }
        bytes.put(pages.slice(skip, length));
      }
      return bytes.flip();
    }

    private ByteBuffer readAnywhere(long position, ByteBuffer bytes) throws IOException {
      int length = bytes.limit();
      while (bytes.position() < length) {
        bytes.limit(bytes.position() + transferBytes(bytes, length - bytes.position()));
        if (channel.read(bytes, position + bytes.position()) < 0) {
          break;
        }
      }
      return bytes.flip();
    }

    @Override
    public void write(long position, ByteBuffer bytes) throws IOException {
      try {
        for (int done = 0; done < bytes.remaining(); ) {
          int length = transferBytes(bytes, bytes.remaining() - done);
          done += channel.write(bytes.slice(bytes.position() + done, length), position + done);
        }
      } catch (IOException failure) {
        throw new DiskFailedException("write", path, failure);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      try {
        channel.truncate(size);
      } catch (IOException failure) {
        throw new DiskFailedException("truncate", path, failure);
      }
    }

    @Override
    public void sync() throws IOException {
      try {
        channel.force(false);
      } catch (IOException failure) {
        throw new DiskFailedException("sync", path, failure);
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private static int transferBytes(ByteBuffer bytes, int wanted) {
      return bytes.isDirect() ? wanted : Math.min(wanted, MAX_HEAP_TRANSFER_BYTES);
    }
  }
}
