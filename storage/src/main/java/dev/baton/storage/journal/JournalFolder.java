package dev.baton.storage.journal;

import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.disk.WrittenBytes;
import dev.baton.storage.disk.WrittenBytes.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The journal's files, and the manifest that lists them so that a missing one is noticed. A file is
 * durable before the manifest names it, and is reused only after the manifest has stopped naming
 * it.
 *
 * <p>The synchronized methods do slow I/O, and the journal's writer never calls them.
 */
final class JournalFolder {
  private static final String MANIFEST = "manifest";
  private static final int DOUBLINGS = 5;

  /** Files are kept for reuse until there are this many in all. */
  private static final int MAX_KEPT_FILES = 9;

  private static final int ZEROS_BYTES = 256 << 10;

  /** Zeros are synced in steps, since a large sync holds up the writer's small ones. */
  private static final int ZEROS_SYNC_BYTES = 2 << 20;

  /**
   * @param firstFilePosition the position of the first file's first record
   * @param startPosition where replay starts
   */
  record Manifest(long firstFile, long lastFile, long firstFilePosition, long startPosition) {
    static Manifest decode(ByteBuffer fields) {
      return new Manifest(fields.getLong(), fields.getLong(), fields.getLong(), fields.getLong());
    }

    ByteBuffer encode() {
      return FileKind.JOURNAL_MANIFEST.header(
          firstFile, lastFile, firstFilePosition, startPosition);
    }
  }

  private final Disk folder;
  private final long diskId;
  private final int fullFileBytes;
  private final ConcurrentNavigableMap<Long, Long> fileByPosition = new ConcurrentSkipListMap<>();
  private final FramePlaces places = new FramePlaces();
  private final Queue<String> recycled = new ArrayDeque<>();

  /** If the store keeps the files, each is written only once, and zeros would double that. */
  private volatile boolean lastWasKept;

  private Manifest manifest = new Manifest(0, -1, 0, 0);

  JournalFolder(Disk folder, long diskId, int fullFileBytes) {
    this.folder = folder;
    this.diskId = diskId;
    this.fullFileBytes = fullFileBytes;
  }

  /** Zero if the manifest cannot be read. */
  static long startPositionIn(Disk folder) throws IOException {
    return FileKind.JOURNAL_MANIFEST
        .loadIfSound(folder, MANIFEST)
        .map(it -> Manifest.decode(it).startPosition())
        .orElse(0L);
  }

  /** Reads the manifest, checks the files that it names, and deletes any others. */
  synchronized List<JournalFile> load() throws IOException {
    folder.syncNames();
    manifest = Manifest.decode(FileKind.JOURNAL_MANIFEST.load(folder, MANIFEST));
    var files = new ArrayList<JournalFile>();
    var wanted = new HashSet<>(List.of(MANIFEST, EndMark.NAME));
    for (long number = manifest.firstFile(); number <= manifest.lastFile(); number++) {
      files.add(loadFile(number));
      wanted.add(JournalFile.name(number));
    }
    for (String name : folder.list()) {
      if (!wanted.contains(name)) {
        folder.delete(name);
      }
    }
    return files;
  }

  synchronized Manifest mendManifest() throws IOException {
    FileKind.mend(folder, MANIFEST, manifest.encode());
    return manifest;
  }

  synchronized Manifest manifest() {
    return manifest;
  }

  /** A frame is larger only if it has just one record. So files keep close to their size. */
  int maxFrameBytes() {
    return fullFileBytes / 8;
  }

  boolean lastWasKept() {
    return lastWasKept;
  }

  int fullFileBytes() {
    return fullFileBytes;
  }

  FramePlaces places() {
    return places;
  }

  WrittenBytes written() {
    return folder.written();
  }

  DiskFile open(JournalFile file) throws IOException {
    return folder.open(file.name());
  }

  DiskFile openDirect(long number) throws IOException {
    return folder.openDirect(JournalFile.name(number));
  }

  void rewriteUnlessDirect(JournalFile file, long from, long to) throws IOException {
    folder.rewriteUnlessDirect(file.name(), from, to);
  }

  EndMark openEndMark() throws IOException {
    return new EndMark(folder);
  }

  /** Notes the position of a file's first record. */
  void started(JournalFile file, long position) {
    fileByPosition.put(position, file.number());
  }

