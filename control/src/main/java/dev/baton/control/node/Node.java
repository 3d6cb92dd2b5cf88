package dev.baton.control.node;

import dev.baton.control.controller.Controller;
import dev.baton.control.controller.TopicAdmin;
import dev.baton.control.controller.UpgradeWatch;
import dev.baton.control.inquiry.CensusAnswer;
import dev.baton.control.inquiry.DiskReporter;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.inquiry.NodeCounter;
import dev.baton.control.inquiry.StatsCollector;
import dev.baton.control.inquiry.UsageCollector;
import dev.baton.control.lifecycle.ClusterBootstrap;
import dev.baton.control.lifecycle.FeatureGate;
import dev.baton.control.lifecycle.FirstLegs;
import dev.baton.control.lifecycle.Lifecycle;
import dev.baton.control.lifecycle.LinkCheck;
import dev.baton.control.maintenance.NodeMaintenance;
import dev.baton.control.metrics.NodeMetrics;
import dev.baton.control.move.MoveCopyLimits;
import dev.baton.control.operator.NodeAudit;
import dev.baton.control.operator.NodeOperator;
import dev.baton.control.placement.Drainer;
import dev.baton.control.placement.LeaderOffload;
import dev.baton.control.salvage.Salvager;
import dev.baton.control.trial.Trials;
import dev.baton.core.api.Audit;
import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.api.Maintenance;
import dev.baton.core.api.MetricsSource;
import dev.baton.core.api.Operator;
import dev.baton.core.call.Calls;
import dev.baton.core.call.HedgedCommits;
import dev.baton.core.call.LastWrites;
import dev.baton.core.call.UnsequencedWrites;
import dev.baton.core.catalog.AccessFences;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.catalog.SharedState;
import dev.baton.core.codec.AckMessage;
import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.codec.ReplicaMessage;
import dev.baton.core.compaction.Compactions;
import dev.baton.core.compaction.Offers;
import dev.baton.core.compaction.Resources;
import dev.baton.core.flow.Intake;
import dev.baton.core.health.DiskWatch;
import dev.baton.core.health.PeerLatencyProbes;
import dev.baton.core.history.BackgroundPacer;
import dev.baton.core.history.CatchingUp;
import dev.baton.core.history.CopyLags;
import dev.baton.core.history.EarlyCopies;
import dev.baton.core.history.HistoryPeers;
import dev.baton.core.history.HistoryRepair;
import dev.baton.core.history.HistoryReports;
import dev.baton.core.history.Leftovers;
import dev.baton.core.history.NodePace;
import dev.baton.core.history.PacedQueue;
import dev.baton.core.history.ReadLeases;
import dev.baton.core.history.Reader;
import dev.baton.core.history.Releases;
import dev.baton.core.history.ReplicaInspector;
import dev.baton.core.history.Scrubber;
import dev.baton.core.leg.Checkpointer;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.LowDiskLeaders;
import dev.baton.core.leg.RelaySettings;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.ReplicaListener;
import dev.baton.core.leg.Replicas;
import dev.baton.core.leg.SlowPeers;
import dev.baton.core.lineage.DepartedSenders;
import dev.baton.core.lineage.HandoffMarks;
import dev.baton.core.lineage.LineageGate;
import dev.baton.core.lineage.LineageStamps;
import dev.baton.core.lineage.OwnLineage;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.OwnQueues;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.Cleaner;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.DataThreads;
import dev.baton.core.port.Journal;
import dev.baton.core.port.Network;
import dev.baton.core.port.Observer;
import dev.baton.core.port.RecordStore;
import dev.baton.core.port.Scheduler;
import dev.baton.core.port.Transfers;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.TransferRequest;
import dev.baton.core.route.DiskRollback;
import dev.baton.core.route.HandoffTimes;
import dev.baton.core.route.RouteTable;
import dev.baton.core.route.StaleRoutes;
import dev.baton.core.service.LeaderServices;
import dev.baton.core.service.ProducerLimits;
import dev.baton.core.state.PartitionState;
import dev.baton.core.stripe.Stripes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's protocol core. The host replays the journal into it, starts it, and then passes it
 * what arrives, all on the protocol loop.
 */
public final class Node {
  /**
   * What a node is told at its start.
   *
   * @param self this run's identity, with a fresh random incarnation; neither id is zero
   * @param seeds peer addresses in the node's own cluster, the same list on all its nodes
   * @param link peer addresses in a cluster whose realm this one joins, or none
   * @param checkpointBytes how much journal may build up before a checkpoint
   * @param scrubPeriodHours the time in which all stored history is to be read back once
   * @param replicasPerTurn how many hear of a link's reset in one turn of the loop
   */
  public record Config(
      Member self,
      NodeInfo info,
      List<String> seeds,
      List<String> link,
      long checkpointBytes,
      long scrubPeriodHours,
      RelaySettings relaySettings,
      int replicasPerTurn,
      ProducerLimits producerLimits,
      long heapBytes) {}

