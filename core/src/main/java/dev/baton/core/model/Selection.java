package dev.baton.core.model;

import dev.baton.core.proto.Move;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Picks users' partitions by their topics' names, and then a share of those. */
public final class Selection {
  /** Multiples of the golden ratio fall evenly, so even a small topic gives about its share. */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private static final long ROOT_OF_TWO = 0x6A09E667F3BCC909L;

  private final Globs included;
  private final Globs excluded;
  private final int percent;
  private final Map<String, Boolean> matches = new HashMap<>();

  /** No globs means every topic, and zero percent all of its partitions. */
  public Selection(List<String> globs, List<String> excludedGlobs, int percent) {
    this.excluded = new Globs(excludedGlobs);
    this.included = new Globs(globs);
    this.percent = percent;
  }

  /** Only a move that selects nothing in particular takes the internal partitions too. */
  public static boolean isEverything(Move move) {
    return move.getTopicsCount() == 0;
  }

  /** A larger share includes every smaller one, so each wave adds to the last. */
  public boolean includes(String topic, PartitionId partition) {
    long place = (partition.index() * GOLDEN_RATIO + partition.topic() * ROOT_OF_TWO) >>> 32;
    return partition.isData() && (percent == 0 || (place * 100) >>> 32 < percent) && matches(topic);
  }

  private boolean matches(String topic) {
    return matches.computeIfAbsent(
        topic, name -> (included.isEmpty() || included.match(name)) && !excluded.match(name));
  }
}
