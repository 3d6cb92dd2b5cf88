package dev.baton.kafka.stranding;

import dev.baton.core.proto.Detour;
import dev.baton.kafka.stranding.SentClients.Expected;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * One round of questions about a client that should have arrived at a node.
 *
 * <p>A client may have no more work for that very node, as an admin client that has made its call.
 * So before it gets a detour, two sightings can stand in: its own at another node of that cluster,
 * which shows that it trusts the cluster, and its host's at this one, which shows an open way.
 */
final class ClientSearch {
  /** Whether a node has heard from a client or a host. */
  record Question(ClientSearch search, int node, long key) {}

  enum Result {
    ARRIVED,
    MISSING,
    OPEN
  }

  final Expected expected;
  private final List<Question> questions = new ArrayList<>();
  private int answers;
  private boolean clientWasHeard;
  private boolean nodeWasReached;

  /** {@code cluster} gives the awaiting node and the others of its cluster. */
  ClientSearch(Expected expected, Supplier<List<Integer>> cluster, long nowMs) {
    this.expected = expected;
    Detour verdict = expected.verdict();
    // Nearly all clients come in time, so until then the other nodes are spared the question.
    boolean isEarly =
        verdict.getState() == Detour.State.MISSING
            && nowMs < expected.dueMs() + verdict.getPatienceMs();
    boolean asksAfterHost = !isEarly && verdict.getDismissed() && verdict.getHost() != 0;
    // A client that follows in its own time may have had no work for that very node yet.
    boolean asksAll = asksAfterHost || (!isEarly && !verdict.getDismissed());
    for (int node : asksAll ? cluster.get() : List.of(verdict.getNode())) {
      questions.add(new Question(this, node, verdict.getClient()));
    }
    if (asksAfterHost) {
      questions.add(new Question(this, verdict.getNode(), verdict.getHost()));
    }
    nodeWasReached = !asksAfterHost;
  }

  List<Question> questions() {
    return questions;
  }

  Result answer(Question question, boolean heard) {
    clientWasHeard |= heard && question.key() == expected.verdict().getClient();
    nodeWasReached |= heard && question.node() == expected.verdict().getNode();
    if (clientWasHeard && nodeWasReached) {
      return Result.ARRIVED;
    }
    // If the node has heard nobody of that host, a slow other node must not delay the detour.
    boolean hostIsMissing = !nodeWasReached && question.key() != expected.verdict().getClient();
    return ++answers == questions.size() || hostIsMissing ? Result.MISSING : Result.OPEN;
  }
}
