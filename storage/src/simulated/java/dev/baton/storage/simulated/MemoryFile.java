package dev.baton.storage.simulated;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The contents of a {@link MemoryDisk}'s file: what readers see, and what would survive. */
final class MemoryFile {
  private sealed interface Change {}

  private record Write(int position, ByteBuffer bytes) implements Change {}

  private record Truncate(int size) implements Change {}

  private final List<Change> unsynced = new ArrayList<>();
  private Image visible = new Image();
  private Image durable = new Image();

  int size() {
    return visible.size;
  }

  ByteBuffer read(long position, int length) {
    int from = (int) Math.min(position, size());
    int to = (int) Math.min(position + length, size());
    return ByteBuffer.wrap(visible.bytes, from, to - from);
  }

  void write(long position, ByteBuffer bytes) {
    var copy = ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
    change(new Write(Math.toIntExact(position), copy));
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
      } else if (fate == 1 && change instanceof Write(int position, ByteBuffer bytes)) {
        int from = random.nextBoolean() ? 0 : random.nextInt(bytes.limit() + 1);
        int length = random.nextInt(bytes.limit() - from + 1);
        durable.apply(new Write(position + from, bytes.slice(from, length)));
      }
    }
    unsynced.clear();
    visible = durable.copy();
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
    copy.visible = visible.copy();
    copy.durable = visible.copy();
    return copy;
  }

  private void change(Change change) {
    visible.apply(change);
    unsynced.add(change);
  }

  private static final class Image {
    byte[] bytes = new byte[0];
    int size;

    void apply(Change change) {
      switch (change) {
        case Write(int position, ByteBuffer written) -> {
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
