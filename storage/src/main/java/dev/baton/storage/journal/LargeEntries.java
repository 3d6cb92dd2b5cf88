package dev.baton.storage.journal;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.host.JournalCopies;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows where the journal has put each large entry, by the array that it was copied from.
 *
 * <p>An entry stays in its array from its append until its fold, and whatever takes its place is
 * appended before it is folded. So an array's latest note is of what it holds. Should an array be
 * filled in another way, the two ends of the entry no longer match, and the store writes it itself.
 */
final class LargeEntries implements JournalCopies {
  /** An entry begins with its term, and with its batch's header and checksum. */
  private static final int END_BYTES = 256;

  @SuppressWarnings("ArrayRecordComponent") // Notes are never compared.
  private record Note(int from, int to, long position, byte[] head, byte[] tail) {
    boolean isStillIn(byte[] bytes) {
      return Arrays.equals(bytes, from, from + head.length, head, 0, head.length)
          && Arrays.equals(bytes, to - tail.length, to, tail, 0, tail.length);
    }
  }

  /** There is at most one for each array that the logs' pools keep. */
  @SuppressWarnings("UndefinedEquals") // An array is meant by its identity.
  private final Map<byte[], Note> byArray = new WeakHashMap<>();

  private final JournalFolder folder;
  private final Consumer<Runnable> whenDurable;

  LargeEntries(JournalFolder folder, Consumer<Runnable> whenDurable) {
    this.folder = folder;
    this.whenDurable = whenDurable;
  }

  void note(byte[] bytes, int from, int length, long position) {
    int to = from + length;
    int end = Math.min(length, END_BYTES);
    byte[] head = Arrays.copyOfRange(bytes, from, from + end);
    byArray.put(bytes, new Note(from, to, position, head, Arrays.copyOfRange(bytes, to - end, to)));
    folder.places().want(position);
  }

  @Override
  public long positionOf(byte[] bytes, int from, int length) {
    Note note = byArray.remove(bytes);
    return note != null
            && note.from() <= from
            && from + length <= note.to()
            && note.isStillIn(bytes)
        ? note.position() + from - note.from()
        : NOWHERE;
  }

  @Override
  public void whenDurable(Runnable action) {
    whenDurable.accept(action);
  }

  @Override
  public @Nullable Place find(long position, int bytes) {
    return folder.places().find(position, bytes);
  }

  @Override
  public boolean link(long file, Disk other, String name) throws IOException {
    return folder.link(file, other, name);
  }
}
