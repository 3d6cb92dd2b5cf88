package dev.baton.storage;

import dev.baton.core.model.DiskSpace;
import dev.baton.storage.disk.Disk;
import java.io.IOException;
import java.util.List;

/**
 * A node's data folder, and the one that has its journal's folder, which may be the same.
 *
 * <p>A journal that is missing from the data folder was lost with its disk. One on a disk of its
 * own may only be unmounted, or looked for in the wrong place, on every node at once. So then the
 * node refuses to start, until the operator has said that it is lost.
 */
public record Folders(Disk data, Disk journal) {
  public static Folders inOne(Disk data) {
    return new Folders(data, data);
  }

  boolean areApart() {
    return !data.equals(journal);
  }

  List<Disk> all() {
    return areApart() ? List.of(data, journal) : List.of(data);
  }

  /** What the journal's sizes are shares of. With a disk to itself it may take more of that. */
  long journalReserveBytes() throws IOException {
    DiskSpace space = data.space();
    return areApart()
        ? Math.min(space.reserveBytes(), journal.space().totalBytes() / 2)
        : space.reserveBytes();
  }

  boolean isEitherRestored() throws IOException {
    return Origin.isRestored(data) || Origin.isRestored(journal);
  }

  void settleOrigins() throws IOException {
    for (Disk disk : all()) {
      Origin.settle(disk);
    }
  }

  /** Checks that the journal is where the settings say, and notes it if it has been moved. */
  Identity findJournal(Identity found) throws IOException {
    String name = found.journalFolder();
    if (areApart() && data.list().contains(name)) {
      throw new IOException(
          journal.list().contains(name)
              ? "%s is both in %s and in journal.dir %s: delete the one that the node did not use last"
                  .formatted(name, data, journal)
              : "the journal is still in %s: move %s from there to journal.dir %s"
                  .formatted(data, name, journal));
    }
    if ((areApart() || found.hasJournalApart()) && !journal.list().contains(name)) {
      throw new IOException(
          (areApart()
                      ? "journal.dir %s has no folder %s: mount its disk, or correct the setting"
                      : "the journal of %s was in a journal.dir: set that again, or move %s back")
                  .formatted(journal, name)
              + ". If the journal is lost, create that folder empty, and peers will repair the node");
    }
    Identity placed = found.withJournalApart(areApart());
    if (!placed.equals(found)) {
      placed.save(data);
    }
    return placed;
  }
}
