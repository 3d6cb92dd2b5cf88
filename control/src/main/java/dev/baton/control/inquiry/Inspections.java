package dev.baton.control.inquiry;

import dev.baton.control.placement.Survey;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.Inspection;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.model.Selection;
import dev.baton.core.proto.Examination;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Inquiry.Examine;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Inspects the users' partitions a page at a time. The caller holds the place, so any node can give
 * the next page. A node keeps only the reading that it has begun, which may outlast many requests.
 * The members read only for as long as the caller goes on asking.
 */
public final class Inspections {
  private static final int PAGE_PARTITIONS = 1_000;
  private static final int MAX_RUNS = 8;
  private static final long PAGE_WAIT_MS = 2_000;
  private static final long POLL_MS = 20;
  private static final long ABANDONED_AFTER_MS = 30_000;

  /** A partition may change hands while it is examined, and is then examined again. */
  private static final int ATTEMPTS = 3;

  private static final long RETRY_MS = 500;

  private static final class Run {
    final Map<PartitionId, Job> jobs = new HashMap<>();

    /** What each node that is still reading has last said. */
    final Map<Integer, Finding.Progress> progress = new TreeMap<>();

    final long id;
    long askedAtMs;

    Run(long id) {
      this.id = id;
    }
  }

  private final Host host;
  private final CatalogCopy catalog;
  private final Calls calls;
  private final Inquiries inquiries;
  private final Supplier<Optional<Adopter.KafkaSide>> kafka;
  private final Map<Long, Run> runs = new HashMap<>();
  private long runsBegun;

  public Inspections(
      Host host,
      CatalogCopy catalog,
      Calls calls,
      Inquiries inquiries,
      Supplier<Optional<Adopter.KafkaSide>> kafka) {
    this.host = host;
    this.catalog = catalog;
    this.calls = calls;
    this.inquiries = inquiries;
    this.kafka = kafka;
  }

  /** The catalog is confirmed first, since an old copy could leave topics out. */
  public void page(Inspection.Request request, Consumer<Inspection> done, Consumer<Reply> failed) {
    Consumer<Reply> admit = Replies.then(_ -> admit(request, done, failed), failed);
    // A topic that is deleted between pages is no mistake of the caller's.
    Consumer<Reply> check =
        _ -> Survey.checkMatched(host, request.topics(), catalog.topics(), admit);
    catalog.confirm(request.after() == 0 ? Replies.then(check, failed) : admit);
  }

  private void admit(
      Inspection.Request request, Consumer<Inspection> done, Consumer<Reply> failed) {
    long nowMs = host.scheduler().nowMs();
    runs.values().removeIf(run -> nowMs - run.askedAtMs > ABANDONED_AFTER_MS);
    if (runs.size() >= MAX_RUNS && !runs.containsKey(request.run())) {
      failed.accept(Replies.of(Status.OVERLOADED, MAX_RUNS + " inspections are under way"));
    } else {
      begin(request, nowMs, done);
    }
  }

  private void begin(Inspection.Request request, long nowMs, Consumer<Inspection> done) {
    var selection = new Selection(request.topics(), List.of(), 0);
    Survey.take(
        host,
        catalog.content(),
        item ->
            item.id().packed() > request.after()
                && !item.topic().getDeleting()
                && selection.includes(item.topic().getName(), item.id()),
        left -> begin(request, left, nowMs, done));
  }

  private void begin(
      Inspection.Request request, List<Survey.Item> left, long nowMs, Consumer<Inspection> done) {
    Run run =
        runs.computeIfAbsent(
            request.run(), _ -> new Run(host.self().getIncarnation() + ++runsBegun));
    run.askedAtMs = nowMs;
    run.jobs.keySet().removeIf(partition -> partition.packed() <= request.after());
    var page = new ArrayList<Job>();
    for (Survey.Item item : left.subList(0, Math.min(left.size(), PAGE_PARTITIONS))) {
      Job job = run.jobs.computeIfAbsent(item.id(), _ -> new Job(item, request, run));
      if (job.attempts == 0) {
        job.examine();
      }
      page.add(job);
    }
    renew(run);
    // Once more, so that the answer has fresh figures.
    host.scheduler().after(PAGE_WAIT_MS - 5 * POLL_MS, () -> renew(run));
    answer(request, run, page, left.size(), nowMs + PAGE_WAIT_MS, done);
  }

  private void renew(Run run) {
    var reading = new TreeSet<Integer>();
    run.jobs.values().forEach(job -> reading.addAll(job.unanswered));
    run.progress.keySet().retainAll(reading);
    for (int node : reading) {
      inquiries.ask(
          node,
          PartitionId.CATALOG,
          Inquiry.newBuilder().setStillInspecting(run.id),
          finding -> run.progress.put(node, finding.getProgress()));
    }
  }

