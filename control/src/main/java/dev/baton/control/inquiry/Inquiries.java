package dev.baton.control.inquiry;

import dev.baton.control.placement.DiskReports;
import dev.baton.control.salvage.Salvager;
import dev.baton.control.trial.Trials;
import dev.baton.core.api.Broker;
import dev.baton.core.api.KafkaOracle;
import dev.baton.core.history.ReplicaInspector;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.PendingReplies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.DiskReport;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeStats;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.StatsRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Puts questions to any node, this one included, and answers those of others. */
public final class Inquiries {
  private static final Finding NOTHING = Finding.getDefaultInstance();
  private static final long STATS_PATIENCE_MS = 1_000;
  private static final long GATE_PATIENCE_MS = 1_000;
  private static final long DISK_PATIENCE_MS = 1_000;

  /** Longer than the pauses of a command that waits, or of an operator who tries again. */
  private static final long RETIRING_MS = 30_000;

  private final Host host;
  private final NodeCounter counter;
  private final DiskReporter disk;
  private final ReplicaInspector inspector;
  private final StatsCollector stats;
  private final Salvager salvager;
  private final CensusAnswer census;
  private final Trials trials;
  private final PendingReplies<Finding> awaited = new PendingReplies<>(NOTHING);
  private long retiringUntilMs = Long.MIN_VALUE;
  private KafkaOracle kafka = KafkaOracle.NONE;
  private Broker.ClientPort clients = (_, done) -> done.accept(ClientFinding.getDefaultInstance());

  public Inquiries(
      Host host,
      NodeCounter counter,
      DiskReporter disk,
      ReplicaInspector inspector,
      StatsCollector stats,
      Salvager salvager,
      CensusAnswer census,
      Trials trials) {
    this.trials = trials;
    this.census = census;
    this.salvager = salvager;
    this.stats = stats;
    this.host = host;
    this.counter = counter;
    this.disk = disk;
    this.inspector = inspector;
  }

  /** Gives the counts of those nodes of the move's clusters that answer in time, by node. */
  public void count(
      Move move, boolean forPlan, long patienceMs, Consumer<Map<Integer, NodeCount>> done) {
    var count = Inquiry.Count.newBuilder().setMove(move).setForPlan(forPlan);
    poll(
        nodesOf(host, move),
        Inquiry.newBuilder().setCount(count),
        patienceMs,
        findings -> {
          var counts = new TreeMap<Integer, NodeCount>();
          findings.forEach((node, finding) -> counts.put(node, finding.getCount()));
          done.accept(counts);
        });
  }

  /**
   * The same for a move's controller, which must not be held up long by a slow node. It waits
   * longer if the whole source is slow.
   */
  public void countForGate(Move move, Consumer<Map<Integer, NodeCount>> done) {
    count(
        move,
        false,
        GATE_PATIENCE_MS,
        counts -> {
          if (host.directory().nodesOf(move.getFrom()).stream()
              .anyMatch(node -> counts.containsKey(node.getId()))) {
            done.accept(counts);
          } else {
            count(move, false, 10 * GATE_PATIENCE_MS, done);
          }
        });
  }

  public void setClientPort(Broker.ClientPort port) {
    clients = port;
  }

  /** What this node itself can say of an adopted Kafka. */
  public void setKafka(KafkaOracle own) {
    kafka = own;
  }

  public void askForDisk(int node, Consumer<Finding> done) {
    ask(node, PartitionId.CATALOG, Inquiry.newBuilder().setDisk(true), done);
  }

  /** Gives the reports of those of the nodes that answer in time. */
  public void disks(List<Integer> nodes, Consumer<DiskReports> done) {
    poll(
        nodes,
        Inquiry.newBuilder().setDisk(true),
        DISK_PATIENCE_MS,
        findings -> {
          var reports = new TreeMap<Integer, DiskReport>();
          findings.forEach((node, finding) -> reports.put(node, finding.getDisk()));
          DiskReports.of(host, reports, done);
        });
  }

  /** Gives the stats of those of the nodes that answer in time. */
  public void stats(List<NodeInfo> nodes, Consumer<List<NodeStats>> done) {
    stats(nodes, StatsRequest.getDefaultInstance(), done);
  }

  /** The same, and tells the nodes that they are about to be retired. */
  public void statsToRetire(List<NodeInfo> nodes, Consumer<List<NodeStats>> done) {
    stats(nodes, StatsRequest.newBuilder().setToRetire(true).build(), done);
  }

  /** Whether this node has lately been asked in that way. */
  public boolean isRetiring() {
    return host.scheduler().nowMs() < retiringUntilMs;
  }

  private void stats(List<NodeInfo> nodes, StatsRequest request, Consumer<List<NodeStats>> done) {
    poll(
        nodes.stream().map(NodeInfo::getId).toList(),
        Inquiry.newBuilder().setStats(request),
        STATS_PATIENCE_MS,
        findings -> done.accept(findings.values().stream().map(Finding::getStats).toList()));
  }

  public void ownStats(Consumer<NodeStats> done) {
    stats.take(done);
  }

  public void onInquiry(Member from, PartitionId partition, Inquiry inquiry) {
    answer(
        partition,
        inquiry,
        finding -> {
          var message = PeerMessage.newBuilder().setFinding(finding.setId(inquiry.getId()));
          host.peers().send(from, message.build());
        });
  }