  public record Ports(
      Scheduler scheduler,
      DataThreads threads,
      RandomGenerator random,
      Network network,
      Transfers transfers,
      Journal journal,
      RecordStore store,
      DataFolder folder,
      GroupShard.CoordinatorFactory coordinators,
      Observer observer,
      Cleaner cleaner) {}

  /** Entries of Kafka's history, of about 1 MiB each, that may be on their way to a commit. */
  private static final int IMPORTS_AT_ONCE = 8;

  private final Host host;
  private final Replicas replicas;
  private final Checkpointer checkpointer;
  private final DiskWatch diskWatch;
  private final LowDiskLeaders lowDiskLeaders;
  private final DiskRollback turnBack;
  private final Calls calls;
  private final WriteWaits writeWaits;
  private final UnsequencedWrites unsequenced;
  private final SharedState shared;
  private final CatalogCopy catalog;
  private final BackgroundPacer pacer;
  private final HistoryPeers historyPeers;
  private final Releases releases;
  private final HistoryReports historyReports;
  private final HistoryRepair historyRepair;
  private final CopyLags copyLags;
  private final RestartWatch restartWatch;
  private final DataFolder folder;
  private final Scrubber scrubber;
  private final Leftovers leftovers;
  private final Resources compaction;
  private final Compactions compactions;
  private final Offers offers;
  private final EarlyCopies earlyCopies = new EarlyCopies();
  private final Trials trials;
  private final NodeCounter counter;
  private final UsageCollector usage;
  private final Inquiries inquiries;
  private final List<Runnable> urgentListeners = new ArrayList<>();
  private final FirstLegs firstLegs;
  private final Controller controller;
  private final PeerLatencyProbes probes;
  private final StaleRoutes staleRoutes;
  private final Lifecycle lifecycle;
  private final OwnLineage ownLineage;
  private final LineageGate lineage;
  private final LeaderServices services;
  private final Broker broker;
  private final Operator operator;
  private final FeatureGate gate;
  private final LinkCheck linkCheck;
  private final Drainer drainer;
  private final UpgradeWatch upgradeWatch;
  private final Maintenance maintenance;
  private long catalogVersion = -1;
  private boolean running;

