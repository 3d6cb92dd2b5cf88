package dev.baton.control.placement;

import dev.baton.core.model.Listeners;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.StrandedClients;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What a cluster's heartbeats say of the clients that it has sent on in vain, and now forwards. */
public final class StrandedNotes {
  private static final int MAX_NAMED = 20;
  private static final int MAX_ADDRESSES = 3;

  private StrandedNotes() {}

  public static Optional<HealthGate.Closure> of(NodeDirectory directory, String cluster) {
    List<StrandedClients> notes =
        directory
            .nodeStatesOf(cluster)
            .map(NodeState::getStranded)
            .filter(note -> note.getCount() > 0)
            .toList();
    if (notes.isEmpty()) {
      return Optional.empty();
    }
    List<String> names =
        notes.stream().flatMap(note -> note.getNamesList().stream()).distinct().sorted().toList();
    boolean more =
        names.size() > MAX_NAMED
            || notes.stream().anyMatch(note -> note.getCount() > note.getNamesCount());
    List<String> addresses =
        notes.stream()
            .flatMap(note -> note.getUnreachedList().stream())
            .distinct()
            .sorted()
            .flatMap(node -> Stream.ofNullable(directory.info(node)))
            .map(node -> String.join(" or ", Listeners.addresses(node)))
            .limit(MAX_ADDRESSES)
            .toList();
    return Optional.of(
        new HealthGate.Closure(
            "stranded clients were sent on and never arrived, so %s forwards them: %s%s"
                .formatted(
                    cluster,
                    String.join(", ", names.stream().limit(MAX_NAMED).toList()),
                    more ? " and more, which 'baton clients --at-risk' lists" : ""),
            "let them reach the other cluster, as at %s: check firewalls, advertised names and certificates"
                .formatted(String.join(", ", addresses))));
  }
}
