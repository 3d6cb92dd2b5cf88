package dev.baton.storage.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every kind of file, and the header that each starts with:
 *
 * <pre>magic:4 version:4 fieldBytes:4 crc:4 fields crc:4</pre>
 *
 * The version has a checksum of its own, so that a later format is told from damage.
 */
public enum FileKind {
  IDENTITY("BTID", 2),
  JOURNAL_MANIFEST("BTJM", 1),
  JOURNAL("BTJL", 1),
  JOURNAL_END("BTJE", 1),
  CHECKPOINT("BTCK", 1),
  SEGMENT("BTSG", 1),
  SEGMENT_INDEX("BTSI", 1),
  FULL_SEGMENTS("BTFS", 1),
  PACK("BTPK", 1),
  ERASURES("BTER", 1),
  STORE_OWNER("BTOW", 4),
  LINKS("BTLK", 1),
  SCRUB_MARK("BTSC", 1),
  CLOCK_MARK("BTCL", 1),
  ORIGIN("BTOR", 1),
  TURN_BACK("BTTB", 1);

  private static final Logger LOG = LoggerFactory.getLogger(FileKind.class);
  private static final int PREFIX_BYTES = 16;

  private final int magic;
  private final int version;

  FileKind(String magic, int version) {
    this.magic = ByteBuffer.wrap(magic.getBytes(US_ASCII)).getInt();
    this.version = version;
  }

  /** The size of a header with this many 64-bit fields. */
  public static int headerBytes(int fields) {
    return PREFIX_BYTES + fields * Long.BYTES + Checksums.BYTES;
  }

  public ByteBuffer header(long... fields) {
    return headerOfVersion(version, fields);
  }

  /** For a file that earlier builds must still be able to read. */
  public ByteBuffer headerOfVersion(int fileVersion, long... fields) {
    var bytes = ByteBuffer.allocate(fields.length * Long.BYTES);
    bytes.asLongBuffer().put(fields);
    return header(fileVersion, bytes);
  }

  public ByteBuffer header(ByteBuffer fields) {
    return header(version, fields);
  }

  public ByteBuffer header(int fileVersion, ByteBuffer fields) {
    var prefix = ByteBuffer.allocate(PREFIX_BYTES);
    prefix.putInt(magic).putInt(fileVersion).putInt(fields.remaining());
    var header = ByteBuffer.allocate(headerBytes(0) + fields.remaining());
    return Checksums.seal(header.put(Checksums.seal(prefix, 0)).put(fields), 0);
  }

  /**
   * Gives a header's fields, or nothing if it is torn or damaged.
   *
   * @throws IOException if the file has a later format version
   */
  public Optional<ByteBuffer> readHeader(DiskFile file, String name) throws IOException {
    ByteBuffer prefix = file.read(0, PREFIX_BYTES);
    if (!Checksums.isSealed(prefix, PREFIX_BYTES, 0) || prefix.getInt() != magic) {
      return Optional.empty();
    }
    int fileVersion = prefix.getInt();
    if (fileVersion > version) {
      throw new IOException(
          "file %s has format version %d, but this build of Baton reads only up to version %d"
              .formatted(name, fileVersion, version));
    }
    int fieldBytes = prefix.getInt();
    int size = headerBytes(0) + fieldBytes;
    ByteBuffer header = file.read(0, size);
    return Checksums.isSealed(header, size, 0)
        ? Optional.of(header.slice(PREFIX_BYTES, fieldBytes))
        : Optional.empty();
  }

  /** Gives the header's fields of a file that is known to have been durable. */
  public ByteBuffer load(Disk folder, String name) throws IOException {
    try (DiskFile file = folder.open(name)) {
      return load(file, name);
    } catch (NoSuchFileException missing) {
      throw new DamagedFileException("file " + name + " is missing");
    }
  }

  public ByteBuffer load(DiskFile file, String name) throws IOException {
    return readHeader(file, name)
        .orElseThrow(() -> new DamagedFileException("file " + name + " has a damaged header"));
  }

  /** The same for a file that can be done without. Gives nothing if it is missing or damaged. */
  public Optional<ByteBuffer> loadIfSound(Disk folder, String name) throws IOException {
    try {
      return Optional.of(load(folder, name));
    } catch (DamagedFileException damage) {
      return Optional.empty();
    }
  }

  /** Whether a file that was saved with this header still begins with it. */
  private static boolean startsWith(Disk folder, String name, ByteBuffer header)
      throws IOException {
    try (DiskFile file = folder.open(name)) {
      return file.read(0, header.remaining()).equals(header);
    } catch (NoSuchFileException missing) {
      return false;
    }
  }

  /** Saves a file again if it is no longer as it was saved. Only a start would read it. */
  public static void mend(Disk folder, String name, ByteBuffer header) throws IOException {
    if (!startsWith(folder, name, header)) {
      LOG.warn("Writing {} in {} again, as it is damaged or missing", name, folder);
      save(folder, name, header);
    }
  }

  /** The name under which {@link #save} writes a file, before it renames that. */
  public static String draftOf(String name) {
    return name + ".tmp";
  }

  /** Replaces a file that is nothing but a header, atomically and durably. */
  public static void save(Disk folder, String name, ByteBuffer header) throws IOException {
    saveDraft(folder, name, header);
    folder.rename(draftOf(name), name);
    folder.syncNames();
  }

  public static void saveDraft(Disk folder, String name, ByteBuffer header) throws IOException {
    try (DiskFile file = folder.openOrCreate(draftOf(name))) {
      file.truncate(0);
      file.write(0, header);
      file.sync();
    }
  }
}
