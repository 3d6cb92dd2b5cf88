package dev.baton.storage.merge;

import dev.baton.core.model.DiskSpace;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.run.RunFile;
import dev.baton.storage.segments.Segments;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses packs to merge, and how fast, from one look at the store and its disk.
 *
 * <p>Packs fall into tiers by their live size, each eight times smaller than the one above, and a
 * tier is merged once it has eight. The top tier, from a 64th of the full size, waits instead until
 * it can make a full pack: the fewer the packs, the less index there is in memory. Merges divide
 * new records by {@link Expiry}, and a pack that came of that joins only others that go with it.
 *
 * <p>So most packs die whole. Where removed records still pile up, the emptiest are rewritten. That
 * goes for the segments of copied history too, which are never joined.
 */
final class MergePolicy {
  private static final int FAN_IN = 8;
  private static final int LOWEST_TIER = 3;

  /** So merging at 100 MB/s holds the waiting runs to 200,000, whose index takes some 26 MB. */
  private static final long BYTES_PER_SECOND_FOR_A_RUN = 512;

  private static final long SECONDS_TO_FREE_SPACE = 30;
  private static final long MAX_BYTES_PER_SECOND_TO_FREE_SPACE = 256 << 20;

  /** A merge holds its records twice until it ends, so a pack is a small share of the store. */
  private static final int MIN_FULL_PACKS = 32;

  private static final int LIVE_BYTES_FOR_A_DEAD_ONE = 14;

  /**
   * What a pack holds.
   *
   * @param leftMs how long its records will last, unless they have never been divided by that
   */
  record Usage(RunFile pack, long liveBytes, long totalBytes, int runs, OptionalLong leftMs) {
    long deadBytes() {
      return totalBytes - liveBytes;
    }

    double liveShare() {
      return (double) liveBytes / totalBytes;
    }
  }

  /**
   * A merge that is due.
   *
   * @param divides whether it makes a pack for each time of expiry, or only one
   */
  record Merge(List<RunFile> inputs, boolean divides) {
    static Merge rewriting(Usage usage) {
      return new Merge(List.of(usage.pack()), true);
    }
  }

  private final List<Usage> packs;
  private final DiskSpace space;
  private final long restingBytes;
  private final long liveBytes;
  private final long deadBytes;

  private final boolean isFull;

  /** What a merge can take and not make the disk count as full. */
  private final long spareBytes;

  private final long fullBytes;

  /**
   * The packs come from oldest to newest.
   *
   * @param liveBytes of the whole store
   */
  MergePolicy(List<Usage> packs, long liveBytes, DiskSpace space, StorageSettings settings) {
    this.packs = packs;
    this.space = space;
    restingBytes = settings.restingBytes();
    this.liveBytes = liveBytes;
    deadBytes = packs.stream().mapToLong(Usage::deadBytes).sum();
    isFull = settings.mayRefuseWrites(space);
    spareBytes = Math.max(0, space.freeBytes() - restingBytes - space.reserveBytes());
    long fittingBytes = Math.min(liveBytes / MIN_FULL_PACKS, spareBytes / 4);
    fullBytes = Math.min(settings.packBytes(), Math.max(fittingBytes, 2 * restingBytes));
  }

  /**
   * Joining packs and freeing space take turns, as either can be due for hours.
   *
   * @param joinsFirst whose turn it is
   */
  Optional<Merge> choose(boolean joinsFirst) {
    Optional<Merge> join =
        dueJoins().stream().min(Comparator.comparingLong(it -> it.inputs().getFirst().number()));
    return joinsFirst && !isFull ? join.or(this::rewrite) : rewrite().or(() -> join);
  }

  /** Only work that cannot wait may borrow from the reserve. */
  boolean fitsInReserve(Usage pack) {
    return pack.liveBytes() <= space.freeBytes() / 2;
  }