  public void onFinding(Member from, Finding finding) {
    awaited.onAnswer(from.getNode(), finding.getId(), finding);
  }

  public void onReset(int node) {
    awaited.onReset(node);
  }

  /** The nodes of both of a move's clusters, alive or not. */
  public static List<Integer> nodesOf(Host host, Move move) {
    return Stream.of(move.getFrom(), move.getTo())
        .flatMap(cluster -> host.directory().nodesOf(cluster).stream())
        .map(NodeInfo::getId)
        .toList();
  }

  /** A node that is down, or whose link is reset meanwhile, finds nothing. */
  public void ask(
      int node, PartitionId partition, Inquiry.Builder inquiry, Consumer<Finding> done) {
    if (node == host.node()) {
      answer(partition, inquiry.build(), finding -> done.accept(finding.build()));
    } else if (host.directory().isUp(node)) {
      long id = awaited.expect(node, done);
      var message = PeerMessage.newBuilder().setPartition(partition.packed());
      host.peers().send(node, message.setInquiry(inquiry.setId(id)).build());
    } else {
      done.accept(NOTHING);
    }
  }

  /** Gives the findings of those of the nodes that have any in time. */
  public void poll(
      List<Integer> nodes,
      Inquiry.Builder inquiry,
      long patienceMs,
      Consumer<Map<Integer, Finding>> done) {
    poll(nodes, PartitionId.CATALOG, inquiry, patienceMs, done);
  }

  /** The same, for a question about one partition. */
  public void poll(
      List<Integer> nodes,
      PartitionId partition,
      Inquiry.Builder inquiry,
      long patienceMs,
      Consumer<Map<Integer, Finding>> done) {
    if (nodes.isEmpty()) {
      done.accept(Map.of());
      return;
    }
    var poll = new Poll(nodes.size(), patienceMs, done);
    for (int node : nodes) {
      ask(node, partition, inquiry, finding -> poll.add(node, finding));
    }
  }

  private void answer(PartitionId partition, Inquiry inquiry, Consumer<Finding.Builder> done) {
    switch (inquiry.getKindCase()) {
      case COUNT ->
          counter.count(
              inquiry.getCount(),
              count ->
                  done.accept(
                      Finding.newBuilder()
                          .setCount(count.setKafka(host.directory().nodeState().getKafka()))));
      case KAFKA ->
          kafka.ask(
              inquiry.getKafka(),
              answer ->
                  done.accept(
                      answer.map(Finding.newBuilder()::setKafka).orElseGet(Finding::newBuilder)));
      case DISK -> disk.report(report -> done.accept(Finding.newBuilder().setDisk(report)));
      case TRIAL ->
          trials.run(
              inquiry.getTrial(), found -> done.accept(Finding.newBuilder().setTrial(found)));
      case PRODUCERS ->
          done.accept(
              counter
                  .producers(partition)
                  .map(ProducerFindings::of)
                  .orElseGet(Finding::newBuilder));
      case EXAMINE -> inspector.examine(partition, inquiry.getExamine(), done);
      case CLIENTS ->
          clients.answer(
              inquiry.getClients(), found -> done.accept(Finding.newBuilder().setClients(found)));
      case STILL_INSPECTING ->
          done.accept(
              Finding.newBuilder().setProgress(inspector.renew(inquiry.getStillInspecting())));
      case STATS -> {
        if (inquiry.getStats().getToRetire()) {
          retiringUntilMs = host.scheduler().nowMs() + RETIRING_MS;
        }
        stats.take(own -> done.accept(Finding.newBuilder().setStats(own)));
      }
      case CLAIM -> done.accept(salvager.claim(inquiry.getClaim()));
      case HOLDINGS -> {
        if (inquiry.hasCensus()) {
          census.take(
              inquiry.getCensus().getAboutList(),
              own -> done.accept(Finding.newBuilder().setHoldings(own)));
        } else {
          salvager.holdings(inquiry.getHoldings(), done);
        }
      }
      case SALVAGE -> salvager.salvage(partition, inquiry.getSalvage(), this::ask, done);
      case RECOVER -> salvager.recover(partition, inquiry.getRecover(), this::ask, done);
      case STRAYS_FROM -> salvager.readStrays(partition, inquiry, done);
      case GIVE_UP -> salvager.giveUp(partition, inquiry.getGiveUp(), this::ask, done);
      case DIGEST -> salvager.digest(partition, inquiry.getDigest(), done);
      case KIND_NOT_SET -> done.accept(Finding.newBuilder());
    }
  }

  private final class Poll {
    private final Map<Integer, Finding> findings = new TreeMap<>();
    private final Consumer<Map<Integer, Finding>> done;
    private final Scheduler.Timer timeout;
    private int unanswered;

    Poll(int nodes, long patienceMs, Consumer<Map<Integer, Finding>> done) {
      this.done = done;
      this.unanswered = nodes;
      this.timeout = host.scheduler().after(patienceMs, this::end);
    }

    void add(int node, Finding finding) {
      if (unanswered == 0) {
        return;
      }
      if (finding.getKindCase() != Finding.KindCase.KIND_NOT_SET) {
        findings.put(node, finding);
      }
      if (--unanswered == 0) {
        timeout.cancel();
        end();
      }
    }

    private void end() {
      unanswered = 0;
      done.accept(findings);
    }
  }
}