  public Node(Config config, Ports ports) {
    var stripes = new Stripes(ports.threads(), ports.scheduler());
    Scheduler scheduler = stripes.scheduler();
    folder = ports.folder();
    var directory = new NodeDirectory(config.self(), config.info(), scheduler, ports.observer());
    directory.setNodeState(NodeState.newBuilder().setBranches(true));
    List<String> greet = Stream.concat(config.seeds().stream(), config.link().stream()).toList();
    var stamps = new LineageStamps(directory, ports.network());
    var listener = new DepartedSenders(this::hasDeparted, new FromPeers());
    var intake = new Intake(scheduler, stripes, ports.journal());
    var peers = new Peers(directory, greet, stamps, scheduler, stripes, intake, listener);
    var routes = new RouteTable(directory, peers, scheduler);
    host =
        new Host(
            scheduler,
            stripes,
            ports.random(),
            stripes.wrap(ports.journal()),
            ports.store(),
            stripes.wrap(ports.observer()),
            directory,
            peers,
            routes,
            new MemoryPlan(config.heapBytes()));
    replicas =
        new Replicas(host, config.relaySettings(), config.replicasPerTurn(), new FromReplicas());
    checkpointer = new Checkpointer(host, replicas, config.checkpointBytes());
    turnBack = new DiskRollback(scheduler, directory, peers, routes, ports.folder());
    lowDiskLeaders = new LowDiskLeaders(host, replicas);
    diskWatch =
        new DiskWatch(scheduler, host.journal(), directory, peers, turnBack, host.observer());
    calls = new Calls(host);
    replicas.setBacklogs(calls::awaitsBacklog);
    unsequenced = new UnsequencedWrites(host, calls);
    shared = new SharedState(host, replicas, calls);
    catalog = new CatalogCopy(replicas, shared);
    pacer = new BackgroundPacer(scheduler);
    var copyLimits = new MoveCopyLimits(catalog::content);
    historyPeers = new HistoryPeers(host, ports.transfers(), pacer, host.memory());
    releases = new Releases(host, calls);
    historyReports = new HistoryReports(host);
    restartWatch = new RestartWatch(host, historyReports);
    copyLags = new CopyLags(host, replicas);
    historyRepair =
        new HistoryRepair(
            host,
            replicas,
            historyPeers,
            releases,
            historyReports,
            ports.folder(),
            pacer,
            copyLimits);
    scrubber =
        new Scrubber(
            host, replicas, historyRepair, ports.folder(), pacer, config.scrubPeriodHours());
    var reader =
        new Reader(
            host,
            replicas,
            calls,
            historyPeers,
            historyRepair,
            new ReadLeases(scheduler, calls, catalog::topic));
    compaction = new Resources(host, reader, ports.cleaner(), pacer);
    compactions = new Compactions(compaction);
    offers = new Offers(compaction, historyPeers, compactions);
    leftovers = new Leftovers(host, replicas, calls, ports.folder());
    trials = new Trials(host, replicas, catalog, ports.transfers(), ports.folder());
    counter = new NodeCounter(host, replicas, catalog, calls, historyRepair, trials);
    usage = new UsageCollector(host, replicas, catalog);
    inquiries =
        new Inquiries(
            host,
            counter,
            new DiskReporter(host, replicas, catalog, counter),
            new ReplicaInspector(host, replicas, historyRepair, pacer),
            new StatsCollector(host, replicas, calls, usage, counter),
            new Salvager(host, replicas, checkpointer, ports.folder(), compaction, copyLags),
            new CensusAnswer(host, replicas),
            trials);

    routes.onReplaced(new HandoffTimes(directory, scheduler, ports.observer())::onReplaced);
    directory.starvation().onStart(this::onUrgentChange);
    firstLegs = new FirstLegs(host, replicas);
    controller =
        new Controller(
            host, replicas, catalog, calls, inquiries::countForGate, inquiries::askForDisk);
    probes = new PeerLatencyProbes(host, historyPeers::giveUpReads);
    staleRoutes = new StaleRoutes(directory, peers, routes, scheduler, this::leads);
    var slowPeers = new SlowPeers(host, replicas);
    directory.onFitnessChanged(
        () -> {
          slowPeers.reconsider();
          historyPeers.passOverStarved();
          controller.wake();
        });
    lifecycle = new Lifecycle(host, replicas, shared, catalog, this::onServing);
    ownLineage = new OwnLineage(host, replicas);
    lineage = new LineageGate(host, ownLineage, stamps, lifecycle::onSuperseded);

    writeWaits =
        new WriteWaits(host, calls::takeLongestWriteMs, new LeaderOffload(host, replicas)::onWait);
    broker =
        new NodeBroker(
            host,
            replicas,
            calls,
            unsequenced,
            new HedgedCommits(host, calls),
            catalog,
            new AccessFences(host, replicas, calls, shared, catalog),
            new TopicAdmin(host, catalog),
            reader,
            new CatchingUp(scheduler, replicas, reader, pacer),
            staleRoutes,
            counter,
            inquiries,
            urgentListeners,
            writeWaits,
            lifecycle);
    services =
        new LeaderServices(
            host,
            replicas,
            reader,
            compactions,
            new PacedQueue(
                pacer, BackgroundPacer.Work.COPY, copyLimits::bytesPerSecond, IMPORTS_AT_ONCE),
            calls,
            catalog,
            broker,
            ports.coordinators(),
            ports.folder(),
            config.producerLimits());
    gate = new FeatureGate(host);
    linkCheck = new LinkCheck(config.info(), config.seeds(), config.link(), host.observer());
    drainer = new Drainer(host, replicas, catalog);
    upgradeWatch = new UpgradeWatch(host, catalog);
    maintenance = new NodeMaintenance(host, catalog, inquiries, drainer, upgradeWatch);
    var bootstrap = new ClusterBootstrap(host, replicas, calls, config.seeds(), linkCheck);
    operator =
        new NodeOperator(host, replicas, catalog, calls, bootstrap, inquiries, lineage, drainer);
  }

  /** Takes the journal's next record. All come before {@link #start}. */
  public void recover(JournalRecord record) {
    if (gate.admits(record)) {
      replicas.replay(record);
      ownLineage.replay(record);
    }
  }

