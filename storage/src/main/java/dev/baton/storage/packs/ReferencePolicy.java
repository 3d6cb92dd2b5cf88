package dev.baton.storage.packs;

import dev.baton.core.model.DiskSpace;
import dev.baton.storage.host.StorageSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the file of references to empty next, and how fast, from one look at the store and its
 * disk.
 *
 * <p>Neighbours share the journal's files at their ends, so emptying one alone can take more space
 * than it frees. They are therefore judged in stretches, and each is emptied from its oldest on,
 * which also lets one copy extend the segments of the last.
 */
final class ReferencePolicy {
  private static final int LIVE_BYTES_FOR_A_DEAD_ONE = 8;
  private static final long SECONDS_TO_FREE_SPACE = 30;
  static final long MAX_BYTES_PER_SECOND = 256 << 20;

  /** What a file of references holds. Both sizes stay zero until it has lost some batches. */
  interface Usage {
    long liveBytes();

    long deadBytes();

    /** The numbers of the journal's files that it keeps. */
    Set<Long> journalFiles();

    long sizeOf(long journalFile) throws IOException;
  }

  private ReferencePolicy() {}

  /** The files come from oldest to newest. */
  static <T extends Usage> Optional<T> choose(
      List<T> files, DiskSpace space, StorageSettings settings) throws IOException {
    if (excessBytes(files, space, settings) <= 0) {
      return Optional.empty();
    }
    double leastShare = settings.mayRefuseWrites(space) ? 0 : space.isFilling() ? 1.0 / 16 : 0.25;
    int from = 0;
    for (int to = 0; to <= files.size(); to++) {
      if (to == files.size() || !isCandidate(files.get(to), leastShare, space)) {
        if (from < to && freesSpace(files, from, to)) {
          return Optional.of(files.get(from));
        }
        from = to + 1;
      }
    }
    return Optional.empty();
  }

  /**
   * Deleting a topic or moving partitions away can leave hours of copying. While the disk could
   * take as many dead bytes again, all of that waits for what live traffic leaves.
   */
  static long bytesPerSecond(
      List<? extends Usage> files, DiskSpace space, StorageSettings settings) {
    if (space.isShortForMerges()) {
      return MAX_BYTES_PER_SECOND;
    }
    boolean canWait =
        !new DiskSpace(space.freeBytes() - deadBytes(files), space.totalBytes()).isFilling();
    return Math.clamp(
        excessBytes(files, space, settings) / SECONDS_TO_FREE_SPACE,
        0,
        canWait ? MergePace.PUT_OFF_BYTES_PER_SECOND : MAX_BYTES_PER_SECOND);
  }

  static boolean fits(Usage file, DiskSpace space) {
    return file.liveBytes() <= space.freeBytes() / 2;
  }

  private static boolean isCandidate(Usage file, double leastShare, DiskSpace space) {
    return file.deadBytes() > 0
        && file.deadBytes() >= leastShare * (file.deadBytes() + file.liveBytes())
        && fits(file, space);
  }

  /** Whether the files that only a stretch keeps are larger than its copy. */
  private static boolean freesSpace(List<? extends Usage> files, int from, int to)
      throws IOException {
    var keepers = new HashMap<Long, Usage>();
    long bytesToCopy = 0;
    for (Usage file : files.subList(from, to)) {
      file.journalFiles().forEach(it -> keepers.put(it, file));
      bytesToCopy += file.liveBytes();
    }
    if (from > 0) {
      keepers.keySet().removeAll(files.get(from - 1).journalFiles());
    }
    if (to < files.size()) {
      keepers.keySet().removeAll(files.get(to).journalFiles());
    }
    long freedBytes = 0;
    for (var kept : keepers.entrySet()) {
      freedBytes += kept.getValue().sizeOf(kept.getKey());
    }
    return freedBytes > bytesToCopy;
  }

  /** Records that expire together leave files part empty for a while, which must cost no copy. */
  private static long excessBytes(
      List<? extends Usage> files, DiskSpace space, StorageSettings settings) {
    long liveBytes =
        files.stream()
            .mapToLong(it -> it.deadBytes() == 0 ? settings.restingBytes() : it.liveBytes())
            .sum();
    return space.isFilling() || settings.mayRefuseWrites(space)
        ? deadBytes(files)
        : deadBytes(files)
            - Math.max(liveBytes / LIVE_BYTES_FOR_A_DEAD_ONE, 2 * settings.unwrittenBytes());
  }

  private static long deadBytes(List<? extends Usage> files) {
    return files.stream().mapToLong(Usage::deadBytes).sum();
  }
}
