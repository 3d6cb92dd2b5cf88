package dev.baton.kafka.rejoin;

import dev.baton.core.model.PartitionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * The offsets at which the members that have just {@linkplain Rejoins rejoined} with no commit had
 * started, by their name and partition. Any loop may use it.
 */
final class OwedStarts {
  enum Kind {
    /** The group commits what it reads, so its member has read nothing there. */
    UNREAD,

    /** The group has never committed on the topic, and may have read on from there. */
    PERHAPS_READ,

    /** No start, but a namesake's commit, which that one would drop if it were told a lower end. */
    COMMIT
  }

  private static final int MAX_NAMESAKES = 8;

  private record Key(String name, PartitionId partition, Kind kind) {}

  private record Note(long offset, long atMs) {}

  private final LongSupplier nowMs;
  private final long maxKeys;

  /** Those that were added to longest ago are first, and so is each list's oldest. */
  private final SequencedMap<Key, List<Note>> notes = new LinkedHashMap<>();

  OwedStarts(LongSupplier nowMs, long maxKeys) {
    this.nowMs = nowMs;
    this.maxKeys = maxKeys;
  }

  synchronized void add(String name, PartitionId partition, Kind kind, long offset) {
    var key = new Key(name, partition, kind);
    List<Note> own = notes.getOrDefault(key, new ArrayList<>(1));
    own.removeIf(it -> isOld(it) || it.offset() == offset);
    if (own.size() < MAX_NAMESAKES) {
      own.add(new Note(offset, nowMs.getAsLong()));
    }
    notes.putLast(key, own);
    while (notes.size() > maxKeys
        || (!notes.isEmpty() && isOld(notes.firstEntry().getValue().getLast()))) {
      notes.pollFirstEntry();
    }
  }

  /** The lowest. One whose group never commits is taken to have read up to that offset. */
  synchronized OptionalLong lowest(String name, PartitionId partition, long readTo) {
    LongStream perhaps = of(name, partition, Kind.PERHAPS_READ).map(it -> Math.max(it, readTo));
    long commit = of(name, partition, Kind.COMMIT).max().orElse(0);
    return LongStream.concat(of(name, partition, Kind.UNREAD), perhaps)
        .map(start -> Math.max(start, commit))
        .min();
  }

  private LongStream of(String name, PartitionId partition, Kind kind) {
    return notes.getOrDefault(new Key(name, partition, kind), List.of()).stream()
        .filter(it -> !isOld(it))
        .mapToLong(Note::offset);
  }

  private boolean isOld(Note note) {
    return nowMs.getAsLong() - note.atMs() > Places.OWED_MS;
  }
}
