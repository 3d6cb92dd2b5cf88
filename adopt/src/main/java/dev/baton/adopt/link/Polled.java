package dev.baton.adopt.link;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;

/**
 * What a view that was put together from a broker's answers has beside its image. A topic can be
 * missing from those for many reasons, so only {@code gone} says that one was deleted.
 *
 * @param informant the broker that answered. The image has all of its configs that are in force
 * @param gone those of the catalog's topics that Kafka's brokers agree they do not have
 * @param unreadable by name, why a topic is left out of the image, with the remedy
 * @param unreadableAcls the same for the ACLs
 * @param refusesByDefault the informant was asked about something that no ACL covers, and refused
 */
public record Polled(
    int informant,
    Node controller,
    Set<Uuid> gone,
    Map<String, String> unreadable,
    Optional<String> unreadableAcls,
    boolean refusesByDefault) {
  /** The low bits of a polled view's offset count the polls. */
  private static final long POLLS = 1L << 32;

  /**
   * What the catalog had copied when a poll began.
   *
   * @param topics by their ids in Kafka
   * @param allowsEveryone Baton's file may say that Kafka allows what no ACL covers
   */
  public record Copied(long offset, Map<Uuid, String> topics, boolean allowsEveryone) {
    public static final Copied NOTHING = new Copied(0, Map.of(), true);
  }

  /**
   * Answers have no place in any log. So a poll takes its offset from the catalog's, and copying it
   * raises that past the offset of every poll that began before, on any node.
   */
  public static long offsetOnceCopied(long offset) {
    return (offset / POLLS + 1) * POLLS;
  }
}
