package dev.baton.storage.journal;

import dev.baton.core.proto.Gap;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.journal.FrameScan.Records;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes a sound journal, for another disk id, of all that can be replayed from a backup of one.
 *
 * <p>A partition's records count from a checkpoint up to the next missing frame. Those that the
 * original had discarded count too, as the store may have been copied before it had their batches.
 */
public final class JournalCopy {
  private interface RecordVisitor {
    void accept(long position, JournalRecord record, ByteBuffer encoded);
  }

  private final JournalFolder target;
  private final List<JournalFile> files = new ArrayList<>();

  /**
   * By partition. Earlier records would store again what has since been given up, or erase more.
   */
  private final Map<Long, Long> firstPositions = new HashMap<>();

  private final Map<Long, List<Gap>> gaps = new HashMap<>();

  /** The partitions that have had a checkpoint since the last missing frame. */
  private final Set<Long> unbroken = new HashSet<>();

  private boolean lacksFrames;
  private long readPosition;
  private long writtenPosition;
  private long filePosition;

  private JournalCopy(JournalFolder target) {
    this.target = target;
  }

  /**
   * Fills an empty folder, durably.
   *
   * @throws DamagedFileException if it has lost all its records
   */
  public static void write(
      Disk from, Disk store, long oldId, Disk to, long newId, StorageSettings settings)
      throws IOException {
    var frames = new SurvivingFrames(from, store, oldId);
    var copy = new JournalCopy(new JournalFolder(to, newId, settings.journalFileBytes()));
    long discardedTo = Math.max(JournalFolder.startPositionIn(from), frames.checkpointPosition());
    frames.forEach(
        records ->
            forEachRecord(
                records.between(0, discardedTo),
                (at, record, _) -> copy.noteDiscarded(at, record)));
    frames.forEach(copy::add);
    if (copy.files.isEmpty()) {
      new Replay(new JournalFolder(from, oldId, 0), _ -> {}).run(); // It may never have had any.
    }
    copy.finish();
  }

  private void noteDiscarded(long position, JournalRecord record) {
    List<Gap> now = record.getCheckpoint().getSnapshot().getData().getGapsList();
    if (record.hasTombstone()
        || (record.hasCheckpoint() && !now.equals(gaps.put(record.getPartition(), now)))) {
      firstPositions.put(record.getPartition(), position);
    }
  }

  private void add(Records records) throws IOException {
    if (records.position() != readPosition) {
      lacksFrames = true;
      unbroken.clear();
    }
    readPosition = records.end();
    var kept = ByteBuffer.allocate(records.body().limit());
    forEachRecord(
        records,
        (at, record, encoded) -> {
          if (at >= firstPositions.getOrDefault(record.getPartition(), 0L) && follows(record)) {
            kept.put(encoded);
          }
        });
    if (kept.flip().hasRemaining()) {
      append(kept);
    }
  }

  private boolean follows(JournalRecord record) {
    if (record.hasCheckpoint()) {
      unbroken.add(record.getPartition());
    }
    boolean standsAlone = record.hasLineage() || !(record.hasEntries() || record.hasVote());
    return !lacksFrames || standsAlone || unbroken.contains(record.getPartition());
  }

  private void append(ByteBuffer body) throws IOException {
    if (files.isEmpty() || filePosition >= files.getLast().preparedBytes()) {
      files.add(target.prepareNext(/* withZeros= */ false));
      filePosition = JournalFile.HEADER_BYTES;
    }
    var frame = new Frame(writtenPosition, body.limit(), Checksums.of(body));
    try (DiskFile file = target.open(files.getLast())) {
      frame.write(body, file, files.getLast(), filePosition);
    }
    filePosition += Frame.HEADER_BYTES + frame.bodyBytes();
    writtenPosition += frame.bodyBytes();
  }

  private void finish() throws IOException {
    if (files.isEmpty()) {
      files.add(target.prepareNext(/* withZeros= */ false));
    }
    for (JournalFile written : files) {
      try (DiskFile file = target.open(written)) {
        file.sync();
      }
    }
    try (EndMark mark = target.openEndMark()) {
      mark.set(writtenPosition);
    }
  }

  private static void forEachRecord(Records records, RecordVisitor visitor) throws IOException {
    ByteBuffer body = records.body();
    while (body.hasRemaining()) {
      int start = body.position();
      var record = JournalRecord.parseFrom(Frame.nextRecord(body));
      visitor.accept(
          records.position() + start, record, body.slice(start, body.position() - start));
    }
  }
}
