package dev.baton.adopt.importer;

import static org.apache.kafka.common.internals.Topic.GROUP_METADATA_TOPIC_NAME;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaRelay;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Sender;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Selection;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import dev.baton.groups.adopted.PageWriter;
import dev.baton.groups.proto.ImportPage;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/**
 * Takes Kafka's consumer groups, once no partition can go back. It runs beside the envoy. The
 * catalog records the release, and each partition of {@code __consumer_offsets} whose {@link
 * GroupCut} has ended.
 */
public final class GroupImport implements AutoCloseable {
  private static final long TICK_MS = 50;

  /** Until the release, as a look may take in every route. */
  private static final long IDLE_TICK_MS = 1_000;

  private static final short SINGLE_FIND_VERSION = 3;

  private final Broker broker;
  private final Adopter adopter;
  private final KafkaCluster kafka;
  private final KafkaRelay relay;
  private final Context context;
  private final GroupCutQueue cuts;
  private boolean closed;

  /** Call it on the protocol loop. It shares the importer's connections. */
  public GroupImport(
      Broker broker, Adopter adopter, KafkaCluster kafka, KafkaRelay relay, Importer importer) {
    this.broker = broker;
    this.adopter = adopter;
    this.kafka = kafka;
    this.relay = relay;
    context = importer.context();
    cuts =
        new GroupCutQueue(
            it ->
                new GroupCut(
                    context.scheduler,
                    context.kafka,
                    new IsrRules(context, shard(it)),
                    new Shards(it)));
    broker.scheduler().soon(this::tick);
  }

  /**
   * The route by which the envoy steers a partition of {@code __consumer_offsets} as it does any
   * other, once groups have been released. It borrows a shard's seats, so the nodes that Kafka
   * names as coordinators are spread, repaired and drained as the shards are.
   */
  public Optional<Route> routeOf(KafkaPartition partition) {
    AdoptedKafka adopted = broker.catalog().adoptedKafka();
    Route seats = broker.route(shard(partition.index()));
    if (seats == null
        || !partition.topic().equals(GROUP_METADATA_TOPIC_NAME)
        || adopted.getGroupPartitions() == 0) {
      return Optional.empty();
    }
    boolean imported = adopted.getImportedGroupPartitionsList().contains(partition.index());
    GroupCut cut = cuts.running(partition.index());
    var upstream =
        Upstream.newBuilder()
            .setPhase(imported ? Upstream.Phase.ADOPTED : Upstream.Phase.SHADOWING)
            .setWish(Upstream.Wish.newBuilder().setOnBaton(true).setReleased(imported))
            .setCaughtUp(cut != null && cut.isReady());
    // The envoy elects only in the epoch that the route has.
    int epoch = cut == null || cut.allowsElection() ? partition.leaderEpoch() : -1;
    return Optional.of(seats.toBuilder().setLeaderEpoch(epoch).setUpstream(upstream).build());
  }

  /** What keeps some groups on Kafka. Only the envoy's node knows. */
  public Optional<String> obstacle() {
    return cuts.obstacle();
  }

  /** Becomes true once each cut that is now under way has ended, or has been cancelled. */
  public BooleanSupplier endOfPresentCuts() {
    List<Integer> present = left().stream().filter(this::isBeingCut).toList();
    return () -> left().stream().filter(present::contains).noneMatch(this::isBeingCut);
  }

  private List<Integer> left() {
    AdoptedKafka adopted = broker.catalog().adoptedKafka();
    return IntStream.range(0, adopted.getGroupPartitions())
        .filter(it -> !adopted.getImportedGroupPartitionsList().contains(it))
        .boxed()
        .toList();
  }

  private boolean isBeingCut(int index) {
    KafkaPartition seen = new Shards(index).partition();
    return seen != null && seen.replicas().stream().anyMatch(kafka.view()::isBaton);
  }

  private boolean isClosed(int index) {
    KafkaPartition seen = new Shards(index).partition();
    return seen != null && kafka.view().isBaton(seen.leader());
  }

  @Override
  public void close() {
    closed = true;
    cuts.stop();
  }

