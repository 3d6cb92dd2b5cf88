package dev.baton.core.model;

import dev.baton.core.proto.Move;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Picks users' partitions by their topics' names, and then a share of those. */
public final class Selection {
  /** Multiples of the golden ratio fall evenly, so even a small topic gives about its share. */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private static final long ROOT_OF_TWO = 0x6A09E667F3BCC909L;

  private final List<Pattern> patterns;
  private final List<Pattern> excluded;
  private final int percent;
  private final Map<String, Boolean> matches = new HashMap<>();

  /** No globs means every topic, and zero percent all of its partitions. */
  public Selection(List<String> globs, List<String> excludedGlobs, int percent) {
    this.excluded = excludedGlobs.stream().map(Selection::glob).toList();
    this.patterns = globs.stream().map(Selection::glob).toList();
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

  /** Refuses globs that match no topic. One is likely a slip, which must not pass for success. */
  public static Reply checkMatched(List<String> globs, Collection<Topic> topics) {
    List<String> idle =
        globs.stream()
            .filter(
                glob ->
                    topics.stream().map(Topic::getName).noneMatch(glob(glob).asMatchPredicate()))
            .toList();
    return idle.isEmpty() ? Replies.OK : Replies.refused("no topic matches " + idle);
  }

  private boolean matches(String topic) {
    return matches.computeIfAbsent(
        topic,
        name -> (patterns.isEmpty() || anyMatches(patterns, name)) && !anyMatches(excluded, name));
  }

  private static boolean anyMatches(List<Pattern> patterns, String name) {
    return patterns.stream().anyMatch(pattern -> pattern.matcher(name).matches());
  }

  private static Pattern glob(String glob) {
    return Pattern.compile(
        Stream.of(glob.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining(".*")));
  }
}
