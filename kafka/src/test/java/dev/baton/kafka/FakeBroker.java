package dev.baton.kafka;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Catalog;
import dev.baton.core.api.DiskUsage;
import dev.baton.core.api.ReadLease;
import dev.baton.core.api.Reassignments;
import dev.baton.core.api.Sender;
import dev.baton.core.api.WriteDelays;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Stability;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.core.proto.ListenerInfo;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Transaction;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One node of a {@link FakeRealm}. Tests steer it through its fields, on the protocol loop. */
final class FakeBroker implements Broker, Broker.Topics {
  private final FakeRealm realm;
  private NodeInfo self;
  volatile InetSocketAddress address;
  boolean serving = true;
  boolean shedding;

  /** The protocol loop takes it for a broker, which the mirrors have yet to hear. */
  boolean hasJustReturned;

  boolean stalled;
  boolean vacating;
  boolean cutOff;
  boolean starved;
  boolean linksDown;
  boolean aboutToStop;
  Set<Integer> silentNodes = Set.of();
  List<Integer> departed = List.of();
  Set<PartitionId> lostLeads = Set.of();
  boolean hasReplicas = true;

  /** Without it, every fetch reads from the store. */
  boolean showsBatches = true;

  int dependentClients = -1;
  boolean leaseLapsed;

  /** How many creations will find the catalog without a leader. */
  final AtomicInteger leaderlessCreations = new AtomicInteger();

  final List<OperatorAction> audited = new ArrayList<>();
  volatile Status auditStatus = Status.OK;
  volatile DiskUsage diskUsage = new DiskUsage(new DiskSpace(0, 0), List.of());

  int calls;
  Request lastRequest;
  AccessChange lastAccessChange;
  boolean bindsEveryCluster = true;
  RuntimeException callFailure;
  int endOffsetLookups;
  int reads;
  long bytesRead;
  Runnable changeListener = () -> {};

  /** Unless null, reads from the disk end only when a test runs them. */
  List<Runnable> heldReads;

  /** Answers every call, unless it is OK. */
  Reply groupReply;

  /** Those that have had that reply. */
  final List<ByteString> groupCalls = new ArrayList<>();

  Status callStatus = Status.OK;
  boolean wasForgotten;
  long newAfterMs;
  long takenProducerId = -1;
  boolean takenIdHasPassedBatch;
  Records lastWrite = Records.getDefaultInstance();
  boolean sequencesDropped;

  /** Unless negative, where each producer has an open transaction. */
  long openFrom = -1;

  long appendTimesTo;
  Intake intake;

  /** While it is set, replies to calls wait here. */
  List<Runnable> heldReplies;

  final List<WriteDelays> writeDelays = new ArrayList<>();

  ClientPort clientPort;

  Consumer<Consumer<Reply>> confirmation = done -> done.accept(Replies.OK);

  /** Runs an admin's call once its partition has a leader. */
  Consumer<Runnable> changeTurn = Runnable::run;

  private Consumer<String> rejoinListener = _ -> {};
  boolean clusterConfirmsRevocations;

  FakeBroker(FakeRealm realm, int id, String cluster) {
    this.realm = realm;
    this.self =
        NodeInfo.newBuilder()
            .setId(id)
            .setCluster(cluster)
            .setMaxFeatureLevel(FeatureLevel.LATEST)
            .build();
  }

  void setZone(String zone) {
    self = self.toBuilder().setZone(zone).build();
  }

  void dropDefaultListener() {
    self =
        self.toBuilder()
            .addListeners(ListenerInfo.newBuilder().setName("other").setAddress(bootstrap()))
            .build();
  }

  void listenOn(InetSocketAddress bound) {
    address = bound;
    advertise(bootstrap());
  }

  void advertise(String hostAndPort) {
    self = self.toBuilder().setKafkaAddress(hostAndPort).build();
  }

  String bootstrap() {
    return address.getAddress().getHostAddress() + ":" + address.getPort();
  }

  @Override
  public NodeInfo self() {
    return self;
  }

  @Override
  public void askClientPort(int node, ClientInquiry inquiry, Consumer<ClientFinding> done) {
    ClientPort port = (node == realm.old.self().getId() ? realm.old : realm.fresh).clientPort;
    if (port != null && (inquiry.hasConnected() || inquiry.hasConnectedTo())) {
      port.answer(inquiry, done);
    } else {
      done.accept(ClientFinding.getDefaultInstance());
    }
  }

  @Override
  public void setClientPort(ClientPort port) {
    clientPort = port;
  }

  @Override
  public Scheduler scheduler() {
    return realm;
  }

  @Override
  public Catalog catalog() {
    realm.checkLoop();
    return realm;
  }

  @Override
  public HistoryHolders holders() {
    return realm.holders;
  }

