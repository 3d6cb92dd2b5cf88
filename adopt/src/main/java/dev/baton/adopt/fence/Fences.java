package dev.baton.adopt.fence;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaRelay;
import dev.baton.adopt.link.KafkaSettings;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupFence;
import dev.baton.core.api.WriterFence;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.GroupOrder;
import dev.baton.core.proto.Reply;
import dev.baton.groups.adopted.SourceGate;
import dev.baton.groups.proto.SourceCall;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One node's fences on Kafka. Create it on the protocol loop. Its links close with the cluster. */
public final class Fences implements AutoCloseable {
  /** The protocol type under which Baton is a member of the groups that it holds on Kafka. */
  public static final String GROUP_PROTOCOL = GroupMember.PROTOCOL;

  private final Broker broker;
  private final Adopter adopter;
  private final LinkedGroups coordinators;
  private final AclFence writers;
  private final AclRequests aclRequests;
  private final GroupOrders groups;

  public Fences(Broker broker, Adopter adopter, KafkaCluster kafka, Executor loop) {
    this.broker = broker;
    this.adopter = adopter;
    var relay = new KafkaRelay(kafka);
    coordinators = new LinkedGroups(kafka, relay, loop);
    broker.setSourceGroups(coordinators);
    var acls = new LinkedAcls(broker, adopter, kafka, relay, loop);
    aclRequests = new AclRequests(acls, loop);
    writers = new AclFence(acls, broker.scheduler(), new SplittableRandom());
    groups = new GroupOrders(new Realm(), broker.scheduler()::nowMs);
  }

  /** Baton's own on Kafka, if the settings show it. A fence must spare that. */
  public static Optional<String> principalOf(KafkaSettings settings) {
    return LinkedAcls.principalOf(settings.forBrokers());
  }

  public WriterFence writers() {
    return writers;
  }

  public AclRequests aclRequests() {
    return aclRequests;
  }

  public GroupFence groups() {
    return groups;
  }

  /** Of a group that this node coordinates, and that has clients on both sides. */
  public Optional<String> groupTrouble() {
    return coordinators.firstNote();
  }

  @Override
  public void close() {
    writers.stop();
    broker.setSourceGroups(null);
  }

  private final class Realm implements GroupOrders.Sides {
    @Override
    public GroupOrder order() {
      return broker.catalog().adoptedKafka().getGroupOrder();
    }

    @Override
    public void order(GroupOrder order, Consumer<Reply> done) {
      adopter.change(AdoptionChange.newBuilder().setOrderGroups(order).build(), done);
    }

    @Override
    public void ask(PartitionId shard, SourceCall.Builder call, Consumer<Reply> done) {
      call.setCatalogVersion(broker.catalog().version());
      broker.call(shard, SourceGate.request(call.build()), done);
    }

    @Override
    public boolean keepsBackups() {
      return broker.catalog().featureLevel() >= FeatureLevel.OFFSET_BACKUPS;
    }

    @Override
    public CompletableFuture<GroupOrders.Listing> listOnKafka() {
      return coordinators.list();
    }
  }
}
