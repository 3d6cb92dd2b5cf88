package dev.baton.adopt.envoy;

import static org.apache.kafka.common.internals.Topic.isInternal;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.link.TopicSearch;
import dev.baton.adopt.report.LogComparisons;
import dev.baton.adopt.survey.KafkaSurvey;
import dev.baton.adopt.survey.Objections;
import dev.baton.adopt.survey.OwnListeners;
import dev.baton.adopt.survey.ServerConfigs;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Catalog;
import dev.baton.core.api.GroupFence;
import dev.baton.core.api.MovePlan;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.CutWindow;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.KafkaAnswer;
import dev.baton.core.proto.KafkaQuestion;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Upstream;
import dev.baton.groups.request.TopicIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of both sides. The envoy acts on it, and any node answers operators from it.
 */
public final class Outlook implements Adopter.KafkaSide {
  private static final long CHECKS_INTERVAL_MS = 250;
  private static final long SIZES_INTERVAL_MS = 10_000;

  private final Broker broker;
  private final Adopter adopter;
  private final KafkaCluster kafka;
  private final KafkaSurvey survey;
  private final LogComparisons logs;
  private final Function<KafkaPartition, Optional<Route>> groupRoutes;
  private final Optional<GroupFence> groupFence;
  private final OwnListeners listeners;
  private final Executor loop;
  private final LateChanges lateChanges = new LateChanges();
  private final PolledConfigs configs;
  private final CatalogLag lag;
  private final TopicSearch topicSearch;
  private Map<TopicPartition, Long> sizes = Map.of();
  private long sizesDueMs = Long.MIN_VALUE;
  private List<MovePlan.Check> ofCluster = List.of();
  private long checksDueMs = Long.MIN_VALUE;

  public Outlook(
      Broker broker,
      Adopter adopter,
      KafkaCluster kafka,
      KafkaSurvey survey,
      Function<KafkaPartition, Optional<Route>> groupRoutes,
      Optional<GroupFence> groupFence,
      OwnListeners listeners,
      Executor loop) {
    this.broker = broker;
    this.adopter = adopter;
    this.kafka = kafka;
    this.survey = survey;
    this.groupRoutes = groupRoutes;
    this.groupFence = groupFence;
    this.logs = new LogComparisons(broker, kafka, loop);
    this.listeners = listeners;
    this.loop = loop;
    configs = new PolledConfigs(broker.scheduler(), survey::configs, loop);
    lag =
        new CatalogLag(
            broker.scheduler(),
            broker.catalog(),
            configs,
            kafka::view,
            broker.topics()::nodesForNewTopics,
            listeners.haveLogins(),
            this::mayDelete,
            topic -> isAsClient() && FrontSteps.mayBeCut(topic, broker::route));
    topicSearch = new TopicSearch(kafka);
  }

  @Override
  public void ask(KafkaQuestion question, Consumer<Optional<KafkaAnswer>> done) {
    if (question.getKind() == KafkaQuestion.Kind.TOPICS_EXIST) {
      onLoop(findTopics(question.getTopicsList()), done);
      return;
    }
    Consumer<Boolean> answer =
        yes -> done.accept(Optional.of(KafkaAnswer.getDefaultInstance()).filter(_ -> yes));
    onLoop(
        question.getKind() == KafkaQuestion.Kind.REVOCATIONS_COPIED
            ? kafka.freshButForConfigs()
            : kafka.freshView(),
        fresh ->
            fresh.ifPresentOrElse(
                view -> lag.await(question.getKind(), view, answer), () -> answer.accept(false)));
  }

  private boolean mayDelete(Topic topic) {
    return !isAsClient()
        || FrontSteps.of(topic, broker::route).filter(FrontSteps::isDiscarded).isPresent();
  }

  private boolean isAsClient() {
    return Adoptions.isAsClient(broker.catalog().adoptedKafka());
  }

