package dev.baton.storage.packs;

import dev.baton.core.model.DiskSpace;
import dev.baton.storage.run.RunFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Chooses packs to merge, and how fast.
 *
 * <p>Packs fall into tiers by their live size, each eight times smaller than the one above, and a
 * tier is merged once it has eight. The top tier, from a 64th to a half of the full size, waits
 * instead until it can make a full pack: the fewer the packs, the less index there is in memory. A
 * pack that is mostly removed records is rewritten alone.
 */
final class MergePolicy {
  private static final int FAN_IN = 8;
  private static final int LOWEST_TIER = 3;
  private static final long MIN_BYTES_PER_SECOND = 16 << 20;

  /** So merging at 100 MB/s holds the waiting runs to 200,000, whose index takes some 26 MB. */
  private static final long BYTES_PER_SECOND_FOR_A_RUN = 512;

  private static final long SECONDS_TO_FREE_SPACE = 30;

  record Usage(RunFile pack, long liveBytes, long totalBytes, int runs) {
    boolean isMostlyRemoved() {
      return liveBytes < totalBytes / 2;
    }

    double liveShare() {
      return (double) liveBytes / totalBytes;
    }

    /** A deleted topic may be a small part of every pack, and a low disk needs that back. */
    boolean isWorthRewriting(DiskSpace space) {
      return space.isLow() ? liveBytes < totalBytes - totalBytes / 16 : isMostlyRemoved();
    }

    boolean mayGrow(long fullBytes) {
      return liveBytes < fullBytes / 2;
    }
  }

  private MergePolicy() {}

  /**
   * Several merges may be due, as they are paced. The one with the oldest pack goes first, so that
   * none waits for ever.
   *
   * @param packs from oldest to newest, so that a merge joins records of about the same age
   * @param unwrittenBytes the most that may wait in memory, which the node counts as used already
   */
  static List<RunFile> choose(
      List<Usage> packs, long fullBytes, DiskSpace space, long unwrittenBytes) {
    var counted = new DiskSpace(space.freeBytes() - unwrittenBytes, space.totalBytes());
    long roomBytes = roomBytes(space);
    Stream<List<RunFile>> rewrites =
        packs.stream()
            .filter(usage -> usage.isWorthRewriting(space) && fits(usage, space))
            .map(usage -> List.of(usage.pack()));
    return Stream.concat(dueTiers(packs, fullBytes, roomBytes).stream(), rewrites)
        .min(Comparator.comparingLong(inputs -> inputs.getFirst().number()))
        // While the disk may be refusing writes, any removed record is worth a rewrite.
        .orElseGet(() -> counted.isFull(true) ? emptiest(packs, space) : List.of());
  }

  static boolean fits(Usage pack, DiskSpace space) {
    return pack.liveBytes() <= roomBytes(space);
  }

  /** The pack whose rewrite frees the greatest share of it, if any frees something. */
  static List<RunFile> emptiest(List<Usage> packs, DiskSpace space) {
    return packs.stream()
        .filter(it -> it.liveBytes() < it.totalBytes() && fits(it, space))
        .min(Comparator.comparingDouble(Usage::liveShare))
        .map(it -> List.of(it.pack()))
        .orElse(List.of());
  }

  private static long roomBytes(DiskSpace space) {
    return space.freeBytes() / 2;
  }

  /**
   * Merges share the disk with the journal, so they go only as fast as what they are for demands:
   * fewer runs, and free space. Falling behind speeds them up until they keep up.
   */
  static long bytesPerSecond(List<Usage> packs, long fullBytes, DiskSpace space) {
    long rate = MIN_BYTES_PER_SECOND;
    long waitingBytes = 0;
    for (Usage usage : packs) {
      if (usage.mayGrow(fullBytes)) {
        rate += usage.runs() * BYTES_PER_SECOND_FOR_A_RUN;
        waitingBytes += usage.totalBytes();
      }
      if (usage.isMostlyRemoved()) {
        rate += (usage.totalBytes() - usage.liveBytes()) / SECONDS_TO_FREE_SPACE;
      }
    }
    // A merge holds its records twice until it ends.
    return space.isLow() || space.freeBytes() < 2 * Math.min(waitingBytes, fullBytes)
        ? Long.MAX_VALUE
        : rate;
  }

  private static List<List<RunFile>> dueTiers(List<Usage> packs, long fullBytes, long roomBytes) {
    var tiers = new TreeMap<Integer, List<Usage>>();
    for (Usage usage : packs) {
      if (usage.mayGrow(fullBytes)) {
        tiers.computeIfAbsent(tierOf(usage, fullBytes), _ -> new ArrayList<>()).add(usage);
      }
    }
    var due = new ArrayList<List<RunFile>>();
    for (var tier : tiers.entrySet()) {
      var chosen = new ArrayList<RunFile>();
      long bytes = 0;
      for (Usage usage : tier.getValue()) {
        if (bytes < fullBytes && bytes + usage.liveBytes() <= roomBytes) {
          chosen.add(usage.pack());
          bytes += usage.liveBytes();
        }
      }
      if (tier.getKey() == 0 ? bytes >= fullBytes : chosen.size() >= FAN_IN) {
        due.add(chosen);
      }
    }
    return due;
  }

  private static int tierOf(Usage usage, long fullBytes) {
    int tier = 0;
    long floor = fullBytes / FAN_IN / FAN_IN;
    while (tier < LOWEST_TIER && usage.liveBytes() < floor) {
      tier++;
      floor /= FAN_IN;
    }
    return tier;
  }
}