  @Override
  public NodeInfo broker(int id) {
    if (id == realm.fresh.self.getId() && realm.fresh.hasJustReturned) {
      return realm.fresh.self;
    }
    return brokers().stream().filter(node -> node.getId() == id).findAny().orElse(null);
  }

  @Override
  public List<NodeInfo> brokers() {
    return Stream.of(realm.old, realm.fresh).filter(b -> b.serving).map(b -> b.self).toList();
  }

  @Override
  public List<NodeInfo> sheddingBrokers() {
    return Stream.of(realm.old, realm.fresh).filter(b -> b.shedding).map(b -> b.self).toList();
  }

  @Override
  public List<NodeInfo> stalledBrokers() {
    return Stream.of(realm.old, realm.fresh).filter(b -> b.stalled).map(b -> b.self).toList();
  }

  @Override
  public NodeInfo node(int id) {
    return id == 1 ? realm.old.self : id == 2 ? realm.fresh.self : null;
  }

  @Override
  public Route route(PartitionId partition) {
    realm.checkLoop();
    if (realm.internalRoutes.containsKey(partition)) {
      return realm.internalRoutes.get(partition);
    }
    if (partition.topic() == PartitionId.GROUPS_TOPIC) {
      return realm.shardRoute == null
          ? null
          : realm.shardRoute.toBuilder().setPartition(partition.packed()).build();
    }
    FakeRealm.Log log = realm.logs.get(partition);
    return log == null ? null : log.route;
  }

  @Override
  public Set<PartitionId> lostLeads() {
    return lostLeads;
  }

  @Override
  public boolean isSlow() {
    return false;
  }

  @Override
  public boolean isDraining() {
    return false;
  }

  @Override
  public void setIntake(Intake intake) {
    this.intake = intake;
  }

  @Override
  public boolean isAboutToStop() {
    return aboutToStop;
  }

  @Override
  public boolean isVacating() {
    return vacating;
  }

  @Override
  public boolean isSilent(int node) {
    return silentNodes.contains(node);
  }

  @Override
  public boolean isStarved() {
    return starved;
  }

  @Override
  public void onUrgentChange(Runnable listener) {
    changeListener = listener;
  }

  @Override
  public List<NodeInfo> nodes() {
    return List.of(realm.old.self, realm.fresh.self);
  }

  @Override
  public List<Integer> departedNodes() {
    return departed;
  }

  @Override
  public Collection<Route> routes() {
    return realm.logs.values().stream().map(log -> log.route).toList();
  }

  @Override
  public long startOffset(PartitionId partition) {
    return hasReplicas ? realm.logs.get(partition).startOffset : -1;
  }

  @Override
  public boolean isCutOff() {
    return cutOff;
  }

  @Override
  public boolean isIsolated() {
    return cutOff && (!starved || linksDown);
  }

  @Override
  public void audit(OperatorAction action, Consumer<Reply> done) {
    if (auditStatus == Status.OK) {
      audited.add(action);
    }
    done.accept(Replies.of(auditStatus));
  }

  @Override
  public void diskUsage(Consumer<DiskUsage> done) {
    answerOrHold(() -> done.accept(diskUsage));
  }

  @Override
  public void noteWriteDelays(WriteDelays delays) {
    writeDelays.add(delays);
  }

  private void answerOrHold(Runnable answer) {
    if (heldReplies == null) {
      answer.run();
    } else {
      heldReplies.add(answer);
    }
  }

  @Override
  public void confirmRevocations(Consumer<Reply> done) {
    done.accept(clusterConfirmsRevocations ? Replies.OK : Replies.of(Status.NOT_YET));
  }

  @Override
  public void changeAccess(AccessChange change, Sender sender, Consumer<Reply> done) {
    lastAccessChange = change;
    Reply reply = realm.access.apply(realm.access.keepingSuccessors(change));
    realm.tellOfChange();
    done.accept(bindsEveryCluster ? reply : Replies.of(Status.OUTCOME_UNKNOWN));
  }

  @Override
  public void bindDenials(Consumer<Reply> done) {
    done.accept(bindsEveryCluster ? Replies.OK : Replies.of(Status.OUTCOME_UNKNOWN));
  }

  @Override
  public OptionalLong nextProducerId() {
    return OptionalLong.of(realm.nextProducerId++);
  }

  @Override
  public void onRejoinNotice(Consumer<String> listener) {
    rejoinListener = listener;
  }

  @Override
  public void call(PartitionId partition, Request request, Sender sender, Consumer<Reply> done) {
    Runnable send =
        () -> {
          if (sender.isWaiting()) {
            call(partition, request, done);
          } else {
            done.accept(Replies.of(Status.NO_LEADER));
          }
        };
    changeTurn.accept(send);
  }

