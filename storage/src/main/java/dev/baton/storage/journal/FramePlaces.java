package dev.baton.storage.journal;

import dev.baton.storage.host.JournalCopies.Place;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Where some of the journal's durable bytes lie in its files, for any thread. Only the frames that
 * are asked for are noted, so there is at most one for each such request in the journal.
 */
final class FramePlaces {

  private record Body(Place start, int bytes) {}

  private final ConcurrentNavigableMap<Long, Body> byPosition = new ConcurrentSkipListMap<>();
  private final ConcurrentNavigableMap<Long, Boolean> wanted = new ConcurrentSkipListMap<>();

  /** Asks for the frame of a position that has yet to be given to the writer. */
  void want(long position) {
    wanted.put(position, true);
  }

  /** The writer tells of each frame, once that is durable. */
  void written(long position, int bodyBytes, JournalFile file, long bodyAt) {
    if (wanted.lowerKey(position + bodyBytes) != null) {
      wanted.headMap(position + bodyBytes).clear();
      byPosition.put(
          position, new Body(new Place(file.number(), file.preparedBytes(), bodyAt), bodyBytes));
    }
  }

  /** Gives null unless all of the range is durable, in one frame that was asked for. */
  @Nullable Place find(long position, int bytes) {
    var frame = byPosition.floorEntry(position);
    if (frame == null || position + bytes > frame.getKey() + frame.getValue().bytes()) {
      return null;
    }
    Place start = frame.getValue().start();
    return new Place(
        start.file(), start.fileBytes(), start.filePosition() + position - frame.getKey());
  }

  void forgetBefore(long position) {
    Long holding = byPosition.floorKey(position);
    if (holding != null) {
      byPosition.headMap(holding).clear();
    }
  }
}
