package dev.baton.core.api;

import dev.baton.core.proto.Move;
import java.util.List;
import java.util.Map;

/**
 * Every partition's phase and health, in a form that stays small.
 *
 * @param move the latest move, whose id is zero if there has been none
 * @param upgrading whether a rolling upgrade runs or has halted
 * @param phases how many partitions of that move are in each phase, in the order of the phases
 * @param topics the users' topics and then the internal partitions, in the order of the cells
 * @param cells two bytes for each partition, high byte first: see {@link #cell}
 */
@SuppressWarnings("ArrayRecordComponent")
public record PartitionSummary(
    RealmStatus status,
    Move move,
    boolean upgrading,
    Map<String, Integer> phases,
    List<Run> topics,
    byte[] cells) {

  /** The cells of one topic, by rising index. */
  public record Run(String name, int partitions, boolean internal) {}

  public enum Health {
    WELL,
    /** It serves, and is on its way to full strength by itself. */
    RECOVERING,
    /**
     * It serves, but a member is down or missing, or no node that is up has some of its history.
     */
    MEMBER_DOWN,
    UNAVAILABLE
  }

  /** Stands for a leader that is not listed. */
  public static final int NO_LEADER = (1 << 11) - 1;

  /**
   * Packs 3 bits of phase, 2 of health and 11 of leader.
   *
   * @param phase zero outside the move, or else its place among the phases, counted from one
   * @param leader the place among all the nodes that {@code status} lists, counted from zero
   */
  @SuppressWarnings("EnumOrdinal")
  public static short cell(int phase, Health health, int leader) {
    return (short) (phase << 13 | health.ordinal() << 11 | Math.min(leader, NO_LEADER));
  }
}