  private void tick() {
    AdoptedKafka adopted = broker.catalog().adoptedKafka();
    if (closed || !Adoptions.hasGroupsOnKafka(adopted)) {
      cuts.stop();
      return;
    }
    boolean released = adopted.getGroupPartitions() > 0;
    broker.scheduler().after(released ? TICK_MS : IDLE_TICK_MS, this::tick);
    if (!adopter.isEnvoy()) {
      cuts.stop();
    } else if (released) {
      cuts.advance(left(), this::isClosed);
    } else if (kafka.problem().isEmpty() && areAllRecordsReleased()) {
      release();
    }
  }

  private boolean areAllRecordsReleased() {
    Move move = adopter.move();
    return move.getFrom().equals(Adoptions.KAFKA)
        && move.getState() == Move.State.RUNNING
        && Selection.isEverything(move)
        && !move.getHold()
        && broker.catalog().topics().stream()
            .flatMap(
                topic ->
                    IntStream.range(0, topic.getFirstLegsCount())
                        .mapToObj(index -> new PartitionId(topic.getNumber(), index)))
            .allMatch(this::isReleased);
  }

  private boolean isReleased(PartitionId partition) {
    Route route = broker.route(partition);
    return route != null && route.getUpstream().getWish().getReleased();
  }

  /**
   * Kafka creates the topic when it is first asked for a coordinator. If that were left until after
   * the retirement, its brokers would coordinate groups beside Baton.
   */
  private void release() {
    TopicImage topic = kafka.view().image().topics().getTopic(GROUP_METADATA_TOPIC_NAME);
    if (topic == null) {
      var _ =
          relay.send(
              new FindCoordinatorRequestData().setKey("baton"), SINGLE_FIND_VERSION, Sender.SELF);
    } else {
      int count = topic.partitions().size();
      adopter.change(AdoptionChange.newBuilder().setReleaseGroupPartitions(count).build(), _ -> {});
    }
  }

  private static PartitionId shard(int index) {
    return new PartitionId(PartitionId.GROUPS_TOPIC, index % PartitionId.GROUP_SHARDS);
  }

  private final class Shards implements GroupCut.Target {
    private final int index;

    Shards(int index) {
      this.index = index;
    }

    @Override
    public @Nullable KafkaPartition partition() {
      KafkaView view = kafka.view();
      TopicImage topic = view.image().topics().getTopic(GROUP_METADATA_TOPIC_NAME);
      return topic == null ? null : view.partition(topic.id(), index);
    }

    /** After the lock there is no way back, so groups stay on Kafka while a page would wait. */
    @Override
    public List<List<ImportPage>> sort(OffsetsLog log) {
      if (kafka.view().allowsUncleanElection(GROUP_METADATA_TOPIC_NAME)) {
        throw new KafkaException("it has unclean.leader.election.enable on");
      }
      var pages = ImportPages.of(log, index, kafka.view(), broker.catalog());
      IntStream.range(0, pages.size()).forEach(it -> requireLeader(shard(it)));
      pages.stream()
          .flatMap(List::stream)
          .flatMap(page -> page.getGroupsList().stream())
          .flatMap(group -> group.getOffsetsList().stream())
          .forEach(offset -> requireLeader(PartitionId.unpack(offset.getPartition())));
      return pages;
    }

    private void requireLeader(PartitionId partition) {
      Route route = broker.route(partition);
      if (route == null || broker.isSilent(route.getLeader())) {
        throw new KafkaException("Baton's partition " + partition + " has no leader");
      }
    }

    @Override
    public boolean hasOldCoordinator() {
      return kafka.view().hasOldCoordinator();
    }

    @Override
    public void reserve(ImportPage page, Consumer<Reply> done) {
      PageWriter.reserve(broker, page, done);
    }

    @Override
    public void store(int shard, ImportPage page, Consumer<Reply> done) {
      broker.call(shard(shard), PageWriter.request(page), done);
    }

    @Override
    public void finish(Consumer<Reply> done) {
      adopter.change(AdoptionChange.newBuilder().setImportedGroupPartition(index).build(), done);
    }

    @Override
    public String toString() {
      return GROUP_METADATA_TOPIC_NAME + "-" + index;
    }
  }
}
