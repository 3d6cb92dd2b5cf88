package dev.baton.storage.journal;

import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.host.Workers;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the journal of a running node, which still has in memory all that damage would cost a
 * start. A quiet node keeps its files for months, and damage would gather on several disks unseen.
 */
final class JournalChecks {
  private static final Logger LOG = LoggerFactory.getLogger(JournalChecks.class);

  private static final long RETRY_MS = 200;

  private final JournalFolder folder;
  private final Workers workers;
  private final LongSupplier durablePosition;
  private final LongConsumer leaveFilesThrough;
  private List<Runnable> nextRound = new ArrayList<>();
  private boolean busy;
  private long lastFileToLeave = -1;

  /**
   * @param leaveFilesThrough has the writer go on in a later file, and begins a checkpoint
   */
  JournalChecks(
      JournalFolder folder,
      Workers workers,
      LongSupplier durablePosition,
      LongConsumer leaveFilesThrough) {
    this.folder = folder;
    this.workers = workers;
    this.durablePosition = durablePosition;
    this.leaveFilesThrough = leaveFilesThrough;
  }

  void request(Runnable done) {
    nextRound.add(done);
    if (!busy) {
      beginRound();
    }
  }

  private void beginRound() {
    busy = !nextRound.isEmpty();
    if (busy) {
      read(takeWaiting());
    }
  }

  private List<Runnable> takeWaiting() {
    List<Runnable> waiting = nextRound;
    nextRound = new ArrayList<>();
    return waiting;
  }

  private void read(List<Runnable> round) {
    long through = durablePosition.getAsLong();
    workers.onReader(
        () -> {
          JournalFolder.Manifest manifest = folder.mendManifest();
          boolean sound = isSound(manifest, through);
          workers.onLoop(
              () -> {
                if (sound) {
                  endRound(round);
                } else {
                  repair(round, manifest);
                }
              });
        });
  }

  private boolean isSound(JournalFolder.Manifest manifest, long through) throws IOException {
    try {
      new Replay(folder, _ -> {}).check(manifest, through);
      return true;
    } catch (DamagedFileException | NoSuchFileException damage) {
      // A checkpoint may have had those files used again meanwhile.
      return folder.manifest().firstFile() > manifest.firstFile()
          && isSound(folder.manifest(), through);
    }
  }

  private void repair(List<Runnable> round, JournalFolder.Manifest manifest) {
    if (manifest.firstFile() > lastFileToLeave) {
      LOG.warn("The journal is damaged, so all that it holds is written again, to new files");
      lastFileToLeave = manifest.lastFile();
    }
    leaveFilesThrough.accept(lastFileToLeave);
    workers.onLoopAfter(RETRY_MS, () -> read(round));
  }

  private void endRound(List<Runnable> round) {
    round.forEach(Runnable::run);
    beginRound();
  }
}
