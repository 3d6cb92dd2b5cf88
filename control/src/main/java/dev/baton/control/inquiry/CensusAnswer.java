package dev.baton.control.inquiry;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Holdings;
import dev.baton.core.state.History;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** As much of this node's {@link Holdings} as a {@link Census} reads, gathered in slices. */
public record CensusAnswer(Host host, Replicas replicas) {
  void take(List<Integer> about, Consumer<Holdings.Builder> done) {
    Holdings.Builder holdings = Holdings.newBuilder();
    Slices.run(
        host.scheduler(),
        replicas.all().iterator(),
        replica -> add(replica, about, holdings),
        () -> {
          host.directory().nodes().stream()
              .flatMap(node -> Stream.ofNullable(host.directory().incarnation(node.getId())))
              .forEach(holdings::addReachable);
          done.accept(holdings);
        });
  }

  private void add(Replica replica, List<Integer> about, Holdings.Builder holdings) {
    boolean concerned = about.stream().anyMatch(node -> Routes.names(replica.route(), node));
    // A verdict must not rest on a leader that has yet to hear of a lost link.
    replica.takeResets();
    boolean leaderSpeaksForIt = replica.leadership() == null && replica.leader() != null;
    if (replica.isDropped()
        || (leaderSpeaksForIt && !concerned && !replica.id().equals(PartitionId.CATALOG))) {
      return;
    }
    Holdings.Copy.Builder copy =
        holdings
            .addCopiesBuilder()
            .setNode(host.node())
            .setRoute(replica.route())
            .setIndex(replica.state().index())
            .setLeading(replica.leadership() != null);
    if (concerned) {
      copy.addAllLagging(replica.laggingMembers());
      boolean stays = !about.contains(host.node());
      replica.state().content().histories().forEach(it -> copy.addSpans(span(it, stays)));
    }
  }

  /**
   * No node need have a gap that a recovery has left, so one that stays lists it as stored. One
   * that is to stop does not: released builds never list it, and it would seem the only holder.
   */
  private Holdings.Span.Builder span(History history, boolean stays) {
    Holdings.Span.Builder span =
        Holdings.Span.newBuilder()
            .setKey(history.key().packed())
            .setStart(history.retainedFrom())
            .setEnd(history.endOffset());
    long from = history.retainedFrom();
    while (from < history.endOffset()) {
      long held = host.store().firstMissing(history.key(), from);
      long to = stays ? Math.max(history.skipGaps(from), held) : held;
      if (to > from) {
        span.addStoredBuilder().setFrom(from).setTo(Math.min(to, history.endOffset()));
        from = to;
      } else {
        long next = Math.min(history.gapAfter(from), host.store().firstHeld(history.key(), from));
        from = Math.max(from + 1, next);
      }
    }
    return span;
  }
}
