package dev.baton.storage.simulated;

import dev.baton.core.model.DiskSpace;
import dev.baton.storage.disk.Birth;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.WrittenBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A disk in memory that fails as real ones do, by a seed. It is for one thread, in tests and the
 * simulator.
 *
 * <p>To kill a process, drop its storage and its pending tasks, and open the disk again: unsynced
 * writes stay visible and stay at risk. To cut the power, also call {@link #crash}. To cut it in
 * the middle of a task, such as between a write and its sync, call {@link #failAfter} first.
 */
public final class MemoryDisk implements Disk {
  private static final int SECTOR_BYTES = 64;

  /** What a file system gives as a file's time of birth. */
  public enum Births {
    NONE,
    CREATION,
    LAST_WRITE
  }

  private final Device device;
  private final SortedMap<String, MemoryDisk> folders = new TreeMap<>();
  private final SortedMap<String, MemoryFile> files = new TreeMap<>();
  private final SortedMap<String, MemoryFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, MemoryFile>>> unsyncedNames = new ArrayList<>();

  /** What a file system does about hard links. */
  public enum Links {
    COUNTED,

    /** It makes them, but says that every file has one name. */
    UNCOUNTED,
    REFUSED
  }

  /** What all the folders of one disk share. */
  private final class Device {
    final SplittableRandom random;
    final MemoryDisk root = MemoryDisk.this;
    final WrittenBytes written = new WrittenBytes();
    Links links = Links.COUNTED;
    long changesLeft = Long.MAX_VALUE;
    long capacityBytes = Long.MAX_VALUE;
    long totalBytes = Long.MAX_VALUE;
    boolean failNextSync;
    boolean hasDirectIo = true;
    boolean keepsDurableImages = true;
    Births births = Births.NONE;
    long changes;
    long syncedFiles;
    long openedFiles;
    long writtenBytes;

    Device(long seed) {
      random = new SplittableRandom(seed);
    }

    void beforeChange() throws IOException {
      changes++;
      if (changesLeft-- <= 0) {
        throw new IOException("the disk has failed");
      }
    }

    void beforeSync(Collection<MemoryFile> cached) throws IOException {
      beforeChange();
      if (failNextSync) {
        failNextSync = false;
        cached.forEach(MemoryFile::loseUnsyncedWrites);
        throw new IOException("sync failed");
      }
      syncedFiles += cached.stream().filter(MemoryFile::hasUnsyncedChanges).count();
    }

    long freeBytes() {
      return capacityBytes == Long.MAX_VALUE ? capacityBytes : capacityBytes - usedBytes();
    }
  }

  public MemoryDisk(long seed) {
    device = new Device(seed);
  }

  private MemoryDisk(Device device) {
    this.device = device;
  }

  /**
   * Cuts the power and restores it. Failures set by {@code failAfter} and {@code failNextSync} end.
   */
  public void crash() {
    for (var change : unsyncedNames) {
      if (device.random.nextBoolean()) {
        change.accept(durableFiles);
      }
    }
    unsyncedNames.clear();
    files.clear();
    files.putAll(durableFiles);
    files.replaceAll(
        (_, file) -> {
          file.crash(device.random);
          // A half-kept pair of renames can leave one file under two names.
          return file.wasLinked ? file : file.copy();
        });
    durableFiles.putAll(files);
    folders.values().forEach(MemoryDisk::crash);
    heal();
  }

  /** Lets this many more writes, syncs and changes of name succeed, and fails all later ones. */
  public void failAfter(long changes) {
    device.changesLeft = changes;
  }

  /** What that sync was to write from the page cache stays visible, but is never written. */
  public void failNextSync() {
    device.failNextSync = true;
  }

  /** Ends the failures set by {@code failAfter} and {@code failNextSync}, with no loss of power. */
  public void heal() {
    device.changesLeft = Long.MAX_VALUE;
    device.failNextSync = false;
  }

  /** Fails the writes that would take the files past this size. {@code Long.MAX_VALUE} lifts it. */
  public void limitTo(long capacityBytes) {
    limitTo(capacityBytes, capacityBytes);
  }

  /** The same, on a larger disk of which others use the rest. */
  public void limitTo(long capacityBytes, long totalBytes) {
    device.totalBytes = totalBytes;
    device.capacityBytes = capacityBytes;
  }

  /** An independent disk that durably holds what this one shows now: a backup, or an old disk. */
  public MemoryDisk copy() {
    var copy = new MemoryDisk(device.random.nextLong());
    copy.device.births = device.births;
    copy.device.changes = device.changes;
    copyTo(copy, new IdentityHashMap<>());
    return copy;
  }

  /** The same, but made file by file as by {@code cp}, so that each is newly born. */
  public MemoryDisk copyOfFiles() {
    MemoryDisk copy = copy();
    copy.filesByPath("").forEach(file -> file.getValue().created = ++copy.device.changes);
    return copy;
  }

  /** As on a file system that has none. */
  public void refuseDirectIo() {
    device.hasDirectIo = false;
  }

  /** Files made from now on take half the memory, as each write is durable at once. */
  public void neverLosePower() {
    device.keepsDurableImages = false;
  }

  public void keepBirths(Births births) {
    device.births = births;
  }

  /** Flips a random bit of a random file whose path passes the filter, and gives that path. */
  public Optional<String> flipBit(Predicate<String> pathFilter) {
    var victims =
        filesByPath("")
            .filter(entry -> entry.getValue().size() > 0 && pathFilter.test(entry.getKey()))
            .toList();
    if (victims.isEmpty()) {
      return Optional.empty();
    }
    var victim = victims.get(device.random.nextInt(victims.size()));
    MemoryFile file = victim.getValue();
    file.flipBit(device.random.nextInt(file.size()), device.random.nextInt(Byte.SIZE));
    return Optional.of(victim.getKey());
  }

  public void keepLinks(Links links) {
    device.links = links;
  }

  /** The size of all the files in and below this folder. */
  public long usedBytes() {
    return allFiles().distinct().mapToLong(MemoryFile::size).sum();
  }

  /** How often a sync has found a file of this disk changed. */
  public long syncedFiles() {
    return device.syncedFiles;
  }

  public long openedFiles() {
    return device.openedFiles;
  }

  public long writtenBytes() {
    return device.writtenBytes;
  }

  @Override
  public MemoryDisk folder(String name) {
    return folders.computeIfAbsent(name, _ -> new MemoryDisk(device));
  }

  @Override
  public List<String> list() {
    return Stream.concat(folders.keySet().stream(), files.keySet().stream()).sorted().toList();
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return new OpenFile(existing(name), 1, false);
  }

  @Override
  public DiskFile openDirect(String name) throws IOException {
    if (!device.hasDirectIo) {
      return open(name);
    }
    MemoryFile file = existing(name);
    return new OpenFile(file, SECTOR_BYTES, file.hasLostWrites() && device.random.nextBoolean());
  }

  @Override
  public DiskFile openOrCreate(String name) throws IOException {
    if (!files.containsKey(name)) {
      var file = device.keepsDurableImages ? new MemoryFile() : MemoryFile.alwaysDurable();
      file.created = device.changes;
      changeNames(names -> names.put(name, file));
    }
    return open(name);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    if (folders.containsKey(from)) {
      device.beforeChange();
      folders.put(to, folders.remove(from));
      return;
    }
    MemoryFile file = existing(from);
    changeNames(
        names -> {
          names.remove(from);
          names.put(to, file);
        });
  }

  @Override
  public void delete(String name) throws IOException {
    if (folders.containsKey(name) && !folder(name).list().isEmpty()) {
      throw new DirectoryNotEmptyException(name);
    }
    changeNames(names -> names.remove(name));
    folders.remove(name);
  }

  @Override
  public boolean link(String name, Disk otherFolder, String otherName) throws IOException {
    MemoryFile file = files.get(name);
    var other = (MemoryDisk) otherFolder;
    if (file == null
        || device.links == Links.REFUSED
        || !other.device.equals(device)
        || other.files.containsKey(otherName)) {
      return false;
    }
    file.wasLinked = true;
    other.changeNames(names -> names.put(otherName, file));
    return true;
  }

  @Override
  public boolean hasOtherNames(String name) throws IOException {
    MemoryFile file = existing(name);
    return file.wasLinked
        && device.links == Links.COUNTED
        && device.root.allFiles().filter(file::equals).count() > 1;
  }

  @Override
  public boolean keepsBirths() {
    return device.births != Births.NONE;
  }

  @Override
  public Birth birth(String name) throws IOException {
    return switch (device.births) {
      case NONE -> Birth.UNKNOWN;
      case CREATION -> new Birth(0, existing(name).created);
      case LAST_WRITE -> new Birth(0, existing(name).written);
    };
  }

  @Override
  public void syncNames() throws IOException {
    device.beforeSync(List.of());
    unsyncedNames.forEach(change -> change.accept(durableFiles));
    unsyncedNames.clear();
  }

  @Override
  public boolean syncAllInPlaceOf(int count) throws IOException {
    if (count < 3) {
      return false;
    }
    device.beforeSync(files.values());
    files.values().forEach(MemoryFile::sync);
    return true;
  }

  @Override
  public DiskSpace space() {
    return new DiskSpace(device.freeBytes(), device.totalBytes);
  }

  @Override
  public WrittenBytes written() {
    return device.written;
  }

  @Override
  public String toString() {
    return "the memory disk";
  }

  private MemoryFile existing(String name) throws NoSuchFileException {
    MemoryFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private void changeNames(Consumer<Map<String, MemoryFile>> change) throws IOException {
    device.beforeChange();
    change.accept(files);
    unsyncedNames.add(change);
  }

  private void copyTo(MemoryDisk copy, Map<MemoryFile, MemoryFile> copies) {
    files.forEach(
        (name, file) -> copy.files.put(name, copies.computeIfAbsent(file, MemoryFile::copy)));
    copy.durableFiles.putAll(copy.files);
    folders.forEach((name, folder) -> folder.copyTo(copy.folder(name), copies));
  }

  private Stream<MemoryFile> allFiles() {
    return Stream.concat(
        files.values().stream(), folders.values().stream().flatMap(MemoryDisk::allFiles));
  }

  private Stream<Map.Entry<String, MemoryFile>> filesByPath(String prefix) {
    return Stream.concat(
        files.entrySet().stream().map(file -> Map.entry(prefix + file.getKey(), file.getValue())),
        folders.entrySet().stream()
            .flatMap(folder -> folder.getValue().filesByPath(prefix + folder.getKey() + "/")));
  }

  private final class OpenFile implements DiskFile {
    private final MemoryFile file;
    private final int alignment;

    /** As ext4 may be, past the page cache, where a write has failed. */
    private final boolean unreadable;

    OpenFile(MemoryFile file, int alignment, boolean unreadable) {
      device.openedFiles++;
      this.unreadable = unreadable;
      this.file = file;
      this.alignment = alignment;
    }

    @Override
    public int alignment() {
      return alignment;
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public ByteBuffer read(long position, ByteBuffer bytes) throws IOException {
      if (unreadable) {
        throw new IOException("Input/output error");
      }
      int length = bytes.limit();
      return bytes
          .put(alignment == 1 ? file.read(position, length) : file.readDirect(position, length))
          .flip();
    }

    @Override
    public void write(long position, ByteBuffer bytes) throws IOException {
      device.beforeChange();
      if (position % alignment != 0 || bytes.remaining() % alignment != 0) {
        throw new IOException("a direct write is not aligned");
      }
      long growth = position + bytes.remaining() - file.size();
      if (growth > 0 && growth > device.freeBytes()) {
        throw new IOException("No space left on device");
      }
      file.write(position, bytes, alignment > 1);
      file.written = device.changes;
      device.writtenBytes += bytes.remaining();
    }

    @Override
    public void truncate(long size) throws IOException {
      device.beforeChange();
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      device.beforeSync(List.of(file));
      file.sync();
    }

    @Override
    public void close() {}
  }
}
