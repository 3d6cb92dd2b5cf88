package dev.baton.control.operator;

import dev.baton.control.move.TargetShares;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.model.Sizes;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Whether the link and the target's disks can carry the load that a move brings them. */
record LoadChecks(Move move, Measured measured, List<Risk> accepted) {
  /** A trial of a few seconds can miss this much, so only a larger excess is sure. */
  private static final double MARGIN = 1.1;

  /**
   * It takes the clients to stay where they are. Every write then crosses once, whether its
   * producer sends it or a leader that feeds the target.
   */
  Optional<Check> link() {
    if (measured.toTarget() == 0) {
      String detail =
          "it could not be tried, as with nodes before 0.11.0, so the time leaves it out";
      return Optional.of(new Check("link", Result.WARNING, detail))
          .filter(_ -> measured.isDistant() && !measured.disks().isEmpty());
    }
    long limit = move.getLinkBytesPerSecond();
    // Under a limit the trial does not show what clients could get of the link.
    boolean isKnown = limit == 0 || measured.linkWasFull();
    String found =
        "%d ms apart, it carried %s%s to %s%s; writes are %s, and %s at the day's peak"
            .formatted(
                measured.roundTripMs(),
                isKnown ? "" : "within --link-rate ",
                rate(measured.toTarget()),
                move.getTo(),
                measured.toSource() == 0 ? "" : " and " + rate(measured.toSource()) + " back",
                rate(measured.writes()),
                rate(measured.peak()));
    if (measured.isDistant()
        && measured.linkWasFull()
        && measured.writes() > MARGIN * measured.toTarget()) {
      return Optional.of(
          Preflight.risk(
              accepted, Risk.LINK, found + ". That is too little, unless the producers move too"));
    }
    var causes = new ArrayList<String>();
    if (isKnown && measured.peak() > measured.toTarget()) {
      causes.add("at that peak, producers that stay by %s would wait".formatted(move.getFrom()));
    }
    long forReads = (long) (measured.peak() * measured.readsPerWrite());
    long forHold = move.getHold() ? measured.peak() : 0;
    if (isKnown && measured.toSource() > 0 && forReads + forHold > measured.toSource()) {
      causes.add(
          "at that peak %s would come back, and fall behind: %s for consumers that stay by %s%s"
              .formatted(
                  rate(forReads + forHold),
                  rate(forReads),
                  move.getFrom(),
                  move.getHold() ? ", and %s for the standbys".formatted(rate(forHold)) : ""));
    }
    if (limit > 0 && measured.peak() > limit && (move.getHold() || move.getCopyFirst())) {
      causes.add(
          "that peak exceeds --link-rate, so the copies on the other cluster would fall behind");
    }
    causes.addFirst(found);
    return Optional.of(
        new Check(
            "link", causes.size() > 1 ? Result.WARNING : Result.OK, String.join("\n", causes)));
  }

  /**
   * It only warns, as other work on a host can make one second of its disk look poor.
   *
   * @param replicas the mean number of a partition's new members
   */
  Optional<Check> diskSpeed(List<NodeInfo> targets, double replicas) {
    var shares = new TargetShares(targets);
    long written = (long) (CopyTime.WRITES_OF_A_LIVE_BYTE * replicas * measured.peak());
    record Need(int node, long rate, long found) {}
    return targets.stream()
        .filter(node -> measured.disks().containsKey(node.getId()))
        .map(
            node ->
                new Need(
                    node.getId(),
                    shares.withAZoneDown(node, written),
                    measured.disks().getOrDefault(node.getId(), 0L)))
        .max(Comparator.comparingDouble(it -> it.rate() / (double) it.found()))
        .map(
            worst ->
                new Check(
                    "disk speed",
                    worst.rate() > worst.found() ? Result.WARNING : Result.OK,
                    "node %d must write %s at the day's peak with a zone down, and wrote %s"
                        .formatted(worst.node(), rate(worst.rate()), rate(worst.found()))));
  }

  private static String rate(long bytesPerSecond) {
    return Sizes.text(bytesPerSecond) + "/s";
  }
}
