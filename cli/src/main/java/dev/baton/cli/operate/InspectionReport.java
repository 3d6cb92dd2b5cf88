package dev.baton.cli.operate;

import dev.baton.core.api.Audit;
import dev.baton.core.api.Inspection;
import dev.baton.core.api.RealmStatus;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * A whole inspection.
 *
 * @param verdict the worst of any partition
 * @param totals for each way that partitions last went
 * @param unmoved for each cluster, the partitions that have always been there
 * @param actions what operators have asked of moves, as far back as the record of changes goes
 * @param stranded for each cluster that has any, the clients that it has sent on in vain
 */
public record InspectionReport(
    String madeAt,
    Inspection.Depth depth,
    Inspection.Verdict verdict,
    long bytesRead,
    List<Total> totals,
    Map<String, Integer> unmoved,
    List<Audit.Action> actions,
    List<String> stranded,
    List<Inspection.Partition> partitions) {

  /**
   * If nothing was lost, {@code target}, {@code expired} and {@code compacted} add up to {@code
   * source}.
   */
  public record Total(
      String from,
      String to,
      int partitions,
      Inspection.Contents source,
      Inspection.Contents target,
      Inspection.Contents expired,
      Inspection.Contents compacted,
      long scheduledAtSeals,
      long scheduledNow) {

    Total plus(Total other) {
      return new Total(
          from,
          to,
          partitions + other.partitions,
          sum(source, other.source),
          sum(target, other.target),
          sum(expired, other.expired),
          sum(compacted, other.compacted),
          scheduledAtSeals + other.scheduledAtSeals,
          scheduledNow + other.scheduledNow);
    }
  }

  public static InspectionReport collect(
      Admin admin, InspectionPages pages, long bytesPerSecond, Consumer<String> onProgress)
      throws AdminException, InterruptedException {
    long run = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    Inspection.Depth depth = pages.terms().depth();
    while (true) {
      var request =
          new Inspection.Request(run, pages.next(), depth, pages.terms().topics(), bytesPerSecond);
      Inspection page = admin.obtain(client -> client.inspect(request));
      pages.add(page);
      if (page.remaining() == 0) {
        break;
      }
      onProgress.accept(pages.progressAfter(page));
    }
    List<Audit.Action> actions =
        depth == Inspection.Depth.ALL ? List.of() : admin.obtain(AdminClient::audit).actions();
    List<RealmStatus.Problem> problems =
        depth == Inspection.Depth.ALL ? List.of() : admin.obtain(AdminClient::status).problems();
    return of(
        depth,
        pages.partitions(),
        actions.stream().filter(InspectionReport::concernsMoves).toList(),
        problems.stream()
            .filter(it -> it.partition().equals(RealmStatus.Problem.CLIENTS))
            .map(it -> it.cause() + "; " + it.remedy())
            .toList());
  }

  static Inspection.Contents sum(Inspection.Contents a, Inspection.Contents b) {
    long digest = Long.parseUnsignedLong(a.digest(), 16) + Long.parseUnsignedLong(b.digest(), 16);
    return new Inspection.Contents(
        a.records() + b.records(), a.bytes() + b.bytes(), "%016x".formatted(digest));
  }

  static Inspection.Contents sum(
      Inspection.Contents a, Inspection.Contents b, Inspection.Contents c) {
    return sum(sum(a, b), c);
  }

  private static boolean concernsMoves(Audit.Action action) {
    return action.request().matches("/v1/(move/.*|retire|abandon)");
  }

  private static InspectionReport of(
      Inspection.Depth depth,
      List<Inspection.Partition> partitions,
      List<Audit.Action> actions,
      List<String> stranded) {
    var totals = new TreeMap<String, Total>();
    var unmoved = new TreeMap<String, Integer>();
    for (Inspection.Partition each : partitions) {
      if (!each.handovers().isEmpty()) {
        Inspection.Handover last = each.handovers().getLast();
        totals.merge(
            last.from() + " " + last.to(),
            new Total(
                last.from(),
                last.to(),
                1,
                last.source(),
                each.target(),
                each.expired(),
                each.compacted(),
                last.scheduled(),
                each.scheduled()),
            Total::plus);
      } else if (each.verdict() != Inspection.Verdict.UNANSWERED) {
        unmoved.merge(each.cluster(), 1, Integer::sum);
      }
    }
    return new InspectionReport(
        Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
        depth,
        partitions.stream()
            .map(Inspection.Partition::verdict)
            .max(Comparator.naturalOrder())
            .orElse(Inspection.Verdict.INTACT),
        partitions.stream().mapToLong(Inspection.Partition::bytesRead).sum(),
        List.copyOf(totals.values()),
        unmoved,
        actions,
        stranded,
        partitions);
  }
}
