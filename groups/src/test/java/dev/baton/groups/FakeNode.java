package dev.baton.groups;

import dev.baton.core.api.Access;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Broker.Reading;
import dev.baton.core.api.Broker.Watch;
import dev.baton.core.api.Catalog;
import dev.baton.core.api.DiskUsage;
import dev.baton.core.api.GroupShard;
import dev.baton.core.api.Reassignments;
import dev.baton.core.api.Sender;
import dev.baton.core.api.SourceGroups;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.AccessState;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.AccessTable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One node's view of a {@link FakeRealm}. */
final class FakeNode implements Broker {
  final GroupApi api;

  /** How long this node's calls to data partitions take to arrive. */
  long dataDelayMs = 1;

  /** A term that this node still believes in. */
  FakeShard.Term staleTerm;

  /** Whether the catalog here changes only when it is confirmed. */
  boolean lagging;

  /** Whether a coordinator's next reply is lost, which this node finds out 100 ms later. */
  boolean losesNextReply;

  /** Routes change silently, unless a test calls this. */
  Consumer<PartitionId> routeListener;

  /** Whether this node can reach no coordinator. */
  boolean cutOff;

  boolean knowsOfCut;

  boolean vacating;
  int dataCalls;
  Request lastShardCall;
  int accepted;
  SourceGroups sourceGroups;

  private final FakeRealm realm;
  private final NodeInfo self;
  private final AccessTable access = new AccessTable(AccessState.getDefaultInstance());
  private Catalog catalog =
      new Copy(Map.of(), 0, Map.of(), access, AdoptedKafka.getDefaultInstance());

  private record Copy(
      Map<String, String> realmConfigs,
      long version,
      Map<String, Topic> byName,
      Access access,
      AdoptedKafka adoptedKafka)
      implements Catalog {
    @Override
    public long realmId() {
      return 77;
    }

    @Override
    public Collection<Topic> topics() {
      return byName.values();
    }

    @Override
    public Topic topic(String name) {
      return byName.get(name);
    }

    @Override
    public Topic topic(int number) {
      return topics().stream().filter(t -> t.getNumber() == number).findAny().orElse(null);
    }
  }

  FakeNode(FakeRealm realm, int id, String cluster) {
    this.realm = realm;
    self =
        NodeInfo.newBuilder()
            .setId(id)
            .setCluster(cluster)
            .setKafkaAddress("node" + id + ":9092")
            .build();
    api = new GroupApi(this);
  }

  void catchUp() {
    catalog =
        new Copy(
            Map.copyOf(realm.configs),
            realm.catalogVersion,
            Map.copyOf(realm.topics),
            access,
            realm.kafka.build());
  }

  @Override
  public void call(PartitionId partition, Request request, Consumer<Reply> done) {
    if (partition.isData()) {
      dataCalls++;
      if (scheduler().nowMs() + 2_000 < realm.partitionsOpenAtMs) {
        scheduler().after(2_000, () -> done.accept(Replies.of(Status.NO_LEADER)));
        return;
      }
      scheduler().after(dataDelayMs, () -> done.accept(realm.apply(partition, request)));
    } else if (realm.shardsDown || cutOff) {
      scheduler().after(2_000, () -> done.accept(Replies.of(Status.NO_LEADER)));
    } else {
      lastShardCall = request;
      ask(
          term(partition).coordinator,
          request,
          reply -> {
            if (reply.getStatus() == Status.NO_LEADER) {
              scheduler().after(1, () -> call(partition, request, done));
            } else if (losesNextReply) {
              losesNextReply = false;
              scheduler().after(100, () -> done.accept(Replies.of(Status.OUTCOME_UNKNOWN)));
            } else {
              done.accept(reply);
            }
          });
    }
  }

  private static void ask(
      GroupShard.Coordinator coordinator, Request request, Consumer<Reply> done) {
    if (request.hasResolve()) {
      coordinator.resolve(request.getResolve(), done);
    } else {
      coordinator.handle(request.getGroup(), done);
    }
  }

  @Override
  public GroupShard.Coordinator coordinator(PartitionId shard) {
    FakeShard.Term term = term(shard);
    boolean here = equals(term.broker()) && !term.closed && !realm.shardsDown && !cutOff;
    return here && !losesNextReply ? term.coordinator : null;
  }

  private FakeShard.Term term(PartitionId shard) {
    return staleTerm != null && !staleTerm.closed && staleTerm.index() == shard.index()
        ? staleTerm
        : realm.shard(shard).current();
  }

  @Override
  public SourceGroups sourceGroups() {
    return sourceGroups;
  }

  @Override
  public HistoryHolders holders() {
    return new HistoryHolders();
  }