  /**
   * Adds a file of its final size.
   *
   * @param withZeros whether a new one gets its space now, so that syncs need not update the file
   *     system's maps. Otherwise it has a hole, until it has been written once
   */
  synchronized JournalFile prepareNext(boolean withZeros) throws IOException {
    long number = manifest.lastFile() + 1;
    long size = fullFileBytes >> Math.max(0, DOUBLINGS - number);
    var next = new JournalFile(diskId, number, size);
    if (!recycled.isEmpty()) {
      folder.rename(recycled.remove(), next.name());
    }
    prepare(next, withZeros && !lastWasKept);
    save(
        new Manifest(
            manifest.firstFile(), number, manifest.firstFilePosition(), manifest.startPosition()));
    return next;
  }

  private void prepare(JournalFile next, boolean withZeros) throws IOException {
    long size = next.preparedBytes();
    try (DiskFile file = folder.openOrCreate(next.name())) {
      file.truncate(size);
      fillWithZeros(file, withZeros ? file.size() : Math.max(file.size(), size - 1), size);
      file.write(0, FileKind.JOURNAL.header(diskId, next.number(), size));
      file.sync();
    }
    folder.syncNames();
  }

  /**
   * Moves the start of replay to a durable position, and frees the files wholly before it.
   *
   * @param extraKeptBytes how much more than usual may be kept for reuse, as a new file costs more
   */
  synchronized void discardBefore(long position, long extraKeptBytes) throws IOException {
    var first = fileByPosition.floorEntry(position);
    if (first == null || position <= manifest.startPosition()) {
      return;
    }
    long oldFirstFile = manifest.firstFile();
    save(new Manifest(first.getValue(), manifest.lastFile(), first.getKey(), position));
    fileByPosition.headMap(first.getKey()).clear();
    places.forgetBefore(position);
    long filesInUse = manifest.lastFile() - manifest.firstFile() + 1;
    for (long number = oldFirstFile; number < manifest.firstFile(); number++) {
      free(
          JournalFile.name(number),
          recycled.size() + filesInUse < MAX_KEPT_FILES + extraKeptBytes / fullFileBytes);
    }
  }

  /** A file that has another name holds the store's only copy of some batches. */
  private void free(String name, boolean hasRoomToReuse) throws IOException {
    try (DiskFile file = folder.open(name)) {
      lastWasKept = folder.hasOtherNames(name);
      if (hasRoomToReuse && !lastWasKept && isWorthItsRoom(file)) {
        file.truncate(fullFileBytes);
        recycled.add(name);
        return;
      }
    } catch (NoSuchFileException _) {
      // It was deleted from outside.
    }
    folder.delete(name);
  }

  /**
   * One of the first, small files grows when it is reused, while full ones wait for their turn.
   * Where there is room it stays even so, as a live backup may need its records. So does the only
   * one for reuse, as a copy would take the room that the journal soon needs again.
   */
  private boolean isWorthItsRoom(DiskFile file) throws IOException {
    return file.size() >= fullFileBytes || recycled.isEmpty() || !folder.space().isShortForMerges();
  }

  /** Only the count of its names keeps a file from being reused, so the link must show in that. */
  synchronized boolean link(long number, Disk other, String name) throws IOException {
    String own = JournalFile.name(number);
    if (number < manifest.firstFile() || !folder.link(own, other, name)) {
      return false;
    }
    boolean isCounted = other.hasOtherNames(name) && folder.hasOtherNames(own);
    if (!isCounted) {
      other.delete(name);
    }
    return isCounted;
  }

  /** What the header of an open file says, which must be that it is this one, and whole. */
  JournalFile describe(DiskFile file, long number) throws IOException {
    String name = JournalFile.name(number);
    var found = JournalFile.decode(FileKind.JOURNAL.load(file, name));
    if (found.diskId() != diskId || found.number() != number) {
      throw new DamagedFileException("file " + name + " belongs somewhere else");
    }
    if (file.size() < found.preparedBytes()) {
      throw new DamagedFileException("file " + name + " has been cut short");
    }
    return found;
  }

  private JournalFile loadFile(long number) throws IOException {
    String name = JournalFile.name(number);
    try (DiskFile file = folder.open(name)) {
      return describe(file, number);
    } catch (NoSuchFileException missing) {
      throw new DamagedFileException("file " + name + " is missing");
    }
  }

  private void fillWithZeros(DiskFile file, long from, long size) throws IOException {
    var zeros = ByteBuffer.allocate((int) Math.min(size - from, ZEROS_BYTES));
    written().add(Kind.ZEROS, size - from);
    long synced = from;
    for (long position = synced; position < size; position += zeros.limit()) {
      file.write(position, zeros.limit((int) Math.min(size - position, zeros.capacity())));
      if (position - synced >= ZEROS_SYNC_BYTES) {
        file.sync();
        synced = position;
      }
    }
  }

  void save(Manifest next) throws IOException {
    FileKind.save(folder, MANIFEST, next.encode());
    manifest = next;
  }
}
