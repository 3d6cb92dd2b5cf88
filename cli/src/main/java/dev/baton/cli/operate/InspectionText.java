package dev.baton.cli.operate;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import dev.baton.cli.console.Table;
import dev.baton.core.api.Inspection;
import dev.baton.core.api.MissedWrites;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Sizes;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;

/** An inspection, for people. The conclusion comes first, since the tables may be very long. */
public final class InspectionText {
  private InspectionText() {}

  public static String report(InspectionReport report, boolean withTables) {
    var text = new StringJoiner("\n\n");
    text.add(
        "Move report, made at %s: %s%s."
            .formatted(report.madeAt(), verdicts(report), leftBehind(report)));
    report.stranded().forEach(clients -> text.add("But " + clients + "."));
    List<MissedWrites> missed =
        report.partitions().stream()
            .filter(it -> !it.handovers().isEmpty())
            .flatMap(it -> Stream.ofNullable(it.handovers().getLast().missed()))
            .toList();
    if (!missed.isEmpty()) {
      text.add(
          MissedWrites.summarize(missed)
              + "\nSurvivors wrote these partitions' seals, so the figures below leave those writes out.");
    }
    report.totals().forEach(total -> text.add(of(total)));
    report
        .unmoved()
        .forEach(
            (cluster, count) ->
                text.add(
                    "%,d partitions %s on %s."
                        .formatted(
                            count,
                            cluster.equals(Adoptions.KAFKA) ? "are" : "have always been",
                            cluster)));
    text.add(
        "Internal partitions, which a plan and the status count too, have no records to list.\n"
            + "The source's figures were written into each partition's log at its seal. "
            + (report.depth() == Inspection.Depth.QUICK
                ? "The target's are\nof what its leaders hold, and no record was read again."
                : "The target's were\ncomputed now, by reading %s from its leaders' disks."
                    .formatted(Sizes.text(report.bytesRead()))));
    addFlaws(text, report);
    text.add("Who did what\n" + AuditText.of(report.actions()));
    if (withTables) {
      text.add(partitions(report.partitions())).add(groups(report.partitions()));
    }
    return text.toString();
  }

  public static String verification(InspectionReport report) {
    var text = new StringJoiner("\n\n");
    text.add(
        "Read %s from %,d replicas: %s."
            .formatted(
                Sizes.text(report.bytesRead()),
                report.partitions().stream().mapToInt(each -> each.members().size()).sum(),
                verdicts(report)));
    addFlaws(text, report);
    return text.toString();
  }

  public static String verdicts(InspectionReport report) {
    if (report.verdict() == Inspection.Verdict.INTACT) {
      return "all %,d partitions are intact".formatted(report.partitions().size());
    }
    return report.partitions().stream()
        .collect(groupingBy(Inspection.Partition::verdict, TreeMap::new, counting()))
        .reversed()
        .entrySet()
        .stream()
        .map(each -> "%,d %s".formatted(each.getValue(), label(each.getKey())))
        .collect(joining(", ", "of %,d partitions, ".formatted(report.partitions().size()), ""));
  }

  /** That all are intact must not be taken to mean that all have moved. */
  private static String leftBehind(InspectionReport report) {
    if (report.totals().isEmpty() && !report.unmoved().isEmpty()) {
      return ", but none has moved";
    }
    return report.totals().stream()
        .map(InspectionReport.Total::from)
        .distinct()
        .filter(report.unmoved()::containsKey)
        .map(
            source ->
                ", but %,d have never left %s".formatted(report.unmoved().get(source), source))
        .collect(joining());
  }

  private static void addFlaws(StringJoiner text, InspectionReport report) {
    if (report.verdict() != Inspection.Verdict.INTACT) {
      var table = new Table("PARTITION", "VERDICT", "FINDING");
      for (Inspection.Partition each : report.partitions()) {
        each.flaws().forEach(flaw -> table.add(each.name(), label(each.verdict()), flaw));
      }
      text.add(table.toString());
    }
    if (report.verdict() == Inspection.Verdict.DAMAGED) {
      text.add(
          "Nodes copy damaged records again from their peers. Repeat this to see that they have.");
    }
  }

  private static String of(InspectionReport.Total total) {
    var table = new Table("", "RECORDS", "BYTES", "DIGEST");
    add(table, "On " + total.from() + " at the seals", total.source());
    add(table, "Of those, on " + total.to() + " now", total.target());
    add(table, "Of those, expired since", total.expired());
    if (!total.compacted().equals(Inspection.Contents.NONE)) {
      add(table, "Of those, compacted since", total.compacted());
    }
    Inspection.Contents found =
        InspectionReport.sum(total.target(), total.expired(), total.compacted());
    table.add(
        "Not accounted for",
        "%,d".formatted(total.source().records() - found.records()),
        "%,d".formatted(total.source().bytes() - found.bytes()),
        found.digest().equals(total.source().digest())
            ? "the digests agree"
            : "the digests DIFFER");
    return "%,d partitions moved from %s to %s.\n%s\nScheduled messages: %,d were pending at the seals, and %,d are now."
        .formatted(
            total.partitions(),
            total.from(),
            total.to(),
            table,
            total.scheduledAtSeals(),
            total.scheduledNow());
  }

  private static void add(Table table, String what, Inspection.Contents contents) {
    table.add(
        what,
        "%,d".formatted(contents.records()),
        "%,d".formatted(contents.bytes()),
        contents.digest());
  }

  private static String partitions(List<Inspection.Partition> partitions) {
    var table =
        new Table(
            "PARTITION",
            "LEGS",
            "SEAL",
            "END",
            "SOURCE",
            "TARGET",
            "EXPIRED",
            "COMPACTED",
            "SCHEDULED",
            "SOURCE DIGEST",
            "TARGET DIGEST",
            "VERDICT");
    for (Inspection.Partition each : partitions) {
      Inspection.Handover last = each.handovers().isEmpty() ? null : each.handovers().getLast();
      table.add(
          each.name(),
          legs(each),
          last == null ? "-" : last.sealOffset(),
          each.endOffset(),
          last == null ? "-" : last.source().records(),
          last == null ? "-" : each.target().records(),
          last == null ? "-" : each.expired().records(),
          last == null ? "-" : each.compacted().records(),
          (last == null ? "" : last.scheduled() + ">") + each.scheduled(),
          last == null ? "-" : last.source().digest(),
          last == null
              ? "-"
              : InspectionReport.sum(each.target(), each.expired(), each.compacted()).digest(),
          label(each.verdict()));
    }
    return table.toString();
  }

  /** The last leg on each cluster in turn, as in {@code old:1>new:2}. */
  private static String legs(Inspection.Partition partition) {
    var legs = new StringJoiner(">");
    partition.handovers().forEach(handover -> legs.add(handover.from() + ":" + handover.leg()));
    return legs.add(partition.cluster() + ":" + partition.leg()).toString();
  }

  private static String groups(List<Inspection.Partition> partitions) {
    var table = new Table("PARTITION", "AT SEAL", "NOW", "GROUP");
    for (Inspection.Partition each : partitions) {
      for (Inspection.Group group : each.groups()) {
        String name = group.name().replaceAll("\\p{C}", "?");
        table.add(each.name(), offset(group.atSeal()), offset(group.now()), name);
      }
    }
    return "Groups' committed offsets\n" + table;
  }

  private static Object offset(long offset) {
    return offset < 0 ? "-" : offset;
  }

  private static String label(Inspection.Verdict verdict) {
    return verdict.name().toLowerCase(Locale.ROOT);
  }
}