  @Override
  public Route route(PartitionId shard) {
    if (api == null) {
      return null;
    }
    if (shard.isData()) {
      return Route.newBuilder().setLeaderEpoch(realm.partitionEpoch).build();
    }
    FakeShard.Term term = term(shard);
    return Route.newBuilder()
        .setLeader(term.broker().self.getId())
        .setLeaderEpoch(term.epoch())
        .setOpen(true)
        .build();
  }

  @Override
  public Reassignments reassignments(Sender sender) {
    throw unused();
  }

  @Override
  public void producers(PartitionId partition, Consumer<Optional<List<ProducerPosition>>> done) {
    throw unused();
  }

  @Override
  public Topics topics() {
    return new Topics() {
      @Override
      public Topics onBehalfOf(Sender sender) {
        throw unused();
      }

      @Override
      public int nodesForNewTopics() {
        throw unused();
      }

      @Override
      public void confirm(Consumer<Reply> done) {
        scheduler()
            .after(
                1,
                () -> {
                  if (!realm.catalogDown) {
                    catchUp();
                  }
                  done.accept(realm.catalogDown ? Replies.of(Status.NO_LEADER) : Replies.OK);
                });
      }

      @Override
      public void create(
          String name, int count, int replicas, Map<String, String> configs, Consumer<Reply> done) {
        throw unused();
      }

      @Override
      public void grow(Topic topic, int partitions, Consumer<Reply> done) {
        throw unused();
      }

      @Override
      public void configure(
          Topic topic, Map<String, String> set, List<String> unset, Consumer<Reply> done) {
        throw unused();
      }

      @Override
      public void configureRealm(
          Map<String, String> set, List<String> unset, Consumer<Reply> done) {
        throw unused();
      }

      @Override
      public void createOn(
          List<List<Integer>> nodes,
          String name,
          int replicas,
          Map<String, String> configs,
          Consumer<Reply> done) {
        throw unused();
      }

      @Override
      public void growOn(List<List<Integer>> nodes, Topic topic, Consumer<Reply> done) {
        throw unused();
      }

      @Override
      public void delete(Topic topic, Consumer<Reply> done) {
        throw unused();
      }
    };
  }

  @Override
  public NodeInfo self() {
    return self;
  }

  @Override
  public Scheduler scheduler() {
    return realm.clock;
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public NodeInfo broker(int id) {
    return brokers().stream().filter(node -> node.getId() == id).findAny().orElse(null);
  }

  @Override
  public List<NodeInfo> brokers() {
    return realm.serving.stream().map(FakeNode::self).toList();
  }

  @Override
  public List<NodeInfo> sheddingBrokers() {
    return realm.shedding.stream().map(FakeNode::self).toList();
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
  public boolean isVacating() {
    return vacating;
  }

  @Override
  public NodeInfo node(int id) {
    return Stream.of(realm.one, realm.two, realm.three)
        .map(FakeNode::self)
        .filter(info -> info.getId() == id)
        .findFirst()
        .orElse(null);
  }

  @Override
  public boolean isSilent(int node) {
    return false;
  }

  @Override
  public boolean isStarved() {
    return false;
  }

  @Override
  public void onUrgentChange(Runnable listener) {}

  @Override
  public boolean isCutOff() {
    return knowsOfCut;
  }

  @Override
  public void audit(OperatorAction action, Consumer<Reply> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void diskUsage(Consumer<DiskUsage> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void changeAccess(AccessChange change, Sender sender, Consumer<Reply> done) {
    done.accept(access.apply(change));
  }

  @Override
  public void bindDenials(Consumer<Reply> done) {
    throw unused();
  }

  @Override
  public OptionalLong nextProducerId() {
    return OptionalLong.of(++realm.lastProducerId);
  }

  @Override
  public long endOffset(PartitionId partition) {
    throw unused();
  }

  @Override
  public void read(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    throw unused();
  }

  @Override
  public void readByTime(
      PartitionId partition, long offset, long time, ReadMemory memory, Consumer<Reading> done) {
    throw unused();
  }

  @Override
  public Watch watch(PartitionId partition, Watcher watcher) {
    throw unused();
  }

  @Override
  public List<NodeInfo> nodes() {
    throw unused();
  }

  @Override
  public List<Integer> departedNodes() {
    throw unused();
  }

  @Override
  public Collection<Route> routes() {
    throw unused();
  }

  @Override
  public long startOffset(PartitionId partition) {
    throw unused();
  }

  @Override
  public Watch watchRoutes(Consumer<PartitionId> listener) {
    routeListener = listener;
    return () -> {};
  }

  @Override
  public void setDependentClients(int connections) {
    throw unused();
  }

  @Override
  public void setLeaseLapsed(boolean lapsed) {
    throw unused();
  }

  private static AssertionError unused() {
    return new AssertionError("Groups have no use for this");
  }
}
