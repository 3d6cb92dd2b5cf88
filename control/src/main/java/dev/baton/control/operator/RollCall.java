package dev.baton.control.operator;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.salvage.Salvager;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Asks the survivors of a lost cluster what they hold. Every one must answer, and {@link Salvager}
 * lets only one round act on the answers.
 */
record RollCall(Host host, Inquiries inquiries, String lost, List<Integer> survivors) {
  static final long PATIENCE_MS = 5_000;

  /** A cluster that has been silent for less may well be restarting. */
  private static final long LOST_AFTER_MS = 10_000;

  void claim(Inquiry.Round round, Consumer<Reply> done) {
    inquiries.poll(
        survivors,
        Inquiry.newBuilder().setClaim(round),
        PATIENCE_MS,
        claims -> done.accept(turnout(claims)));
  }

  void take(Inquiry.Round round, Consumer<List<Holdings>> done, Consumer<Reply> failed) {
    inquiries.poll(
        survivors,
        Inquiry.newBuilder().setHoldings(round),
        PATIENCE_MS,
        findings -> {
          List<Holdings> holdings = findings.values().stream().map(Finding::getHoldings).toList();
          Stream.of(loss(holdings), turnout(findings), accord(findings))
              .filter(reply -> !Replies.isOk(reply))
              .findFirst()
              .ifPresentOrElse(failed, () -> done.accept(holdings));
        });
  }

  private Reply loss(List<Holdings> holdings) {
    List<Integer> alive = lostNodes().filter(node -> isAlive(node, holdings)).toList();
    if (!alive.isEmpty()) {
      return Replies.refused(lost + " is not lost: nodes " + alive + " are up");
    }
    return lostNodes().anyMatch(node -> host.directory().downForMs(node) < LOST_AFTER_MS)
        ? Replies.of(Status.NOT_YET, lost + " has only just fallen silent")
        : Replies.OK;
  }

  private Reply turnout(Map<Integer, Finding> findings) {
    List<Integer> silent = survivors.stream().filter(node -> !takesPart(node, findings)).toList();
    if (!silent.isEmpty()) {
      return Replies.of(
          Status.NOT_YET,
          "nodes " + silent + " may hold the best copies: start them, blank if need be");
    }
    return findings.values().stream().anyMatch(it -> it.hasComplied() && !it.getComplied())
        ? Replies.of(Status.NOT_YET, "another command is abandoning " + lost)
        : Replies.OK;
  }

  /** What an earlier incarnation had sent could otherwise still be on its way to a survivor. */
  private Reply accord(Map<Integer, Finding> findings) {
    List<Member> all =
        survivors.stream()
            .flatMap(node -> Stream.ofNullable(host.directory().incarnation(node)))
            .toList();
    List<Integer> cutOff =
        findings.entrySet().stream()
            .filter(
                it ->
                    !new HashSet<>(it.getValue().getHoldings().getReachableList()).containsAll(all))
            .map(Map.Entry::getKey)
            .toList();
    return cutOff.isEmpty()
        ? Replies.OK
        : Replies.of(
            Status.NOT_YET, "nodes " + cutOff + " cannot reach every survivor: mend their links");
  }

  private boolean takesPart(int node, Map<Integer, Finding> findings) {
    return findings.containsKey(node)
        && host.directory().participant(node, PartitionId.CATALOG) != null;
  }

  private boolean isAlive(int node, List<Holdings> holdings) {
    return host.directory().isUp(node)
        || holdings.stream()
            .flatMap(held -> held.getReachableList().stream())
            .anyMatch(member -> member.getNode() == node);
  }

  private Stream<Integer> lostNodes() {
    return host.directory().nodesOf(lost).stream().map(NodeInfo::getId);
  }
}