  public void start() {
    running = gate.isOpen() && lifecycle.mayStart();
    if (running) {
      turnBack.start();
      replicas.start();
      replicas.all().forEach(this::onAdvanced);
      lineage.start();
      new HandoffMarks(host, replicas).start();
      checkpointer.start(ownLineage::save);
      diskWatch.start();
      scrubber.start();
      leftovers.start();
      probes.start();
      staleRoutes.start();
      services.start();
      writeWaits.start();
      copyLags.start();
      var pace = new NodePace(host, pacer);
      var queues = new OwnQueues(host.directory(), host.scheduler(), host.journal(), host.store());
      probes.onInterval(
          () -> {
            queues.sample();
            pace.onInterval();
            host.peers().clusterLinks().onInterval();
            historyRepair.onInterval();
            historyReports.tick();
            restartWatch.tick();
          });
      host.peers().start();
    }
  }

  public void receive(EncodedEnvelope envelope) {
    Envelope header = envelope.header();
    if (running && gate.admits(header) && !isMisnamed(header) && lineage.admits(header)) {
      host.peers().receive(envelope);
    }
  }

  /** Fills the answer to another node's {@link Transfers#fetch}. */
  public void serve(TransferRequest request, PackedBatches answer, Runnable done) {
    if (request.hasBusySender()) {
      stillReceiving(request.getBusySender());
      done.run();
    } else if (request.getFiller()) {
      trials.fill(request, answer);
      done.run();
    } else if (running) {
      historyPeers.onTransfer(request, answer, done);
    } else {
      done.run();
    }
  }

  /** Part of an envelope from this incarnation has arrived. */
  public void stillReceiving(Member peer) {
    host.peers().stillReceiving(peer);
  }

  /** The connection that carried this incarnation's envelopes has closed. */
  public void connectionLost(Member peer) {
    host.peers().connectionLost(peer);
  }

  /** That close need not have been the end of its process. */
  public void mayStillRun(Member peer) {
    host.peers().mayStillRun(peer);
    if (!host.directory().isUp(peer.getNode())) {
      calls.onReset(peer.getNode());
    }
  }

  /** Empty for one that is not known, or has said that it is about to end. */
  public Optional<NodeInfo> expectedPeer(int node) {
    return Optional.ofNullable(host.directory().info(node))
        .filter(_ -> !host.directory().isLeaving(node));
  }

  /** The realm's nodes that are not removed, retired or superseded. */
  public List<NodeInfo> activeNodes() {
    List<NodeInfo> successors = lineage.successors();
    if (!successors.isEmpty()) {
      return successors;
    }
    return List.copyOf(catalog.content().maintenance().activeNodes());
  }

  /** For use once {@link Observer#stageChanged} has said {@code SERVING}. */
  public Broker broker() {
    return broker;
  }

  /** What this node has folded of a partition, for the simulator's checks. */
  public @Nullable PartitionState state(PartitionId partition) {
    return replicas.state(partition);
  }

  /** Why the partitions could not yet spare another node, if that is for this node's restart. */
  public Optional<String> whyNotCaughtUp() {
    return restartWatch.obstacle();
  }

  /** What the realm waits for, while its feature level is too low for this build to serve. */
  public Optional<String> whyBelowOldestLevel() {
    return lifecycle.whyBelowOldestLevel();
  }

  public MetricsSource metricsSource() {
    return new NodeMetrics(host, catalog, inquiries, usage);
  }

  public Intake intake() {
    return host.peers().intake();
  }

  public Operator operator() {
    return operator;
  }

  /** Until the host reports it, the disk is taken to have room. */
  public void setDiskSpace(DiskSpace space) {
    diskWatch.setSpace(space);
    lowDiskLeaders.reconsider();
    counter.setDiskSpace(space);
    historyRepair.setDiskSpace(space);
    compaction.setDiskSpace(space);
  }

  public Audit audit() {
    return new NodeAudit(host, calls, catalog);
  }

  public Maintenance maintenance() {
    return maintenance;
  }

  /** The last step of a planned stop, once the node's own clients have their answers. */
  public void leave(Runnable done) {
    var data = replicas.all().stream().filter(it -> it.id().isData());
    LastWrites.await(host, calls, data.map(Replica::route).toList(), done);
  }

  private boolean leads(PartitionId partition) {
    Replica replica = replicas.get(partition);
    return replica != null && replica.leadership() != null;
  }

  private boolean hasDeparted(Member sender) {
    return lineage.hasDeparted(sender);
  }

  private boolean isMisnamed(Envelope header) {
    return header.hasHello()
        && header.getNodeState().getRealmId() != 0
        && replicas.control() == null
        && !linkCheck.admits(header.getHello());
  }

  private void onUrgentChange() {
    urgentListeners.forEach(Runnable::run);
  }

  private void onServing() {
    services.onCatalogCurrent();
  }