  @Override
  public void call(PartitionId partition, Request request, Consumer<Reply> done) {
    realm.checkLoop();
    calls++;
    lastRequest = request;
    if (callFailure != null) {
      throw callFailure;
    }
    if (request.getBarrier().getWillRejoin()) {
      FakeBroker told = request.getBarrier().getBehindWritesAt() == 1 ? realm.old : realm.fresh;
      told.rejoinListener.accept(request.getBarrier().getConsumer());
      realm.soon(() -> done.accept(Replies.of(Status.NOT_FOUND)));
      return;
    }
    if (request.hasGroup() && groupReply != null) {
      groupCalls.add(request.getGroup());
      realm.soon(() -> done.accept(groupReply));
      return;
    }
    if (request.getWrite().hasRecords()) {
      lastWrite = request.getWrite().getRecords();
      if (lastWrite.getProducerId() == takenProducerId) {
        Reply.Builder taken = Replies.of(Status.NOT_YET).toBuilder().setHasOtherOwner(true);
        taken.setPresumedRetry(takenIdHasPassedBatch);
        realm.soon(() -> done.accept(taken.build()));
        return;
      }
    }
    Reply verdict =
        callStatus == Status.OK
            ? realm.apply(partition, request)
            : Replies.of(callStatus).toBuilder()
                .setWasForgotten(wasForgotten)
                .setNewAfterMs(newAfterMs)
                .setSequencesDropped(sequencesDropped)
                .build();
    Reply reply = verdict.toBuilder().setAppendTimesTo(appendTimesTo).build();
    if (heldReplies == null) {
      realm.soon(() -> done.accept(reply));
    } else {
      heldReplies.add(() -> done.accept(reply));
    }
  }

  @Override
  public long endOffset(PartitionId partition) {
    endOffsetLookups++;
    return hasReplicas ? realm.logs.get(partition).endOffset : -1;
  }

  /** Even partitions answer at once, as from memory, and odd ones later, as from a disk. */
  @Override
  public void read(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    reads++;
    FakeRealm.Log log = realm.logs.get(partition);
    List<Batch> batches = new ArrayList<>();
    int bytes = 0;
    for (Batch batch : after(log, offset).toList()) {
      bytes += batch.getPayload().size();
      if (batches.isEmpty() || bytes <= maxBytes) {
        batches.add(batch);
      }
    }
    boolean inRange = offset >= log.startOffset && offset <= log.endOffset;
    Status status = inRange ? Status.OK : Status.OFFSET_OUT_OF_RANGE;
    var reading =
        new Reading(status, memory.copy(batches), log.startOffset, log.endOffset, log.cleanedTo);
    bytesRead += memory.usedBytes();
    if (partition.index() % 2 == 0) {
      done.accept(reading);
    } else if (heldReads != null) {
      heldReads.add(() -> done.accept(reading));
    } else {
      realm.soon(() -> done.accept(reading));
    }
  }

  @Override
  public Stability stability(PartitionId partition) {
    return realm.logs.get(partition).stability;
  }

  @Override
  public void readCommitted(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    FakeRealm.Log log = realm.logs.get(partition);
    long stable = log.stability.stableOffset(log.startOffset, log.endOffset);
    read(
        partition,
        offset,
        maxBytes,
        memory,
        all -> {
          var decided = all.batches().stream().filter(it -> it.getBaseOffset() < stable).toList();
          done.accept(
              new Reading(
                  all.status(),
                  decided,
                  all.startOffset(),
                  all.endOffset(),
                  all.cleanedTo(),
                  stable,
                  log.aborted));
        });
  }

  @Override
  public void readAtLeader(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    realm.fresh.read(partition, offset, maxBytes, memory, done);
  }

  @Override
  public void readByTime(
      PartitionId partition, long offset, long time, ReadMemory memory, Consumer<Reading> done) {
    if (!hasReplicas) {
      done.accept(new Reading(Status.NO_LEADER, List.of(), -1, -1));
      return;
    }
    FakeRealm.Log log = realm.logs.get(partition);
    var found =
        time == Long.MAX_VALUE
            ? after(log, offset).max(Comparator.comparingLong(Batch::getMaxTimestamp))
            : after(log, offset).filter(batch -> batch.getMaxTimestamp() >= time).findFirst();
    reads++;
    var reading =
        new Reading(
            Status.OK,
            memory.copy(found.stream().toList()),
            log.startOffset,
            log.endOffset,
            log.cleanedTo);
    bytesRead += memory.usedBytes();
    if (heldReads == null) {
      done.accept(reading);
    } else {
      heldReads.add(() -> done.accept(reading));
    }
  }

  private static Stream<Batch> after(FakeRealm.Log log, long offset) {
    return log.batches.stream().filter(batch -> batch.getBaseOffset() + batch.getCount() > offset);
  }

