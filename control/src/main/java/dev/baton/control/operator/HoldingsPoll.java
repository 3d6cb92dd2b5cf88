package dev.baton.control.operator;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.salvage.Inventory;
import dev.baton.control.salvage.Salvager;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Asks the survivors of a loss what they hold. Every one must answer, and {@link Salvager} lets
 * only one round act on the answers.
 */
record HoldingsPoll(Host host, Inquiries inquiries, List<Integer> survivors) {
  static final long PATIENCE_MS = 5_000;

  /** A round that only looks has no id, and claims nobody. */
  static Inquiry.Round newRound(Host host, boolean acts) {
    return Inquiry.Round.newBuilder()
        .setNode(host.node())
        .setId(acts ? host.random().nextLong() | 1 : 0)
        .build();
  }

  static Reply noCatalog(int node) {
    return Replies.of(
        Status.NOT_YET,
        "node %d has no copy of the catalog: ask one that kept its disk and runs this build."
                .formatted(node)
            + " If every node has lost its journal, restart each after 'touch DATA/restored'");
  }

  /** A leap goes by the time, so it could fall short of one that no disk remembers. */
  static Reply noAgreedClock() {
    return Replies.of(Status.NOT_YET, "the nodes' clocks differ by over a minute: set them right");
  }

  static Reply anotherRound() {
    return Replies.of(Status.NOT_YET, "another abandon or recover is under way");
  }

  static Reply waitFor(List<Integer> nodes) {
    return Replies.of(
        Status.NOT_YET,
        "nodes " + nodes + " may hold the best copies: start them, blank if need be");
  }

  void claim(Inquiry.Round round, Consumer<Reply> done) {
    inquiries.poll(
        survivors,
        Inquiry.newBuilder().setClaim(round),
        PATIENCE_MS,
        claims -> done.accept(turnout(claims)));
  }

  void take(
      Inquiry.Round round,
      Function<List<Holdings>, Reply> veto,
      Consumer<Inventory> done,
      Consumer<Reply> failed) {
    inquiries.poll(
        survivors,
        Inquiry.newBuilder().setHoldings(round),
        PATIENCE_MS,
        findings -> {
          List<Holdings> holdings = findings.values().stream().map(Finding::getHoldings).toList();
          Stream.of(veto.apply(holdings), turnout(findings), accord(findings))
              .filter(reply -> !Replies.isOk(reply))
              .findFirst()
              .ifPresentOrElse(failed, () -> done.accept(inventory(findings)));
        });
  }

  private Inventory inventory(Map<Integer, Finding> findings) {
    var byNode = new TreeMap<Integer, Holdings>();
    findings.forEach((node, finding) -> byNode.put(node, finding.getHoldings()));
    return new Inventory(byNode, host);
  }

  private Reply turnout(Map<Integer, Finding> findings) {
    List<Integer> silent = survivors.stream().filter(node -> !findings.containsKey(node)).toList();
    if (!silent.isEmpty()) {
      return waitFor(silent);
    }
    return findings.values().stream().anyMatch(it -> it.hasComplied() && !it.getComplied())
        ? anotherRound()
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
}
