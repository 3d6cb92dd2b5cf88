package dev.baton.storage.simulated;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The contents of a {@link MemoryDisk}'s file: what readers see, and what would survive. */
final class MemoryFile {
  private sealed interface Change {}

  private record Write(int position, ByteBuffer bytes, boolean direct) implements Change {}

  private record Truncate(int size) implements Change {}

  private final List<Change> unsynced = new ArrayList<>();
  private Image visible = new Image();
  private Image durable = new Image();
  private boolean hasLostWrites;

  /** By the count of its disk's changes. */
  long created;

  long written;

  boolean wasLinked;

  static MemoryFile alwaysDurable() {
    var file = new MemoryFile();
    file.durable = file.visible;
    return file;
  }

  int size() {
    return visible.size;
  }

  ByteBuffer read(long position, int length) {
    return visible.read(position, length);
  }

  boolean hasUnsyncedChanges() {
    return !unsynced.isEmpty();
  }

  boolean hasLostWrites() {
    return hasLostWrites;
  }

  /** What the device has, once all that is still to be written has reached it. */
  ByteBuffer readDirect(long position, int length) {
    if (!hasLostWrites) {
      return read(position, length);
    }
    Image device = durable.copy();
    unsynced.forEach(device::apply);
    return device.read(position, length);
  }

  /** As Linux does when it fails to write pages back: readers see them, and no sync writes them. */
  void loseUnsyncedWrites() {
    hasLostWrites |= unsynced.removeIf(change -> change instanceof Write write && !write.direct());
  }

  void write(long position, ByteBuffer bytes, boolean direct) {
    var copy = ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
    change(new Write(Math.toIntExact(position), copy, direct));
  }

  void truncate(long size) {
    change(new Truncate((int) Math.min(size, size())));
  }

  void sync() {
    unsynced.forEach(durable::apply);
    unsynced.clear();
  }

  /** Each unsynced change is kept, dropped or torn, whatever happens to the others. */
  void crash(RandomGenerator random) {
    for (Change change : unsynced) {
      int fate = random.nextInt(3);
      if (fate == 0) {
        durable.apply(change);
      } else if (fate == 1 && change instanceof Write(int position, ByteBuffer bytes, var direct)) {
        int from = random.nextBoolean() ? 0 : random.nextInt(bytes.limit() + 1);
        int length = random.nextInt(bytes.limit() - from + 1);
        durable.apply(new Write(position + from, bytes.slice(from, length), direct));
      }
    }
    unsynced.clear();
    visible = durable.copy();
    hasLostWrites = false;
  }

  void flipBit(int position, int bit) {
    for (Image image : List.of(visible, durable)) {
      if (position < image.size) {
        image.bytes[position] ^= (byte) (1 << bit);
      }
    }
  }

  /** A file that durably holds what readers of this one see now. */
  MemoryFile copy() {
    var copy = new MemoryFile();
    copy.created = created;
    copy.written = written;
    copy.wasLinked = wasLinked;
    copy.visible = visible.copy();
    copy.durable = visible.copy();
    return copy;
  }

  private void change(Change change) {
    visible.apply(change);
    if (!durable.equals(visible)) {
      unsynced.add(change);
    }
  }

  private static final class Image {
    byte[] bytes = new byte[0];
    int size;

    ByteBuffer read(long position, int length) {
      int from = (int) Math.min(position, size);
      return ByteBuffer.wrap(bytes, from, (int) Math.min(position + length, size) - from);
    }

    void apply(Change change) {
      switch (change) {
        case Write(int position, ByteBuffer written, var _) -> {
          size = Math.max(size, position + written.limit());
          if (size > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
          }
          written.get(0, bytes, position, written.limit());
        }
        case Truncate(int newSize) -> {
          size = Math.min(size, newSize);
          bytes = Arrays.copyOf(bytes, size);
        }
      }
    }

    Image copy() {
      var copy = new Image();
      copy.bytes = Arrays.copyOf(bytes, size);
      copy.size = size;
      return copy;
    }
  }
}
