package dev.baton.bench.report;

import dev.baton.bench.check.Violations;
import dev.baton.bench.check.Violations.Example;
import dev.baton.bench.check.Violations.Violation;
import dev.baton.bench.client.Count;
import dev.baton.bench.report.Report.Second;
import dev.baton.bench.report.Report.Traffic;
import dev.baton.bench.report.Report.Waits;
import dev.baton.bench.report.Report.Worst;
import dev.baton.bench.timing.Incidents.Incident;
import dev.baton.bench.timing.Latencies.Summary;
import dev.baton.bench.timing.Trail;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** A report for people to read, with the verdict last. */
public final class ReportText {
  private static final int TIMELINE_COLUMNS = 10;
  private static final int MAX_TIMELINE_CELLS = 120;
  private static final String WAITS_ROW = "%-26s %9s %9s %9s %9s%n";
  private static final String LATENCY_ROW = "%-26s %9s %9s %9s %9s %9s%n";
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("HH:mm:ss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private final Report report;
  private final StringWriter text = new StringWriter();
  private final PrintWriter out = new PrintWriter(text);

  ReportText(Report report) {
    this.report = report;
  }

  public static String duration(double ms) {
    if (Double.isInfinite(ms)) {
      return "infinite";
    }
    return ms < 1_000
        ? String.format(Locale.ROOT, "%.1f ms", ms)
        : String.format(Locale.ROOT, "%.2f s", ms / 1e3);
  }

  String render(List<String> failures) {
    traffic();
    waits();
    latencies();
    timeline("acknowledgement", Second::ackMs);
    timeline("delivery", Second::deliveryMs);
    if (report.latency().newcomer().count() > 0) {
      timeline("newcomer's", Second::newcomerMs);
    }
    if (!report.hosts().isEmpty()) {
      out.printf("%n%s", LoadHost.table(report.hosts()));
    }
    incidents();
    out.println();
    failures.forEach(failure -> out.println("FAILED: " + failure));
    if (failures.isEmpty()) {
      out.printf(
          "PASSED: no violation. Worst wait p99 %s, max %s.%n",
          duration(report.worstWait().p99Ms()), duration(report.worstWait().maxMs()));
    }
    return text.toString();
  }

  private void traffic() {
    Traffic traffic = report.traffic();
    out.printf(
        Locale.ROOT,
        "Run %s, timed for %.1f s: %,d messages a second acknowledged, of %,d intended%n",
        report.run(),
        report.timedSeconds(),
        traffic.achievedPerSecond(),
        traffic.intendedPerSecond());
    out.printf(
        Locale.ROOT,
        "Sent %,d (%,d probes), acknowledged %,d, failed %,d, read %,d, read back %,d; %,d audits%n",
        traffic.sent(),
        traffic.probes(),
        traffic.acknowledged(),
        traffic.failed(),
        traffic.read(),
        traffic.readBack(),
        traffic.audits());
    for (Count count : Count.values()) {
      long amount = report.counts().getOrDefault(count.key, 0L);
      if (amount != 0) {
        out.printf(Locale.ROOT, "%,16d %s%n", amount, count.label);
      }
    }
  }

  private void waits() {
    out.println();
    out.printf(WAITS_ROW, "Each partition's longest", "p50", "p99", "max", "over 3 s");
    waitsRow("  worst wait", report.worstWait());
    waitsRow("  acknowledgement", report.ackWait());
    waitsRow("  delivery", report.deliveryWait());
    out.println();
    report.ackWait().worst().forEach(worst -> worstRow("acknowledgement", worst));
    report.deliveryWait().worst().forEach(worst -> worstRow("delivery", worst));
  }

  private void waitsRow(String name, Waits waits) {
    out.printf(
        WAITS_ROW,
        name,
        duration(waits.p50Ms()),
        duration(waits.p99Ms()),
        duration(waits.maxMs()),
        waits.partitionsOver3s());
  }

  private void worstRow(String kind, Worst worst) {
    out.printf(
        "  %-24s %9s on %s, due at %s%n",
        "slowest " + kind, duration(worst.waitMs()), worst.partition(), when(worst.dueAtEpochMs()));
    for (Trail.Span span : worst.stages()) {
      out.printf(
          "%36s   %s%s%s%s, from %s%n",
          duration(span.ms()),
          span.stage().label,
          span.node() == Trail.NO_NODE ? "" : " to node " + span.node(),
          span.cause().isEmpty() ? "" : " after " + span.cause(),
          span.times() == 1 ? "" : ", " + span.times() + " times",
          duration(span.fromMs()));
    }
  }

  private void latencies() {
    out.println();
    out.printf(LATENCY_ROW, "Latency", "p50", "p99", "p99.9", "max", "over 3 s");
    latencyRow("  acknowledgement", report.latency().ack());
    latencyRow("  delivery", report.latency().delivery());
    latencyRow("  commit", report.latency().commit());
    latencyRow("  send delay in the bench", report.latency().sendDelay());
    if (report.latency().lateness().count() > 0) {
      latencyRow("  lateness of scheduled", report.latency().lateness());
    }
    if (report.latency().newcomer().count() > 0) {
      latencyRow("  newcomer's first write", report.latency().newcomer());
    }
  }

  private void latencyRow(String name, Summary latency) {
    out.printf(
        LATENCY_ROW,
        name,
        duration(latency.p50Ms()),
        duration(latency.p99Ms()),
        duration(latency.p999Ms()),
        duration(latency.maxMs()),
        latency.over3s());
  }

  /** A long run gets several seconds to a cell. The JSON form has every second. */
  private void timeline(String kind, ToDoubleFunction<Second> waitMs) {
    List<Second> seconds = report.timeline();
    int cellSeconds = Math.max(1, Math.ceilDiv(seconds.size(), MAX_TIMELINE_CELLS));
    out.printf("%nLongest %s wait in ms, for each %d s of intended send time", kind, cellSeconds);
    for (int first = 0; first < seconds.size(); first += cellSeconds) {
      if (first % (cellSeconds * TIMELINE_COLUMNS) == 0) {
        out.printf("%n%8s s", "+" + first);
      }
      double ms =
          seconds.subList(first, Math.min(first + cellSeconds, seconds.size())).stream()
              .mapToDouble(waitMs)
              .max()
              .orElseThrow();
      out.printf(" %6s", Double.isInfinite(ms) ? "inf" : Long.toString(Math.round(ms)));
    }
    out.println();
  }

  private void incidents() {
    out.printf(
        "%nAfter the warm-up: %d client errors, %d rebalances%n",
        report.clientErrors(), report.rebalances());
    for (Incident each : report.incidents()) {
      out.printf(
          "  %d x %s%s, from %s to %s: %s%n",
          each.count(),
          each.kind(),
          each.inWarmUp() ? " in the warm-up" : "",
          when(each.firstAtEpochMs()),
          when(each.lastAtEpochMs()),
          printable(each.firstDetail()));
    }
    for (Violation violation : report.violations()) {
      out.printf(
          "%nViolation of %s, %d times, on %d partitions%n",
          violation.check(), violation.count(), violation.partitions());
      for (Example example : violation.examples()) {
        out.printf("  at %s: %s%n", when(example.atEpochMs()), printable(example.detail()));
      }
      for (Violations.Evidence evidence : violation.evidence()) {
        out.printf("  Asked again about %s%n", printable(evidence.breach().detail()));
        evidence.answers().forEach(answer -> out.printf("    %s%n", printable(answer)));
      }
    }
  }

  private String when(long epochMs) {
    return String.format(
        Locale.ROOT,
        "%+.1f s (%s)",
        (epochMs - report.timedFromEpochMs()) / 1e3,
        TIME.format(Instant.ofEpochMilli(epochMs)));
  }

  /** Details quote brokers' error messages, which must not steer the terminal. */
  public static String printable(String detail) {
    return detail.replaceAll("\\p{Cc}", " ");
  }
}