  @Override
  public Watch watch(PartitionId partition, Watcher watcher) {
    var watchers = realm.logs.get(partition).watchers;
    Consumer<Batch> listener =
        batch -> {
          watcher.onStability(stability(partition));
          if (batch != null && hasReplicas && showsBatches) {
            byte[] lent = batch.getPayload().toByteArray();
            watcher.onBatch(
                batch.getBaseOffset(),
                batch.getCount(),
                batch.getLeaderEpoch(),
                batch.getMaxTimestamp(),
                batch.getChecksum(),
                lent,
                0,
                lent.length);
            Arrays.fill(lent, (byte) -1);
          }
          watcher.onBounds(
              startOffset(partition), hasReplicas ? realm.logs.get(partition).endOffset : -1);
          watcher.onCleaned(realm.logs.get(partition).cleanedTo);
        };
    watchers.add(listener);
    return () -> watchers.remove(listener);
  }

  @Override
  public Watch watchRoutes(Consumer<PartitionId> listener) {
    realm.routeWatchers.add(listener);
    return () -> realm.routeWatchers.remove(listener);
  }

  @Override
  public void setDependentClients(int connections) {
    dependentClients = connections;
  }

  @Override
  public void setLeaseLapsed(boolean lapsed) {
    leaseLapsed = lapsed;
  }

  @Override
  public Topics topics() {
    return this;
  }

  @Override
  public Topics onBehalfOf(Sender sender) {
    return this;
  }

  @Override
  public int nodesForNewTopics() {
    return nodes().size();
  }

  @Override
  public void create(
      String name, int partitions, int replicas, Map<String, String> set, Consumer<Reply> done) {
    if (leaderlessCreations.getAndDecrement() > 0) {
      done.accept(Replies.of(Status.NO_LEADER));
      return;
    }
    realm.create(name, partitions, set);
    done.accept(Replies.OK);
  }

  @Override
  public void grow(Topic topic, int partitions, Consumer<Reply> done) {
    realm.grow(topic, partitions);
    done.accept(Replies.OK);
  }

  @Override
  public void configure(
      Topic topic, Map<String, String> set, List<String> unset, Consumer<Reply> done) {
    var changed = topic.toBuilder().putAllConfigs(set);
    unset.forEach(changed::removeConfigs);
    realm.publish(changed.build());
    done.accept(Replies.OK);
  }

  @Override
  public void configureRealm(Map<String, String> set, List<String> unset, Consumer<Reply> done) {
    realm.realmConfigs().putAll(set);
    unset.forEach(realm.realmConfigs()::remove);
    List.copyOf(realm.topics()).forEach(realm::publish);
    done.accept(Replies.OK);
  }

  @Override
  public void createOn(
      List<List<Integer>> nodes,
      String name,
      int replicas,
      Map<String, String> configs,
      Consumer<Reply> done) {
    throw new UnsupportedOperationException("only a real realm places partitions");
  }

  @Override
  public void growOn(List<List<Integer>> nodes, Topic topic, Consumer<Reply> done) {
    throw new UnsupportedOperationException("only a real realm places partitions");
  }

  @Override
  public Reassignments reassignments(Sender sender) {
    Reply refusal = Replies.refused("one node").toBuilder().setUnfitNodes(true).build();
    return new Reassignments() {
      @Override
      public void reassign(
          Topic topic, Map<Integer, List<Integer>> asked, Consumer<Map<Integer, Reply>> done) {
        done.accept(asked.keySet().stream().collect(Collectors.toMap(it -> it, _ -> refusal)));
      }

      @Override
      public void complete(
          List<List<Integer>> asked, Consumer<List<List<Integer>>> done, Consumer<Reply> refused) {
        refused.accept(refusal);
      }
    };
  }

  @Override
  public void confirmReplica(PartitionId partition, Consumer<Boolean> done) {
    done.accept(callStatus == Status.OK);
  }

  @Override
  public ReadLease readLease(PartitionId partition) {
    Topic topic = realm.topic(partition.topic());
    return topic == null ? ReadLease.NONE : ReadLease.fromNow(topic, realm);
  }

  @Override
  public void producers(PartitionId partition, Consumer<Optional<List<ProducerPosition>>> done) {
    Transaction open = openFrom < 0 ? null : Transaction.newBuilder().setId("any").build();
    var producers =
        realm.logs.get(partition).nextSequences.entrySet().stream()
            .map(it -> new ProducerPosition(it.getKey(), 0, it.getValue() - 1, open, openFrom))
            .toList();
    answerOrHold(() -> done.accept(Optional.of(producers)));
  }

  @Override
  public void delete(Topic topic, Consumer<Reply> done) {
    realm.topics.remove(topic.getName());
    realm.catalogVersion++;
    realm.tellOfChange();
    done.accept(Replies.OK);
  }

  @Override
  public void confirm(Consumer<Reply> done) {
    confirmation.accept(done);
  }
}