  private CompletableFuture<KafkaAnswer> findTopics(List<Integer> numbers) {
    var byId = new HashMap<Uuid, Integer>();
    for (int number : numbers) {
      Topic topic = broker.catalog().topic(number);
      if (topic != null) {
        byId.put(TopicIds.of(broker.catalog(), topic), number);
      }
    }
    return topicSearch
        .find(byId.keySet(), adopter.isControllerLost())
        .thenApply(
            found -> {
              var missing = new TreeSet<>(numbers);
              found.forEach(id -> missing.remove(byId.get(id)));
              return KafkaAnswer.newBuilder().addAllMissingTopics(missing).build();
            });
  }

  private <T> void onLoop(CompletableFuture<T> answer, Consumer<Optional<T>> done) {
    var _ =
        answer.whenComplete((it, _) -> loop.execute(() -> done.accept(Optional.ofNullable(it))));
  }

  @Override
  public Optional<String> whyNotCopied() {
    if (kafka.problem().isPresent()) {
      return kafka.problem();
    }
    KafkaView view = kafka.view();
    return lag.hasAllOf(view)
        ? Optional.empty()
        : Optional.of(
            configs.current(view).isKnown()
                ? "Kafka's topics, users and ACLs are still being copied"
                : "Kafka's brokers or controllers have not given their configs");
  }

  @Override
  public List<Integer> fencedNodes() {
    Brokers brokers = Brokers.of(kafka.view());
    return brokers.baton().stream()
        .filter(it -> answers() && !brokers.unfenced().contains(it))
        .toList();
  }

  @Override
  public void survey(List<PartitionId> taken, Consumer<Findings> done) {
    List<KafkaPartition> theirs = taken.stream().flatMap(it -> inKafka(it).stream()).toList();
    var _ =
        survey
            .configs()
            .thenAcceptBoth(
                survey.examine(theirs, broker.scheduler().wallClockMs()),
                (fresh, outcome) ->
                    loop.execute(
                        () -> {
                          sizes = outcome.bytes();
                          done.accept(findings(taken, theirs, fresh, outcome));
                        }));
  }

  @Override
  public void compare(
      PartitionId partition,
      long bytesPerSecond,
      BooleanSupplier isWanted,
      Consumer<Compared> done) {
    logs.compare(partition, bytesPerSecond, isWanted, done);
  }

  @Override
  public boolean answers() {
    return kafka.problem().isEmpty();
  }

  @Override
  public List<String> brokerAddresses() {
    return kafka.view().liveBrokers().stream()
        .map(it -> Utils.formatAddress(it.host(), it.port()))
        .toList();
  }

  @Override
  public Optional<String> whyNeeded() {
    KafkaView view = kafka.view();
    return whyNotCopied()
        .or(
            () ->
                Optional.of("Kafka's consumer groups are still being imported")
                    .filter(_ -> Adoptions.hasGroupsOnKafka(broker.catalog().adoptedKafka())))
        .or(
            () ->
                isAsClient()
                    ? uncopiedTopic(view)
                    : view.topicOnOwnBrokers().map(it -> "Kafka's brokers still keep " + it));
  }

  /** Where Baton's nodes are its brokers, Kafka has no coordinators left by then. */
  @Override
  public void findLateGroup(Consumer<Optional<String>> done) {
    groupFence
        .filter(_ -> !Adoptions.hasGroupsOnKafka(broker.catalog().adoptedKafka()))
        .ifPresentOrElse(it -> it.findLateGroup(done), () -> done.accept(Optional.empty()));
  }

  /** Kafka may hide it, or have made it under the name of one that Baton has kept. */
  private Optional<String> uncopiedTopic(KafkaView view) {
    return Stream.concat(
            view.polled().stream()
                .flatMap(it -> it.unreadable().keySet().stream())
                .filter(it -> broker.catalog().topic(it) == null),
            view.image().topics().topicsById().values().stream()
                .filter(it -> TopicIds.find(broker.catalog(), it.id()) == null)
                .map(TopicImage::name))
        .filter(it -> !isInternal(it))
        .findFirst()
        .map(
            it ->
                "Baton has no copy of Kafka's topic %s; see baton move plan, or delete it on Kafka"
                    .formatted(it));
  }

