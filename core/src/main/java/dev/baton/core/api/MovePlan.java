package dev.baton.core.api;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a move would take, and what stands in its way.
 *
 * @param partitions those that would change cluster, internal ones included
 * @param bytes the history of which the target has no copy
 * @param replicaBytes all that the target's nodes would copy, before compression
 * @param handoffSeconds until every write goes to the target
 * @param seconds until the target holds all history
 * @param clients the kinds of connected client that are at risk, of the topics that it takes
 * @param hold whether the source would keep its copies
 * @param counts none from a node of release 0.1.0, and likewise the topics
 * @param limitedBy what decides the time of the copy, in words, if that is known
 */
public record MovePlan(
    String from,
    String to,
    int partitions,
    long bytes,
    long replicaBytes,
    long handoffSeconds,
    long seconds,
    List<Check> checks,
    List<Client> clients,
    boolean hold,
    @Nullable MoveCounts counts,
    @Nullable List<TopicShare> topics,
    @Nullable String limitedBy) {

  /** The partitions that would move, by index, of all that the topic has; and their history. */
  public record TopicShare(String name, List<Integer> partitions, int of, long bytes) {}

  /** The first check that keeps the move from starting. */
  public Optional<Check> blocker() {
    return checks.stream()
        .filter(check -> check.result() == Result.BLOCKED)
        .findFirst()
        .map(Check::inOneLine);
  }

  /** A move does not start while a check is {@code BLOCKED}. */
  public enum Result {
    OK,
    WARNING,
    BLOCKED
  }

  /** {@code detail} has a line for each cause. */
  public record Check(String name, Result result, String detail) {
    private static final int MAX_NAMED = 50;

    /** It has the result {@code ifAny} unless nothing is found. */
    public static Check of(String name, Result ifAny, Stream<String> found, String otherwise) {
      List<String> all = found.map(it -> it.replaceAll("\\p{Cc}", "?")).distinct().toList();
      if (all.isEmpty()) {
        return new Check(name, Result.OK, otherwise);
      }
      return new Check(
          name,
          ifAny,
          String.join("\n", all.subList(0, Math.min(all.size(), MAX_NAMED)))
              + (all.size() > MAX_NAMED ? "\nand " + (all.size() - MAX_NAMED) + " more" : ""));
    }

    public Check inOneLine() {
      int end = detail.indexOf('\n');
      return end < 0
          ? this
          : new Check(name, result, detail.substring(0, end) + " (baton move plan lists more)");
    }
  }

  /**
   * The connections that share a library and a risk.
   *
   * @param software the library's name and version, as it gave them
   * @param clientIds the first {@link #MAX_IDS} in alphabetical order
   * @param moreClientIds whether that limit left some out
   */
  public record Client(
      String software,
      int connections,
      String example,
      String risk,
      @Nullable List<String> clientIds,
      boolean moreClientIds) {
    public static final int MAX_IDS = 1_000;
  }
}
