package dev.baton.control.node;

import dev.baton.control.controller.ReassignmentAdmin;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.inquiry.NodeCounter;
import dev.baton.control.inquiry.ProducerFindings;
import dev.baton.control.lifecycle.Lifecycle;
import dev.baton.control.move.MoveScope;
import dev.baton.control.operator.NodeAudit;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Broker.Reading;
import dev.baton.core.api.Broker.Watch;
import dev.baton.core.api.DiskUsage;
import dev.baton.core.api.GroupShard;
import dev.baton.core.api.ReadLease;
import dev.baton.core.api.Reassignments;
import dev.baton.core.api.Sender;
import dev.baton.core.api.SourceGroups;
import dev.baton.core.api.WriteDelays;
import dev.baton.core.call.Calls;
import dev.baton.core.call.HedgedCommits;
import dev.baton.core.call.UnsequencedWrites;
import dev.baton.core.catalog.AccessFences;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.flow.Intake;
import dev.baton.core.flow.Rank;
import dev.baton.core.history.CatchingUp;
import dev.baton.core.history.Reader;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.BarrierRequest.ToNode;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.model.Stability;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaQuestion;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.StrandedClients;
import dev.baton.core.route.StaleRoutes;
import dev.baton.core.service.ShardService;
import dev.baton.core.state.EmptyBatches;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's {@link Broker}. */
record NodeBroker(
    Host host,
    Replicas replicas,
    Calls calls,
    UnsequencedWrites unsequenced,
    HedgedCommits hedgedCommits,
    CatalogCopy catalog,
    AccessFences fences,
    Broker.Topics topics,
    Reader reader,
    CatchingUp catchingUp,
    StaleRoutes staleRoutes,
    NodeCounter counter,
    Inquiries inquiries,
    List<Runnable> urgentListeners,
    WriteWaits writeWaits,
    Lifecycle lifecycle)
    implements Broker {
  private static final Set<NodeState.Drain> IN_SERVICE =
      Set.of(NodeState.Drain.UNDRAINED, NodeState.Drain.HANDING_OVER);
  private static final Set<NodeState.Drain> SHEDDING = Set.of(NodeState.Drain.SHEDDING);

  @Override
  public NodeInfo self() {
    return host.directory().selfInfo();
  }

  @Override
  public long incarnation() {
    return host.self().getIncarnation();
  }

  @Override
  public Scheduler scheduler() {
    return host.scheduler();
  }

  @Override
  public List<NodeInfo> brokers() {
    return host.directory().nodes().stream().filter(node -> serves(node, IN_SERVICE)).toList();
  }

  @Override
  public @Nullable NodeInfo broker(int id) {
    NodeInfo node = host.directory().info(id);
    return node != null && serves(node, IN_SERVICE) ? node : null;
  }

  @Override
  public List<NodeInfo> sheddingBrokers() {
    return host.directory().nodes().stream().filter(node -> serves(node, SHEDDING)).toList();
  }

  @Override
  public List<NodeInfo> stalledBrokers() {
    return host.directory().nodes().stream()
        .filter(node -> host.directory().isStalled(node.getId()))
        .toList();
  }

  @Override
  public @Nullable NodeInfo node(int id) {
    NodeInfo node = host.directory().info(id);
    return node == null || catalog.content().isRetired(node.getCluster()) ? null : node;
  }

  @Override
  public @Nullable Route route(PartitionId partition) {
    return host.routes().get(partition);
  }

  @Override
  public HistoryHolders holders() {
    return host.routes().holders();
  }

  @Override
  public List<NodeInfo> nodes() {
    return host.directory().nodes().stream().filter(node -> node(node.getId()) != null).toList();
  }

  @Override
  public List<Integer> departedNodes() {
    return catalog.content().maintenance().departedNodes();
  }

  @Override
  public Collection<Route> routes() {
    return host.routes().all();
  }

  @Override
  public Set<PartitionId> lostLeads() {
    return staleRoutes.lostLeads();
  }

  @Override
  public boolean isVacating() {
    return MoveScope.takesEverythingFrom(catalog.content().move(), host.cluster());
  }

  @Override
  public boolean isDraining() {
    return host.directory().nodeState().getDrain() != NodeState.Drain.UNDRAINED || isSlow();
  }

  @Override
  public boolean isAboutToStop() {
    return host.directory().nodeState().getDrain() != NodeState.Drain.UNDRAINED
        || inquiries.isRetiring();
  }

  @Override
  public boolean isSlow() {
    return host.directory().isSlow(host.node());
  }

  @Override
  public boolean isStarved() {
    return host.directory().starvation().isOn();
  }

  @Override
  public void onUrgentChange(Runnable listener) {
    urgentListeners.clear();
    urgentListeners.add(listener);
  }

  @Override
  public boolean isCutOff() {
    return isStarved() || isIsolated();
  }

  @Override
  public boolean isIsolated() {
    if (staleRoutes.isStranded()) {
      return true;
    }
    List<NodeInfo> cluster = host.directory().nodesOf(host.cluster());
    return cluster.size() > 1
        && cluster.stream()
            .noneMatch(node -> node.getId() != host.node() && host.directory().isUp(node.getId()));
  }

  @Override
  public void audit(OperatorAction action, Consumer<Reply> done) {
    new NodeAudit(host, calls, catalog).saveForClient(action, done);
  }

  @Override
  public Reassignments reassignments(Sender sender) {
    return new ReassignmentAdmin(host, catalog.onBehalfOf(sender), inquiries::disks);
  }

  @Override
  public void confirmReplica(PartitionId partition, Consumer<Boolean> done) {
    Replica replica = replicas.get(partition);
    if (replica == null) {
      call(partition, Requests.BARRIER, reply -> done.accept(Replies.isOk(reply)));
    } else {
      reader.leases().confirm(replica, done);
    }
  }

  @Override
  public ReadLease readLease(PartitionId partition) {
    return reader.leases().of(partition);
  }

  @Override
  public void producers(PartitionId partition, Consumer<Optional<List<ProducerPosition>>> done) {
    Optional<List<ProducerPosition>> own = counter.producers(partition);
    Route route = route(partition);
    if (own.isPresent() || route == null) {
      done.accept(own);
    } else {
      inquiries.ask(
          route.getLeader(),
          partition,
          Inquiry.newBuilder().setProducers(true),
          finding -> done.accept(ProducerFindings.producersIn(finding)));
    }
  }

  @Override
  public List<KafkaBatch> emptyBatches(PartitionId partition, long from, long to) {
    Replica replica = replicas.get(partition);
    return replica == null ? List.of() : EmptyBatches.of(replica.state().data(), from, to);
  }

  @Override
  public void diskUsage(Consumer<DiskUsage> done) {
    counter.diskUsage(done);
  }

  @Override
  public boolean isSilent(int node) {
    return host.peers().isSilent(node)
        || (node != host.node() && host.directory().slowNodes().isStarved(node));
  }

  @Override
  public void changeAccess(AccessChange change, Sender sender, Consumer<Reply> done) {
    // The envoy would undo the change, and so bring back a right that was reported as revoked.
    boolean hasOwnUsers = Adoptions.isAsClient(catalog.adoptedKafka());
    if (Adoptions.isUnderWay(catalog.adoptedKafka())
        && !(sender instanceof Adopter.Copier)
        && (!hasOwnUsers || change.getAddAclsCount() + change.getRemoveAclsCount() > 0)) {
      done.accept(
          Replies.refused(
              "Kafka decides %sACLs until it is retired"
                  .formatted(hasOwnUsers ? "" : "users and ")));
      return;
    }
    catalog
        .onBehalfOf(sender)
        .change(
            CatalogChange.newBuilder().setAccess(change),
            Replies.then(_ -> fences.bind(change, done), done));
  }

  @Override
  public void bindDenials(Consumer<Reply> done) {
    fences.bindDenials(done);
  }

  @Override
  public void confirmRevocations(Consumer<Reply> done) {
    if (Adoptions.isUnderWay(catalog.adoptedKafka())) {
      confirmWithKafka(KafkaQuestion.Kind.REVOCATIONS_COPIED, done);
    } else {
      fences.confirm(done);
    }
  }

  @Override
  public void confirmWithKafka(KafkaQuestion.Kind kind, Consumer<Reply> done) {
    catalog.confirmWithKafka(kind, done);
  }

  @Override
  public OptionalLong nextProducerId() {
    return lifecycle.nextProducerId();
  }

  @Override
  public void setClientPort(ClientPort port) {
    inquiries.setClientPort(port);
  }

  @Override
  public void setSourceGroups(@Nullable SourceGroups groups) {
    catalog.setSourceGroups(groups);
  }

  @Override
  public @Nullable SourceGroups sourceGroups() {
    return catalog.sourceGroups();
  }

  @Override
  public void askClientPort(int node, ClientInquiry inquiry, Consumer<ClientFinding> done) {
    inquiries.ask(
        node,
        PartitionId.CATALOG,
        Inquiry.newBuilder().setClients(inquiry),
        finding -> done.accept(finding.getClients()));
  }

  @Override
  public void setStranded(StrandedClients clients) {
    NodeState.Builder own = host.directory().nodeState().toBuilder();
    host.directory()
        .setNodeState(clients.getCount() == 0 ? own.clearStranded() : own.setStranded(clients));
    host.peers().announceNodeState();
  }

  @Override
  public void setIntake(Intake intake) {
    unsequenced.setIntake(intake);
  }

  @Override
  public void onRejoinNotice(Consumer<String> listener) {
    unsequenced.onRejoinNotice(listener);
  }

  @Override
  public void call(PartitionId partition, Request request, Sender sender, Consumer<Reply> done) {
    calls.call(partition, request, sender, done);
  }

  @Override
  public void call(PartitionId partition, Request request, Consumer<Reply> done) {
    if (UnsequencedWrites.isUnsequenced(request)) {
      unsequenced.call(partition, request, done);
    } else if (BarrierRequest.of(request) instanceof ToNode question) {
      unsequenced.askNode(question.node(), partition, request, done);
    } else if (HedgedCommits.takes(request)) {
      hedgedCommits.call(partition, request, done);
    } else {
      calls.call(partition, request, done);
    }
  }

  @Override
  public void prefetch(long[] partitions, int count) {
    // With stripes, another thread may serve the calls.
    if (host.stripes().count() == 0) {
      calls.prefetch(partitions, count);
      replicas.prefetch(partitions, count);
    }
  }

  @Override
  public GroupShard.@Nullable Coordinator coordinator(PartitionId shard) {
    return calls.localService(shard) instanceof ShardService service ? service.coordinator() : null;
  }

  @Override
  public long endOffset(PartitionId partition) {
    Replica replica = replicas.get(partition);
    return replica == null ? -1 : replica.state().data().endOffset();
  }

  @Override
  public long startOffset(PartitionId partition) {
    Replica replica = replicas.get(partition);
    return replica == null ? -1 : replica.state().data().startOffset();
  }

  @Override
  public void read(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    reader.read(partition, offset, maxBytes, memory, done);
  }

  @Override
  public void fetch(
      PartitionId partition,
      long offset,
      int maxBytes,
      boolean committed,
      ReadMemory memory,
      Consumer<Reading> done) {
    catchingUp.fetch(partition, offset, maxBytes, committed, memory, done);
  }

  @Override
  public void readAtLeader(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    reader.readAtLeader(partition, offset, maxBytes, /* committed= */ false, memory, done);
  }

  @Override
  public void readCommitted(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    reader.readCommitted(partition, offset, maxBytes, memory, done);
  }

  @Override
  public void readCommittedAtLeader(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    reader.readAtLeader(partition, offset, maxBytes, /* committed= */ true, memory, done);
  }

  @Override
  public Stability stability(PartitionId partition) {
    Replica replica = replicas.get(partition);
    return replica == null ? Stability.PLAIN : replica.state().data().stability();
  }

  @Override
  public void readByTime(
      PartitionId partition,
      long offset,
      long timestamp,
      ReadMemory memory,
      Consumer<Reading> done) {
    reader.readByTime(partition, offset, timestamp, memory, done);
  }

  @Override
  public Watch watch(PartitionId partition, Watcher watcher) {
    return replicas.watch(partition, watcher);
  }

  @Override
  public Watch watchRoutes(Consumer<PartitionId> listener) {
    Consumer<Route> onChange = route -> listener.accept(Routes.partition(route));
    host.routes().onChange(onChange);
    return () -> host.routes().stopTelling(onChange);
  }

  @Override
  public void setDependentClients(int connections) {
    host.directory()
        .setNodeState(host.directory().nodeState().toBuilder().setDependentClients(connections));
  }

  @Override
  public void setConnectionsPercent(int percent) {
    NodeState own = host.directory().nodeState();
    if (percent != own.getConnectionsPercent()) {
      host.directory().setNodeState(own.toBuilder().setConnectionsPercent(percent));
    }
  }

  @Override
  public void noteWriteDelays(WriteDelays delays) {
    writeWaits.note(delays);
  }

  @Override
  public boolean isOutOfCredit() {
    return host.peers().intake().own().isAwaited(Rank.LIVE);
  }

  @Override
  public void setLeaseLapsed(boolean lapsed) {
    if (lapsed != host.directory().nodeState().getLeaseLapsed()) {
      host.directory()
          .setNodeState(host.directory().nodeState().toBuilder().setLeaseLapsed(lapsed));
      host.peers().announceNodeState();
    }
  }

  /** No client is sent to a slow node. */
  private NodeState.Drain asClientsSeeIt(int node, NodeState.Drain drain) {
    return IN_SERVICE.contains(drain) && host.directory().isSlow(node)
        ? NodeState.Drain.SHEDDING
        : drain;
  }

  private boolean serves(NodeInfo node, Set<NodeState.Drain> drains) {
    NodeState nodeState = host.directory().nodeState(node.getId());
    return nodeState != null
        && nodeState.getStage() == NodeState.Stage.SERVING
        && drains.contains(asClientsSeeIt(node.getId(), nodeState.getDrain()))
        && node(node.getId()) != null;
  }
}