  /** The pack whose rewrite frees the greatest share of it, if any frees something. */
  Optional<Merge> rewriteUrgently() {
    return emptiest(packs.stream().filter(it -> it.deadBytes() > 0 && fitsInReserve(it)));
  }

  /**
   * Merges share the disk with the journal, so they go only as fast as what they are for demands:
   * fewer runs, and free space. Falling behind speeds them up until they keep up.
   */
  long bytesPerSecond() {
    if (space.isLow() || spareBytes < deadBytes + 2 * fullBytes) {
      return Long.MAX_VALUE;
    }
    Set<RunFile> due =
        dueJoins().stream().flatMap(it -> it.inputs().stream()).collect(Collectors.toSet());
    long waitingRuns =
        packs.stream()
            .filter(it -> mayGrow(it) && (it.leftMs().isEmpty() || due.contains(it.pack())))
            .mapToLong(Usage::runs)
            .sum();
    long excessBytes = deadBytes - liveBytes / LIVE_BYTES_FOR_A_DEAD_ONE;
    return waitingRuns * BYTES_PER_SECOND_FOR_A_RUN
        + Math.clamp(excessBytes / SECONDS_TO_FREE_SPACE, 0, MAX_BYTES_PER_SECOND_TO_FREE_SPACE);
  }

  private Optional<Merge> rewrite() {
    if (isFull) {
      return rewriteUrgently();
    }
    boolean isShort = space.isLow() || deadBytes > spareBytes;
    if (!isShort && deadBytes <= liveBytes / LIVE_BYTES_FOR_A_DEAD_ONE) {
      return Optional.empty();
    }
    // A store of a few packs would rewrite each many times, to gain less than one write adds.
    double maxLiveShare = isShort || deadBytes > restingBytes ? 15.0 / 16 : 0.5;
    return emptiest(
        packs.stream().filter(it -> it.liveShare() < maxLiveShare && it.liveBytes() <= spareBytes));
  }

  private static Optional<Merge> emptiest(Stream<Usage> candidates) {
    return candidates.min(Comparator.comparingDouble(Usage::liveShare)).map(Merge::rewriting);
  }

  /** The parts of a divided pack are left alone sooner, or most would be written once more. */
  private boolean mayGrow(Usage usage) {
    return usage.totalBytes() < fullBytes / (usage.leftMs().isEmpty() ? 2 : 4)
        && !Segments.isSegment(usage.pack());
  }

  private List<Merge> dueJoins() {
    List<Usage> small = packs.stream().filter(this::mayGrow).toList();
    var due = new ArrayList<Merge>();
    dueTiers(small.stream().filter(it -> it.leftMs().isEmpty()))
        .forEach(inputs -> due.add(new Merge(inputs, true)));
    List<Usage> divided = small.stream().filter(it -> it.leftMs().isPresent()).toList();
    for (List<Usage> group :
        Expiry.groups(divided, it -> it.leftMs().orElseThrow(), Usage::liveBytes, 0)) {
      dueTiers(group.stream()).forEach(inputs -> due.add(new Merge(inputs, false)));
    }
    return due;
  }

  private List<List<RunFile>> dueTiers(Stream<Usage> small) {
    var tiers = new TreeMap<Integer, List<Usage>>();
    small.forEach(it -> tiers.computeIfAbsent(tierOf(it), _ -> new ArrayList<>()).add(it));
    var due = new ArrayList<List<RunFile>>();
    for (var tier : tiers.entrySet()) {
      var chosen = new ArrayList<RunFile>();
      long bytes = 0;
      for (Usage usage : tier.getValue()) {
        if (bytes < fullBytes && bytes + usage.liveBytes() <= spareBytes / 2) {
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

  private int tierOf(Usage usage) {
    int tier = 0;
    long floor = fullBytes / FAN_IN / FAN_IN;
    while (tier < LOWEST_TIER && usage.liveBytes() < floor) {
      tier++;
      floor /= FAN_IN;
    }
    return tier;
  }
}
