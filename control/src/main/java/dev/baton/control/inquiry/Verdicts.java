package dev.baton.control.inquiry;

import dev.baton.core.api.Adopter;
import dev.baton.core.api.Inspection;
import dev.baton.core.api.Inspection.Verdict;
import dev.baton.core.api.MissedWrites;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Contents;
import dev.baton.core.proto.Crossing;
import dev.baton.core.proto.Examination;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Judges one partition by what its nodes found. */
final class Verdicts {
  private final List<String> flaws = new ArrayList<>();
  private Verdict verdict = Verdict.INTACT;

  private Verdicts() {}

  /**
   * The figures are those of the first node that answered.
   *
   * @param endIsKnown whether the nodes could be told how far their logs must reach
   */
  static Inspection.Partition of(
      String name,
      Inspection.Depth depth,
      Route asked,
      boolean endIsKnown,
      List<Integer> nodes,
      Map<Integer, Examination> found) {
    var verdicts = new Verdicts();
    if (!endIsKnown) {
      verdicts.note(Verdict.UNANSWERED, "no leader confirmed where the log ends");
    }
    for (int node : nodes) {
      Examination examination = found.get(node);
      if (examination == null) {
        verdicts.note(Verdict.UNANSWERED, "node " + node + " did not answer");
      } else {
        verdicts.judge(node, examination);
      }
    }
    Examination first =
        nodes.stream()
            .map(found::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(Examination.newBuilder().setRoute(asked).build());
    if (depth != Inspection.Depth.ALL) {
      verdicts.judgeLosses(latest(first));
    }
    Upstream upstream = first.getRoute().getUpstream();
    if (upstream.getPhase() != Upstream.Phase.SHADOWING
        && !upstream.getDiscarded()
        && !(upstream.getFronted()
            && upstream.getPhase() == Upstream.Phase.ADOPTED
            && !upstream.getDiverged())
        && !upstream.getFault().isEmpty()) {
      verdicts.note(Verdict.DAMAGED, upstream.getFault());
    }
    boolean isOnKafka =
        first.getRoute().hasUpstream() && upstream.getPhase() != Upstream.Phase.ADOPTED;
    return new Inspection.Partition(
        name,
        verdicts.verdict,
        isOnKafka ? Adoptions.KAFKA : first.getRoute().getLeg().getCluster(),
        first.getRoute().getLeg().getNumber(),
        Routes.nodes(first.getRoute().getLeg()),
        first.getStartOffset(),
        first.getEndOffset(),
        first.getScheduled(),
        first.getCrossingsList().stream().map(Verdicts::handover).toList(),
        contents(first.getHeld()),
        contents(first.getExpired()),
        contents(first.getCompacted()),
        groups(first),
        found.values().stream().mapToLong(Examination::getBytesRead).sum(),
        List.copyOf(verdicts.flaws));
  }

  static Inspection.Partition with(Inspection.Partition row, Adopter.KafkaSide.Compared compared) {
    return new Inspection.Partition(
        row.name(),
        Collections.max(List.of(row.verdict(), compared.verdict())),
        row.cluster(),
        row.leg(),
        row.members(),
        row.startOffset(),
        row.endOffset(),
        row.scheduled(),
        row.handovers(),
        row.target(),
        row.expired(),
        row.compacted(),
        row.groups(),
        row.bytesRead(),
        Stream.concat(row.flaws().stream(), Stream.of(compared.flaw()))
            .filter(it -> !it.isEmpty())
            .toList());
  }

  private void judge(int node, Examination found) {
    if (found.getEntriesBehind() > 0) {
      note(
          Verdict.BEHIND,
          "node %s is behind by %s entries of the log".formatted(node, found.getEntriesBehind()));
    }
    if (found.getUnmended()) {
      note(Verdict.DAMAGED, "node " + node + " has a damaged file, and no room to write it again");
    }
    // A node that is not a member yet, or no longer, need not hold anything either.
    boolean copying =
        found.getRoute().getUnreleased() || Routes.member(found.getRoute().getLeg(), node) == null;
    Verdict ifShort = copying ? Verdict.COPYING : Verdict.DAMAGED;
    for (Examination.Flaw flaw : found.getFlawsList()) {
      note(
          flaw.getAbsent() ? ifShort : Verdict.DAMAGED,
          "node %s %s %s %s to %s"
              .formatted(
                  node,
                  flaw.getAbsent() ? "lacks some of" : "has a wrong digest for",
                  flaw.getScheduled() ? "scheduled messages" : "offsets",
                  flaw.getFirstOffset(),
                  flaw.getEndOffset() - 1));
    }
    Contents sealed = latest(found).getSealed();
    Contents held = found.getHeld();
    Contents expired = found.getExpired();
    Contents compacted = found.getCompacted();
    Contents lost = latest(found).getLost();
    long missing =
        sealed.getRecords()
            - held.getRecords()
            - expired.getRecords()
            - lost.getRecords()
            - compacted.getRecords();
    if (found.getFlawsCount() == 0 && missing != 0) {
      note(ifShort, "node %s lacks %s of the records that were sealed".formatted(node, missing));
    } else if (found.getFlawsCount() == 0
        && held.getDigest() + expired.getDigest() + lost.getDigest() + compacted.getDigest()
            != sealed.getDigest()) {
      note(Verdict.DAMAGED, "node " + node + " has another digest than was sealed");
    }
  }

  private void judgeLosses(Crossing crossing) {
    String source = crossing.getFrom().getCluster();
    if (crossing.getSalvaged()) {
      note(
          Verdict.LOST,
          "whatever had not been copied from "
              + source
              + " was lost with it: "
              + missedAt(crossing).describe());
    }
    if (crossing.getLost().getRecords() + crossing.getLostScheduled() > 0) {
      note(
          Verdict.LOST,
          "%s records and %s scheduled messages were lost with %s"
              .formatted(crossing.getLost().getRecords(), crossing.getLostScheduled(), source));
    }
  }

  private static MissedWrites missedAt(Crossing crossing) {
    return MissedWrites.of(
        crossing.getLastWord(), crossing.getSealOffset(), crossing.getLost().getRecords() > 0);
  }

  private void note(Verdict of, String flaw) {
    flaws.add(flaw);
    verdict = of.compareTo(verdict) > 0 ? of : verdict;
  }

  private static Crossing latest(Examination found) {
    return found.getCrossingsCount() == 0
        ? Crossing.getDefaultInstance()
        : found.getCrossingsList().getLast();
  }

  private static List<Inspection.Group> groups(Examination found) {
    Crossing latest = latest(found);
    var names = new TreeSet<>(found.getGroupOffsetsMap().keySet());
    names.addAll(latest.getGroupOffsetsMap().keySet());
    return names.stream()
        .map(
            name ->
                new Inspection.Group(
                    name,
                    latest.getGroupOffsetsOrDefault(name, -1),
                    found.getGroupOffsetsOrDefault(name, -1)))
        .toList();
  }

  private static Inspection.Handover handover(Crossing crossing) {
    return new Inspection.Handover(
        crossing.getLeg(),
        crossing.getFrom().getCluster(),
        crossing.getFrom().getNodesList(),
        crossing.getTo().getCluster(),
        crossing.getTo().getNodesList(),
        crossing.getSealOffset(),
        contents(crossing.getSealed()),
        crossing.getScheduled(),
        crossing.getSalvaged() ? missedAt(crossing) : null);
  }

  private static Inspection.Contents contents(Contents contents) {
    return new Inspection.Contents(
        contents.getRecords(),
        contents.getBytes(),
        HexFormat.of().toHexDigits(contents.getDigest()));
  }
}
