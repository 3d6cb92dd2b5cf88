package dev.baton.groups.request;

import dev.baton.core.api.Sender;
import java.util.Set;

/**
 * What the port knows of one request.
 *
 * @param sparedMs for how long after a change of coordinator such a heartbeat or commit is
 *     forwarded, as the port has a better way to shed it
 * @param newBrokers the nodes that its Metadata left out a moment ago
 * @param mayBeForced whether a change of leader or coordinator may have made the client rejoin
 * @param admin whether the connection is known to be an admin client's
 * @param seeksByCommit whether its library commits a seek, and forgets the seek if that fails
 * @param rejoinsToFollow whether its library may have to rejoin after such a change
 */
public record Asker(
    Sender sender,
    long sparedMs,
    AnswerRoom room,
    Set<Integer> newBrokers,
    boolean mayBeForced,
    boolean admin,
    boolean seeksByCommit,
    boolean rejoinsToFollow) {
  /** As {@link #sparedMs}, it keeps a member of either protocol here, and no time ends that. */
  public static final long FOR_GOOD = Long.MAX_VALUE;

  public Asker(Sender sender, long sparedMs, AnswerRoom room) {
    this(sender, sparedMs, room, Set.of(), false, false, false, false);
  }
}
