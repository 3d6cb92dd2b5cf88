package dev.baton.core.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One page of an inspection of the users' partitions.
 *
 * @param partitions the next ones in order; none if the next is still being read
 * @param next the {@code after} with which to ask again
 * @param remaining how many partitions follow
 * @param bytesAhead what has been read so far of those that follow
 * @param bytesLeft about how much of them is still to be read, or zero if that is not known
 * @param realm its id, unless a node of an earlier release has answered
 */
public record Inspection(
    List<Partition> partitions,
    long next,
    int remaining,
    long bytesAhead,
    long bytesLeft,
    @Nullable String realm) {
  /** Nodes read more slowly than this whenever live writes would wait. */
  public static final long DEFAULT_BYTES_PER_SECOND = 1_000_000_000;

  /** How much is read back from the disks. */
  public enum Depth {
    /** Nothing: the leader says what it holds, which was verified before the release. */
    QUICK,
    /** The records that came from another cluster, on the leader. */
    MOVED,
    /** All records and scheduled messages, on every member. */
    ALL
  }

  /**
   * Asks for a page.
   *
   * @param run a number of the caller's, the same for all pages of one inspection
   * @param after zero for the first page
   * @param topics names or patterns, or none for all
   * @param bytesPerSecond the most that each node reads, or zero for the default
   */
  public record Request(
      long run, long after, Depth depth, List<String> topics, long bytesPerSecond) {}

  /** From best to worst. */
  public enum Verdict {
    /** All that was examined is what the log says. */
    INTACT,
    /** A handoff has yet to bring some history. */
    COPYING,
    /** A member lacks entries that had committed before it was asked. */
    BEHIND,
    /** All is as it should be, but for what an abandoned cluster took with it. */
    LOST,
    /** A node that should have been examined gave no answer. */
    UNANSWERED,
    DAMAGED
  }

  /**
   * What was found of one partition.
   *
   * @param handovers its latest changes of cluster, oldest first
   * @param target the last handover's records that are held now
   * @param expired those that retention has removed since
   * @param compacted what compaction has taken from them; with the last two it adds up to the
   *     handover's {@code source}
   * @param flaws in words, for any verdict but {@code INTACT}
   */
  public record Partition(
      String name,
      Verdict verdict,
      String cluster,
      long leg,
      List<Integer> members,
      long startOffset,
      long endOffset,
      long scheduled,
      List<Handover> handovers,
      Contents target,
      Contents expired,
      Contents compacted,
      List<Group> groups,
      long bytesRead,
      List<String> flaws) {
    /** The nodes of earlier releases leave {@code compacted} out. */
    public Partition {
      compacted = Objects.requireNonNullElse(compacted, Contents.NONE);
    }
  }

  /**
   * A seal that took the partition from {@code leg} to the next, on another cluster.
   *
   * @param source the records retained at that moment, which end at the seal offset
   * @param scheduled the scheduled messages that were pending
   * @param missed set if the source was lost, and a survivor wrote the seal
   */
  public record Handover(
      long leg,
      String from,
      List<Integer> fromNodes,
      String to,
      List<Integer> toNodes,
      long sealOffset,
      Contents source,
      long scheduled,
      @Nullable MissedWrites missed) {}

  /** Some records. Digests are 16 hexadecimal digits, and add up modulo 2^64. */
  public record Contents(long records, long bytes, String digest) {
    public static final Contents NONE = new Contents(0, 0, "0".repeat(16));
  }

  /** A group's committed offset at the last handover and now, or -1 where it had none. */
  public record Group(String name, long atSeal, long now) {}
}