  private void onAdvanced(Replica replica) {
    if (replica.id().isControl()) {
      lifecycle.onControlChanged();
      lineage.onAdvanced();
      shared.onAdvanced();
    } else if (replica.id().equals(PartitionId.CATALOG)) {
      lineage.onAdvanced();
      if (catalogVersion != catalog.version()) {
        catalogVersion = catalog.version();
        firstLegs.onCatalogChanged(catalog.content());
        services.onCatalogChanged();
        lifecycle.onCatalogChanged();
        services.onLevelChanged();
        folder.enterFeatureLevel(catalog.content().maintenance().featureLevel());
        drainer.reconsider();
        counter.onCatalogChanged();
        Move move = catalog.content().move();
        host.peers()
            .clusterLinks()
            .limit(move.getFrom(), move.getTo(), move.getLinkBytesPerSecond());
        upgradeWatch.look();
        onUrgentChange();
        controller.wake();
      }
      shared.onAdvanced();
    }
  }

  private final class FromReplicas implements ReplicaListener {

    @Override
    public void onAdvanced(Replica replica) {
      Node.this.onAdvanced(replica);
    }

    @Override
    public void onChanged(Replica replica) {
      historyRepair.reconsider(replica);
      offers.reconsider(replica);
    }

    @Override
    public void onCaughtUpChanged(Replica replica) {
      historyRepair.reportState(replica);
    }

    @Override
    public void onLeading(Replica replica, Leadership leadership) {
      releases.onLeading(replica, leadership);
      earlyCopies.onLeading(replica, leadership);
      services.onLeading(replica, leadership);
      drainer.onLeading(replica, leadership);
      leadership.whenEnded(() -> staleRoutes.onTermEnded(replica.id()));
    }

    @Override
    public void onDropped(PartitionId partition) {
      historyRepair.onDropped(partition);
      offers.onDropped(partition);
    }
  }

  private final class FromPeers implements Peers.Listener {
    @Override
    public void onAppend(Member from, AppendMessage append) {
      replicas.onAppend(from, append);
    }

    @Override
    public void onAck(Member from, AckMessage ack) {
      replicas.onAck(from, ack);
    }

    @Override
    public void prefetch(long[] partitions, int count) {
      replicas.prefetch(partitions, count);
    }

    @Override
    public boolean takesForked(Member from, ReplicaMessage message) {
      return replicas.takesForked(from, message);
    }

    @Override
    public void onMessage(Member from, PeerMessage message) {
      var partition = PartitionId.unpack(message.getPartition());
      switch (message.getKindCase()) {
        case VOTE_REQUEST, VOTE_REPLY, RESIGN, LEG_NOTICE, FACTS_REQUEST ->
            replicas.receive(from, message);
        case CALL -> unsequenced.onCall(from, partition, message.getCall());
        case ANSWER -> calls.onAnswer(from, message.getAnswer());
        case ROUTE -> host.routes().offer(message.getRoute());
        case ROUTE_REQUEST -> staleRoutes.onRequest(from, partition, message.getRouteRequest());
        case HISTORY_REQUEST ->
            historyPeers.onRequest(from, partition, message.getHistoryRequest());
        case HISTORY_REPLY -> historyPeers.onReply(from, message.getHistoryReply());
        case HISTORY_HELD -> releases.onHeld(from, partition, message.getLeg());
        case HISTORY_REPORT -> historyReports.onReport(from, message.getHistoryReport());
        case LAG_NOTICE -> copyLags.onNotice(message.getLagNotice());
        case CHUNK_COPIED -> historyRepair.onChunkCopied(partition, message.getChunkCopied());
        case HISTORY_COPIED ->
            earlyCopies.onCopied(host, from, partition, message.getHistoryCopied());
        case OFFER_REPORT -> compactions.onReport(from, partition, message.getOfferReport());
        case INTRODUCTION -> host.peers().introduce(message.getIntroduction());
        case PROBE -> probes.onProbe(from, message.getProbe());
        case LATE_NEIGHBOUR -> probes.onLateNeighbour(from, message.getLateNeighbour());
        case PROBE_REPLY -> probes.onReply(from, message.getProbeReply());
        case INQUIRY -> inquiries.onInquiry(from, partition, message.getInquiry());
        case FINDING -> inquiries.onFinding(from, message.getFinding());

        // The first two never come this way, and what a later version adds can be done without.
        case APPEND, ACK, KIND_NOT_SET -> {}
      }
    }

    @Override
    public void onReset(int node) {
      replicas.onReset(node);
      calls.onReset(node);
      historyPeers.onReset(node);
      inquiries.onReset(node);
      historyRepair.onReset();
      historyReports.onReset(node);
      host.routes().onReset(node);
      controller.wake();
    }
  }
}
