package dev.baton.storage.packs;

import dev.baton.storage.run.RunFile;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Chooses packs to merge.
 *
 * <p>Packs fall into tiers by their live size, each eight times smaller than the one above, and a
 * tier is merged once it has eight. The top tier, from a 64th to a half of the full size, waits
 * instead until it can make a full pack: the fewer the packs, the less index there is in memory. A
 * pack that is mostly removed records is rewritten alone.
 */
final class MergePolicy {
  private static final int FAN_IN = 8;
  private static final int LOWEST_TIER = 3;

  record Usage(RunFile pack, long liveBytes, long totalBytes) {}

  private MergePolicy() {}

  /**
   * @param packs from oldest to newest, so that a merge joins records of about the same age
   * @param roomBytes the most that the merged pack may take
   */
  static List<RunFile> choose(List<Usage> packs, long fullBytes, long roomBytes) {
    var tiers = new TreeMap<Integer, List<Usage>>();
    for (Usage usage : packs) {
      if (usage.liveBytes() < fullBytes / 2) {
        tiers.computeIfAbsent(tierOf(usage, fullBytes), _ -> new ArrayList<>()).add(usage);
      }
    }
    for (var tier : tiers.descendingMap().entrySet()) {
      var chosen = new ArrayList<RunFile>();
      long bytes = 0;
      for (Usage usage : tier.getValue()) {
        if (bytes < fullBytes && bytes + usage.liveBytes() <= roomBytes) {
          chosen.add(usage.pack());
          bytes += usage.liveBytes();
        }
      }
      if (tier.getKey() == 0 ? bytes >= fullBytes : chosen.size() >= FAN_IN) {
        return chosen;
      }
    }
    return packs.stream()
        .filter(usage -> usage.liveBytes() < usage.totalBytes() / 2)
        .filter(usage -> usage.liveBytes() <= roomBytes)
        .map(Usage::pack)
        .limit(1)
        .toList();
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