  @Override
  public Map<String, Long> digests() {
    return lateChanges.digests(kafka.view().image());
  }

  @Override
  public Optional<String> lateChange() {
    AdoptedKafka adopted = broker.catalog().adoptedKafka();
    KafkaView view = kafka.view();
    return adopted.getRetired()
            && !isAsClient()
            && adopted.getPropertiesCount() > 0
            && view.offset() >= adopted.getMetadataOffset()
        ? lateChanges.since(broker.catalog(), view)
        : Optional.empty();
  }

  @Override
  public boolean listsOwnBrokers() {
    KafkaView view = kafka.view();
    return kafka.problem().isEmpty()
        && !isAsClient()
        && !view.liveBrokers().isEmpty()
        && view.topicOnOwnBrokers().isEmpty();
  }

  @Override
  public long bytesOf(PartitionId partition) {
    if (broker.scheduler().nowMs() >= sizesDueMs) {
      sizesDueMs = broker.scheduler().nowMs() + SIZES_INTERVAL_MS;
      var _ = survey.sizes().thenAccept(fresh -> loop.execute(() -> sizes = fresh));
    }
    return inKafka(partition).map(it -> sizes.get(it.name())).orElse(0L);
  }

  @Override
  public Function<PartitionId, Optional<String>> obstacles() {
    if (kafka.problem().isPresent() || isAsClient()) {
      return _ -> kafka.problem();
    }
    var look = new Look(new Cuts(0));
    return partition ->
        inKafka(partition)
            .map(it -> look.compare(new TopicIdPartition(it.topicId(), it.name())))
            .map(it -> it.next() instanceof Step.Wait(String cause) ? cause : null);
  }

  /** A plan asks one node what stands against the move, and the others only this. */
  public Optional<String> unfitLogins() {
    KafkaView view = kafka.view();
    AdoptedKafka adopted = broker.catalog().adoptedKafka();
    if (isAsClient() && view.polled().isEmpty()) {
      return Optional.of("it has not read Kafka's ACLs");
    }
    ServerConfigs given = adopted.getRetired() ? ServerConfigs.UNKNOWN : configs.current(view);
    return given.isKnown() ? objections(view, given).toOwnSettings().findFirst() : Optional.empty();
  }

  Optional<String> objectionToCluster() {
    if (broker.scheduler().nowMs() >= checksDueMs) {
      KafkaView view = kafka.view();
      ofCluster = objections(view, configs.last(view)).toCluster();
      checksDueMs = broker.scheduler().nowMs() + CHECKS_INTERVAL_MS;
    }
    return ofCluster.stream()
        .filter(it -> it.result() == MovePlan.Result.BLOCKED)
        .map(MovePlan.Check::detail)
        .findFirst();
  }

  /** Of a fronted partition. Kafka, or the topic, may have changed since the plan. */
  Optional<String> objectionToCut(Topic topic, Route route) {
    KafkaView view = kafka.view();
    int replicas = inKafka(Routes.partition(route)).map(it -> it.replicas().size()).orElse(0);
    return objectionToCluster()
        .or(() -> objections(view, configs.last(view)).toTopic(topic).findFirst())
        .or(() -> adopter.misfit(topic, route, replicas));
  }

  CatalogLag lag() {
    return lag;
  }

  private Objections objections(KafkaView view, ServerConfigs given) {
    List<Integer> nodes = broker.nodes().stream().map(NodeInfo::getId).toList();
    return new Objections(view, given, listeners, broker.catalog(), nodes);
  }

