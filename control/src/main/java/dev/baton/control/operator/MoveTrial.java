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
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Has a move's nodes try it out. The sources watch their load throughout. Meanwhile the targets
 * first fetch over the link, and then time their disks and their own network while the sources
 * fetch the other way.
 */
record MoveTrial(Host host, Inquiries inquiries, Move move) {
  /** A move of less ends at once on any link, and a load that writes so little fits any. */
  private static final long LEAST_TRIED_BYTES = 1_000_000;

  private static final long SPARE_PATIENCE_MS = 2_000;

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
      ask(Trial.Part.LOAD, move.getFrom(), roundTripMs, all.part(note));
      Consumer<Map<Integer, Finding>> network = all.part(note);
      Consumer<Map<Integer, Finding>> disks =
          note.andThen(_ -> ask(Trial.Part.NETWORK, move.getTo(), roundTripMs, network));
      Consumer<Map<Integer, Finding>> back = all.part(note);
      ask(
          Trial.Part.LINK,
          move.getTo(),
          roundTripMs,
          note.andThen(
              _ -> {
                ask(Trial.Part.DISK, move.getTo(), roundTripMs, disks);
                ask(Trial.Part.LINK, move.getFrom(), roundTripMs, back);
              }));
    }
    all.then(
        () -> {
          var tried = new TreeMap<Integer, NodeCount>();
          found.forEach((node, count) -> tried.put(node, count.build()));
          done.accept(tried);
        });
  }

  private void ask(
      Trial.Part part, String cluster, int roundTripMs, Consumer<Map<Integer, Finding>> done) {
    var trial = Trial.newBuilder().setPart(part).setMove(move).setRoundTripMs(roundTripMs);
    long ms = Trials.durationMs(roundTripMs) / (part == Trial.Part.LOAD ? 1 : 2);
    inquiries.poll(
        host.directory().nodesOf(cluster).stream().map(NodeInfo::getId).toList(),
        Inquiry.newBuilder().setTrial(trial),
        ms + SPARE_PATIENCE_MS,
        done);
  }
}
