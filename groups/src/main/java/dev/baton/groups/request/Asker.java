package dev.baton.groups.request;

import dev.baton.core.api.Sender;
import dev.baton.groups.proto.Standing;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the port knows of one request.
 *
 * @param sparedMs for how long after a change of coordinator such a heartbeat or commit is
 *     forwarded, as the port has a better way to shed it
 * @param newBrokers the nodes that its Metadata left out a moment ago
 * @param mayBeForced whether a change of leader or coordinator may have made the client rejoin
 * @param admin whether the connection is known to be an admin client's
 * @param standing null unless its library may have to do so. It is called before the answer
 */
public record Asker(
    Sender sender,
    long sparedMs,
    AnswerRoom room,
    Set<Integer> newBrokers,
    boolean mayBeForced,
    boolean admin,
    @Nullable Consumer<Standing> standing) {
  public Asker(Sender sender, long sparedMs, AnswerRoom room) {
    this(sender, sparedMs, room, Set.of(), false, false, null);
  }
}
