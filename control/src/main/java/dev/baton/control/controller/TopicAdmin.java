package dev.baton.control.controller;

import dev.baton.control.lifecycle.ProducerIds;
import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Placer;
import dev.baton.control.salvage.RecoveryJumps;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Sender;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Assignment;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.TopicTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates, changes and deletes topics. The node that a client asks does the placing. */
public final class TopicAdmin implements Broker.Topics {
  private static final long POLL_MS = 50;
  private static final long DELETE_TIMEOUT_MS = 30_000;
  private static final PartitionId ANY_DATA = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);

  private final Host host;
  private final CatalogCopy catalog;

  private final Placing placing;
  private final boolean copiesKafka;

  /** Shared by creations that overlap, as the routes do not show them yet. */
  private static final class Placing {
    final List<Consumer<Placer>> awaiting = new ArrayList<>();
    @Nullable Placer placer;
    int creating;
  }

  public TopicAdmin(Host host, CatalogCopy catalog) {
    this(host, catalog, new Placing(), /* copiesKafka= */ false);
  }

  private TopicAdmin(Host host, CatalogCopy catalog, Placing placing, boolean copiesKafka) {
    this.host = host;
    this.catalog = catalog;
    this.placing = placing;
    this.copiesKafka = copiesKafka;
  }

  /** The only one that changes anything until an adopted Kafka is retired, and no later. */
  public static TopicAdmin forKafka(Host host, CatalogCopy catalog) {
    return new TopicAdmin(host, catalog, new Placing(), /* copiesKafka= */ true);
  }

  /**
   * See {@link Adopter#createTopic}. A producer that Kafka has forgotten may go on at any sequence.
   */
  public void createLike(Topic model, int partitions, Consumer<Reply> done) {
    Topic.Builder topic =
        newTopic(model.getName(), model.getReplicas(), model.getConfigsMap())
            .setKafkaId(model.getKafkaId())
            .addFormerProducers(ProducerIds.OF_KAFKA);
    place(partitions, model.getReplicas(), List.of(), legs -> creation(topic, legs), done);
  }

  @Override
  public Broker.Topics onBehalfOf(Sender sender) {
    return new TopicAdmin(host, catalog.onBehalfOf(sender), placing, copiesKafka);
  }

  @Override
  public int nodesForNewTopics() {
    return new Placer(home(), host.directory()).replicas(ANY_DATA, Integer.MAX_VALUE);
  }

  @Override
  public void create(
      String name,
      int partitions,
      int replicas,
      Map<String, String> configs,
      Consumer<Reply> done) {
    Topic.Builder topic = newTopic(name, replicas, configs);
    place(partitions, replicas, List.of(), legs -> creation(topic, legs), done);
  }

  @Override
  public void createOn(
      List<List<Integer>> nodes,
      String name,
      int replicas,
      Map<String, String> configs,
      Consumer<Reply> done) {
    Topic.Builder topic =
        newTopic(name, replicas, configs).putAllAssignments(assignments(0, nodes));
    place(nodes.size(), replicas, nodes, legs -> creation(topic, legs), done);
  }

  @Override
  public void grow(Topic topic, int partitions, Consumer<Reply> done) {
    int more = partitions - topic.getFirstLegsCount();
    place(more, topic.getReplicas(), List.of(), growth(topic, List.of()), done);
  }

  @Override
  public void growOn(List<List<Integer>> nodes, Topic topic, Consumer<Reply> done) {
    place(nodes.size(), topic.getReplicas(), nodes, growth(topic, nodes), done);
  }

  @Override
  public void configure(
      Topic topic, Map<String, String> set, List<String> unset, Consumer<Reply> done) {
    var configure =
        CatalogChange.Configure.newBuilder()
            .setTopic(topic.getNumber())
            .putAllSet(set)
            .addAllUnset(unset);
    write(CatalogChange.newBuilder().setConfigureTopic(configure), done);
  }

  @Override
  public void configureRealm(Map<String, String> set, List<String> unset, Consumer<Reply> done) {
    var configure = CatalogChange.Configure.newBuilder().putAllSet(set).addAllUnset(unset);
    write(CatalogChange.newBuilder().setConfigureRealm(configure), done);
  }

  @Override
  public void delete(Topic topic, Consumer<Reply> done) {
    long deadlineMs = host.scheduler().nowMs() + DELETE_TIMEOUT_MS;
    write(
        CatalogChange.newBuilder().setDeleteTopic(topic.getNumber()),
        Replies.then(_ -> awaitPurge(topic, deadlineMs, done), done));
  }

  @Override
  public void confirm(Consumer<Reply> done) {
    catalog.confirm(done);
  }

  private void write(CatalogChange.Builder change, Consumer<Reply> done) {
    if (Adoptions.isUnderWay(catalog.adoptedKafka()) == copiesKafka) {
      catalog.change(change, done);
    } else {
      done.accept(
          Replies.refused("Kafka decides topics and configs until it is retired, and no longer"));
    }
  }

  private Topic.Builder newTopic(String name, int replicas, Map<String, String> configs) {
    return Topic.newBuilder()
        .setName(name)
        .setReplicas(replicas)
        .putAllConfigs(configs)
        .setCreatedAtMs(host.scheduler().wallClockMs())
        .setNonce(host.random().nextLong());
  }

  private CatalogChange.Builder creation(Topic.Builder topic, List<Leg> legs) {
    return CatalogChange.newBuilder().setCreateTopic(topic.addAllFirstLegs(leapt(legs, false)));
  }

  private Function<List<Leg>, CatalogChange.Builder> growth(
      Topic topic, List<List<Integer>> named) {
    boolean mustLeap = RecoveryJumps.predatesLeap(topic, catalog.content());
    var grow =
        CatalogChange.Grow.newBuilder()
            .setTopic(topic.getNumber())
            .setFromPartitions(topic.getFirstLegsCount())
            .putAllAssignments(assignments(topic.getFirstLegsCount(), named));
    return legs ->
        CatalogChange.newBuilder()
            .setGrowTopic(grow.addAllFirstLegs(aboveKafka(topic, leapt(legs, mustLeap))));
  }

  /**
   * A retired Kafka gives them leader epochs too, and clients ignore Baton's if those are lower.
   */
  private List<Leg> aboveKafka(Topic topic, List<Leg> legs) {
    return copiesKafka || topic.getKafkaId().isEmpty()
        ? legs
        : legs.stream()
            .map(leg -> leg.toBuilder().setFirstEpoch(Adoptions.EPOCH_LEAP).build())
            .toList();
  }

  /** They keep the balancer off partitions that begin on the nodes which an operator has named. */
  private Map<Integer, Assignment> assignments(int firstIndex, List<List<Integer>> named) {
    var assignments = new TreeMap<Integer, Assignment>();
    for (List<Integer> nodes : named) {
      assignments.put(
          firstIndex + assignments.size(),
          Assignment.newBuilder()
              .addAllNodes(nodes)
              .setState(Assignment.State.DONE)
              .setSinceMs(host.scheduler().wallClockMs())
              .build());
    }
    return assignments;
  }

  private List<Leg> leapt(List<Leg> legs, boolean must) {
    Leg first = RecoveryJumps.firstLeg(catalog.content());
    return must || first.getNumber() > 1
        ? legs.stream().map(leg -> leg.toBuilder().mergeFrom(first).build()).toList()
        : legs;
  }

  private void awaitPurge(Topic topic, long deadlineMs, Consumer<Reply> done) {
    if (catalog.content().topics().isPurged(topic.getNumber())) {
      done.accept(Replies.OK);
    } else if (host.scheduler().nowMs() > deadlineMs) {
      done.accept(
          Replies.of(
              Status.OUTCOME_UNKNOWN,
              "some partitions cannot be deleted until they have a leader"));
    } else {
      host.scheduler().after(POLL_MS, () -> awaitPurge(topic, deadlineMs, done));
    }
  }

  /** {@code named} is empty, or else has the nodes of each partition. */
  private void place(
      int partitions,
      int replicas,
      List<List<Integer>> named,
      Function<List<Leg>, CatalogChange.Builder> change,
      Consumer<Reply> done) {
    if (partitions < 1 || partitions > TopicTable.MAX_PARTITIONS) {
      done.accept(
          Replies.refused(
              "add from 1 to " + TopicTable.MAX_PARTITIONS + " partitions, not " + partitions));
      return;
    }
    placing.creating++;
    withPlacer(
        counted ->
            seat(
                counted,
                partitions,
                replicas,
                named,
                change,
                reply -> {
                  placing.placer = --placing.creating == 0 ? null : placing.placer;
                  done.accept(reply);
                }));
  }

  private String home() {
    return MoveScope.home(catalog.content(), host.routes());
  }

  /** Creations may overlap for so long that a move or a change of nodes falls in between. */
  private void withPlacer(Consumer<Placer> action) {
    if (placing.placer != null && placing.placer.isCurrentFor(home())) {
      action.accept(placing.placer);
      return;
    }
    placing.awaiting.add(action);
    if (placing.awaiting.size() == 1) {
      var fresh = new Placer(home(), host.directory());
      fresh.countAll(
          host,
          () -> {
            fresh.dealEvenly();
            placing.placer = fresh;
            List<Consumer<Placer>> actions = List.copyOf(placing.awaiting);
            placing.awaiting.clear();
            actions.forEach(each -> each.accept(fresh));
          });
    }
  }

  private void seat(
      Placer counted,
      int partitions,
      int replicas,
      List<List<Integer>> named,
      Function<List<Leg>, CatalogChange.Builder> change,
      Consumer<Reply> done) {
    String home = counted.cluster();
    int count = counted.replicas(ANY_DATA, replicas);
    if (replicas > count && replicas > Placer.DEFAULT_REPLICAS) {
      done.accept(
          Replies.refused("cluster " + home + " has too few nodes for " + replicas + " replicas"));
      return;
    }
    long wave = catalog.content().move().getWave();
    var legs = new ArrayList<Leg>();
    Slices.run(
        host.scheduler(),
        IntStream.range(0, partitions).iterator(),
        index -> {
          IntFunction<@Nullable Member> incarnation =
              node -> host.directory().participant(node, ANY_DATA);
          Leg leg =
              named.isEmpty()
                  ? counted.firstLeg(count, incarnation)
                  : counted.firstLegOn(named.get(index), incarnation);
          if (leg != null) {
            legs.add(
                leg.toBuilder()
                    .setWave(wave)
                    .setUpstream(copiesKafka)
                    .setFronted(copiesKafka && Adoptions.isAsClient(catalog.adoptedKafka()))
                    .build());
          }
        },
        () -> {
          if (legs.size() == partitions) {
            write(change.apply(legs), done);
          } else {
            done.accept(Replies.of(Status.NOT_YET, "too few nodes of cluster " + home + " are up"));
          }
        });
  }
}