  private void answer(
      Inspection.Request request,
      Run run,
      List<Job> page,
      int left,
      long untilMs,
      Consumer<Inspection> done) {
    List<Job> finished = page.stream().takeWhile(job -> job.finished).toList();
    if (finished.size() < page.size() && host.scheduler().nowMs() < untilMs) {
      host.scheduler().after(POLL_MS, () -> answer(request, run, page, left, untilMs, done));
      return;
    }
    if (finished.size() == left) {
      runs.remove(request.run());
    }
    var rows = new ArrayList<Inspection.Partition>();
    for (Job job : finished) {
      if (job.row != null) {
        rows.add(job.row);
      }
    }
    long next = finished.isEmpty() ? request.after() : finished.getLast().item.id().packed();
    long partlyRead =
        run.progress.values().stream().mapToLong(Finding.Progress::getBytesRead).sum();
    long unread = run.progress.values().stream().mapToLong(Finding.Progress::getBytesLeft).sum();
    long ahead =
        partlyRead + page.stream().skip(finished.size()).mapToLong(job -> job.bytesRead).sum();
    // The partitions beyond the page are taken to be like those in it.
    long pageBytes = partlyRead + unread + page.stream().mapToLong(job -> job.bytesRead).sum();
    long beyond = pageBytes / PAGE_PARTITIONS * (left - page.size());
    String realm = Long.toHexString(catalog.realmId());
    int remaining = left - finished.size();
    done.accept(
        remaining == 0
            ? new Inspection(rows, next, 0, 0, 0, realm)
            : new Inspection(rows, next, remaining, ahead, unread + beyond, realm));
  }

  private final class Job {
    final Survey.Item item;
    final Inspection.Request request;
    final Run run;
    final Set<Integer> unanswered = new LinkedHashSet<>();
    long bytesRead;
    int attempts;
    boolean finished;
    Compared kafkasEnd = Compared.EQUAL;

    /** None for a partition that has been deleted meanwhile. */
    Inspection.@Nullable Partition row;

    Job(Survey.Item item, Inspection.Request request, Run run) {
      this.run = run;
      this.item = item;
      this.request = request;
    }

    /** By its own state, a member that lags would be whole. So a quorum says what it must have. */
    void examine() {
      attempts++;
      if (request.depth() == Inspection.Depth.ALL) {
        calls.call(item.id(), Requests.BARRIER, this::ask);
      } else if (request.depth() == Inspection.Depth.MOVED
          && Adoptions.watchesKafka(item.route())) {
        // A direct write that this finds is then in the leader's route.
        KafkaEnds.readOne(
            calls,
            item.id(),
            read -> {
              kafkasEnd =
                  Replies.isOk(read) || read.getStatus() == Status.REFUSED
                      ? Compared.EQUAL
                      : new Compared(Inspection.Verdict.UNANSWERED, read.getReason());
              ask(Replies.OK);
            });
      } else {
        ask(Replies.OK);
      }
    }

    private void ask(Reply end) {
      Route route = host.routes().get(item.id());
      if (route == null || route.getDeleted()) {
        finished = true;
        return;
      }
      var nodes = new LinkedHashSet<>(List.of(route.getLeader()));
      if (request.depth() == Inspection.Depth.ALL) {
        nodes.addAll(Routes.nodes(route.getLeg()));
      }
      var found = new LinkedHashMap<Integer, Examination>();
      unanswered.addAll(nodes);
      bytesRead = 0;
      for (int node : nodes) {
        inquiries.ask(
            node,
            item.id(),
            Inquiry.newBuilder().setExamine(question().setCommittedIndex(end.getIndex())),
            finding -> {
              if (finding.hasExamination()) {
                found.put(node, finding.getExamination());
                bytesRead += finding.getExamination().getBytesRead();
              }
              if (unanswered.remove(node) && unanswered.isEmpty()) {
                conclude(
                    route,
                    Verdicts.with(
                        Verdicts.of(
                            item.name(),
                            request.depth(),
                            route,
                            Replies.isOk(end),
                            List.copyOf(nodes),
                            found),
                        kafkasEnd));
              }
            });
      }
    }

    /** Damage is repaired once it is found, so another attempt could hide it. */
    private void conclude(Route route, Inspection.Partition judged) {
      if (judged.verdict() == Inspection.Verdict.UNANSWERED && attempts < ATTEMPTS && isWanted()) {
        host.scheduler().after(RETRY_MS, this::examine);
      } else if (request.depth() == Inspection.Depth.MOVED && Adoptions.isOnBothSides(route)) {
        Consumer<Compared> done = compared -> finish(Verdicts.with(judged, compared));
        kafka
            .get()
            .ifPresentOrElse(
                side -> side.compare(item.id(), bytesPerSecond(), this::isWanted, done),
                () ->
                    done.accept(
                        new Compared(
                            Inspection.Verdict.UNANSWERED,
                            "this node has not connected to Kafka")));
      } else {
        finish(judged);
      }
    }

    private void finish(Inspection.Partition judged) {
      row = judged;
      finished = true;
    }

    private boolean isWanted() {
      return host.scheduler().nowMs() - run.askedAtMs <= ABANDONED_AFTER_MS;
    }

    private long bytesPerSecond() {
      return request.bytesPerSecond() > 0
          ? request.bytesPerSecond()
          : Inspection.DEFAULT_BYTES_PER_SECOND;
    }

    private Examine.Builder question() {
      return Examine.newBuilder()
          .setInspection(run.id)
          .setRenews(true)
          .setBytesPerSecond(bytesPerSecond())
          .setReading(
              switch (request.depth()) {
                case QUICK -> Examine.Reading.NOTHING;
                case MOVED -> Examine.Reading.MOVED;
                case ALL -> Examine.Reading.EVERYTHING;
              });
    }
  }
}