  private Findings findings(
      List<PartitionId> taken,
      List<KafkaPartition> theirs,
      ServerConfigs fresh,
      KafkaSurvey.Outcome outcome) {
    Objections objections = objections(kafka.view(), fresh);
    List<Topic> topics =
        taken.stream()
            .map(PartitionId::topic)
            .distinct()
            .flatMap(it -> Optional.ofNullable(broker.catalog().topic(it)).stream())
            .toList();
    var checks = new ArrayList<>(objections.toCluster());
    checks.add(objections.toTopics(topics));
    checks.addAll(outcome.checks());
    checks.add(objections.toReplication(theirs));
    return new Findings(checks, byId(outcome.bytes()), byId(outcome.commitBytes()));
  }

  private Map<PartitionId, Long> byId(Map<TopicPartition, Long> byName) {
    var byId = new HashMap<PartitionId, Long>();
    byName.forEach(
        (name, value) ->
            Optional.ofNullable(broker.catalog().topic(name.topic()))
                .ifPresent(
                    it -> byId.put(new PartitionId(it.getNumber(), name.partition()), value)));
    return byId;
  }

  private Optional<KafkaPartition> inKafka(PartitionId partition) {
    Catalog catalog = broker.catalog();
    return Optional.ofNullable(catalog.topic(partition.topic()))
        .map(it -> kafka.view().partition(TopicIds.of(catalog, it), partition.index()));
  }

  /** Compares partitions with one view of Kafka. */
  final class Look {
    final KafkaView view = kafka.view();
    final Brokers brokers = Brokers.of(view);
    private final Objections objections = objections(view, configs.last(view));
    private final Map<Integer, Optional<String>> ofTopics = new HashMap<>();
    private final Cuts cuts;

    Look(Cuts cuts) {
      this.cuts = cuts;
    }

    /** See {@link TopicCut#due}. A partition of Kafka's internal topics goes by itself. */
    List<Comparison> due(TopicCut.Stage stage, TopicIdPartition id, Comparison seen) {
      Topic topic = counterpartOf(id);
      if (topic == null) {
        return List.of(seen);
      }
      Stream<Comparison> together =
          IntStream.range(0, topic.getFirstLegsCount())
              .filter(it -> CutWindow.groupOf(it) == CutWindow.groupOf(id.partition()))
              .boxed()
              .flatMap(
                  it ->
                      Stream.ofNullable(
                          compare(new TopicIdPartition(id.topicId(), it, id.topic()))));
      return TopicCut.due(
          stage, together.iterator(), it -> adopter.isToTake(Routes.partition(it.route())));
    }

    private @Nullable Topic counterpartOf(TopicIdPartition id) {
      return new RetiredTopics(view, broker.catalog()).counterpartOf(id.topicId(), id.topic());
    }

    /** Null if Kafka has no such partition. */
    @Nullable Comparison compare(TopicIdPartition id) {
      KafkaPartition theirs = view.partition(id.topicId(), id.partition());
      if (theirs == null) {
        return null;
      }
      Topic topic = counterpartOf(id);
      Route route =
          topic == null ? null : broker.route(new PartitionId(topic.getNumber(), id.partition()));
      if (topic == null || route == null) {
        int factor = theirs.replicas().size() - theirs.adding().size();
        Optional<Route> ofGroups = groupRoutes.apply(theirs);
        return new Comparison(
            ofGroups.orElse(Route.getDefaultInstance()),
            theirs,
            brokers,
            factor,
            ofGroups.flatMap(_ -> objectionToCluster()),
            cuts.joinedMs(id),
            cuts.electedMs(id));
      }
      Upstream upstream = route.getUpstream();
      Optional<String> objection =
          upstream.getCaughtUp() && upstream.getPhase() == Upstream.Phase.SHADOWING
              ? objectionToCluster()
                  .or(
                      () ->
                          ofTopics.computeIfAbsent(
                              topic.getNumber(), _ -> objections.toTopic(topic).findFirst()))
                  .or(() -> adopter.misfit(topic, route, brokers.ofKafka(theirs.replicas()).size()))
              : Optional.empty();
      return new Comparison(
          route,
          theirs,
          brokers,
          topic.getReplicas(),
          objection,
          cuts.joinedMs(id),
          cuts.electedMs(id));
    }
  }
}
