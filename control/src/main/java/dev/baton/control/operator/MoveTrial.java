package dev.baton.control.operator;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.inquiry.LinkReport;
import dev.baton.control.trial.Trials;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Gather;
import dev.baton.core.peer.ClusterLink;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Trial;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Has a move's nodes try it out. While the sources watch their load, the link is tried each way.
 * The targets then time their disks, and their own network. Trials at one time would slow each
 * other wherever they share cores.
 */
record MoveTrial(Host host, Inquiries inquiries, Move move) {
  /** A move of less ends at once on any link, and a load that writes so little fits any. */
  private static final long LEAST_TRIED_BYTES = 1_000_000;

  private static final long SPARE_PATIENCE_MS = 2_000;

  private record Step(Trial.Part part, String cluster) {}

  /**
   * @param onlyIfDistant for a start. Only a distant link can block that, and a near one is not
   *     worth its wait
   * @param done gets the counts, each with what its node has just found or with nothing
   */
  void run(
      Map<Integer, NodeCount> counts,
      boolean onlyIfDistant,
      Consumer<Map<Integer, NodeCount>> done) {
    int roundTripMs =
        LinkReport.of(host.directory(), move, counts).map(LinkReport::leastRoundTripMs).orElse(0);
    var found = new TreeMap<Integer, NodeCount.Builder>();
    counts.forEach((node, count) -> found.put(node, count.toBuilder().clearTried()));
    var all = new Gather();
    long bytes = counts.values().stream().mapToLong(NodeCount::getUnsentBytes).sum();
    if (bytes >= LEAST_TRIED_BYTES && (!onlyIfDistant || roundTripMs >= ClusterLink.DISTANT_MS)) {
      Consumer<Map<Integer, Finding>> note =
          findings ->
              findings.forEach(
                  (node, finding) ->
                      Optional.ofNullable(found.get(node))
                          .ifPresent(it -> it.getTriedBuilder().mergeFrom(finding.getTrial())));
      Trial terms =
          Trial.newBuilder()
              .setMove(move)
              .setRoundTripMs(roundTripMs)
              .setOneWay(onlyIfDistant)
              .build();
      ask(new Step(Trial.Part.LOAD, move.getFrom()), terms, all.part(note));
      var inTurn =
          List.of(
              new Step(Trial.Part.LINK, move.getTo()),
              new Step(Trial.Part.LINK, move.getFrom()),
              new Step(Trial.Part.DISK, move.getTo()),
              new Step(Trial.Part.NETWORK, move.getTo()));
      // Only the link can keep a move from starting.
      all.partStarted();
      askInTurn(
          inTurn.subList(0, onlyIfDistant ? 1 : inTurn.size()).iterator(),
          terms,
          note,
          all::partDone);
    }
    all.then(
        () -> {
          var tried = new TreeMap<Integer, NodeCount>();
          found.forEach((node, count) -> tried.put(node, count.build()));
          done.accept(tried);
        });
  }

  private void askInTurn(
      Iterator<Step> steps, Trial terms, Consumer<Map<Integer, Finding>> note, Runnable done) {
    if (steps.hasNext()) {
      ask(steps.next(), terms, note.andThen(_ -> askInTurn(steps, terms, note, done)));
    } else {
      done.run();
    }
  }

  private void ask(Step step, Trial terms, Consumer<Map<Integer, Finding>> done) {
    var trial = terms.toBuilder().setPart(step.part());
    // An earlier build watches the load for both ways.
    long ms = Trials.durationMs(trial.clone().clearOneWay());
    inquiries.poll(
        host.directory().nodesOf(step.cluster()).stream().map(NodeInfo::getId).toList(),
        Inquiry.newBuilder().setTrial(trial),
        ms + SPARE_PATIENCE_MS,
        done);
  }
}
