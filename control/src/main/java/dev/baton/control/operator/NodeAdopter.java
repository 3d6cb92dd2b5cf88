package dev.baton.control.operator;

import dev.baton.control.controller.TopicAdmin;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.lifecycle.ClusterBootstrap;
import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Drainer;
import dev.baton.control.placement.HealthGate;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.KafkaOracle;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.SourceKafka;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.AdoptedProperties;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.KafkaNotes;
import dev.baton.core.proto.KafkaQuestion;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** One node's {@link Adopter}. */
final class NodeAdopter implements Adopter {

  /** A look at the gates takes in every route. */
  private static final long GATE_MS = 250;

  private final Host host;
  private final CatalogCopy catalog;
  private final ClusterBootstrap bootstrap;
  private final TopicAdmin topics;
  private final Inquiries inquiries;
  private final KafkaReach reach;
  private final Drainer drainer;
  private KafkaNotes notes = KafkaNotes.getDefaultInstance();
  private MoveScope scope = new MoveScope(Move.getDefaultInstance());
  private boolean isGateOpen;
  private long gateDueMs = Long.MIN_VALUE;
  private long gatedNonce;
  private Optional<KafkaSide> side = Optional.empty();

  NodeAdopter(
      Host host,
      CatalogCopy catalog,
      ClusterBootstrap bootstrap,
      Inquiries inquiries,
      Drainer drainer) {
    this.drainer = drainer;
    this.inquiries = inquiries;
    this.host = host;
    this.catalog = catalog;
    this.bootstrap = bootstrap;
    topics = TopicAdmin.forKafka(host, catalog);
    reach = new KafkaReach(host, inquiries);
    catalog.setKafka(reach);
  }

  @Override
  public void init(AdoptedKafka kafka, Consumer<Reply> done) {
    if (catalog.realmId() == 0) {
      bootstrap.adopt(kafka, Replies.then(_ -> withSide(done, _ -> done.accept(Replies.OK)), done));
      return;
    }
    AdoptedKafka known = catalog.adoptedKafka();
    if (!known.getClusterId().equals(kafka.getClusterId())) {
      done.accept(
          Replies.refused(
              "cluster %s has been started, and not to adopt this Kafka; that takes a new cluster"
                  .formatted(host.cluster())));
    } else if (known.getAsClient() != kafka.getAsClient()) {
      done.accept(
          Replies.refused(
              "%s must stay %s; the other way takes a new cluster"
                  .formatted(AdoptedProperties.AS, known.getAsClient() ? "client" : "brokers")));
    } else if (!known.getListener().equals(kafka.getListener())) {
      done.accept(
          Replies.refused(
              "bootstrap.servers must stay at Kafka's listener " + known.getListener()));
    } else if (known.getRetired()) {
      done.accept(Replies.OK);
    } else if (known.getPropertiesMap().equals(kafka.getPropertiesMap())) {
      withSide(done, _ -> done.accept(Replies.OK));
    } else {
      var properties = AdoptionChange.Properties.newBuilder().putAllAll(kafka.getPropertiesMap());
      change(AdoptionChange.newBuilder().setSetProperties(properties).build(), done);
    }
  }

  @Override
  public Move move() {
    return catalog.content().move();
  }

  @Override
  public Broker.Topics topics() {
    return topics;
  }

  @Override
  public void createTopic(Topic topic, int partitions, Consumer<Reply> done) {
    topics.createLike(topic, partitions, done);
  }

  @Override
  public void change(AdoptionChange change, Consumer<Reply> done) {
    catalog.change(CatalogChange.newBuilder().setAdoption(change), done);
  }

  @Override
  public void attach(KafkaSide attached) {
    side = Optional.of(attached);
    inquiries.setKafka(attached);
  }

  @Override
  public void attach(SourceKafka source) {
    catalog.setSource(source);
  }

  @Override
  public boolean allowsCuts() {
    Move move = move();
    if (host.scheduler().nowMs() >= gateDueMs || gatedNonce != move.getNonce()) {
      gateDueMs = host.scheduler().nowMs() + GATE_MS;
      gatedNonce = move.getNonce();
      isGateOpen =
          HealthGate.check(host, move, Survey.of(catalog.content(), host.routes())).isEmpty();
    }
    return isGateOpen && move.getState() == Move.State.RUNNING;
  }

  @Override
  public boolean isToTake(PartitionId partition) {
    scope = scope.move().equals(move()) ? scope : new MoveScope(move());
    Topic topic = catalog.topic(partition.topic());
    Route route = host.routes().get(partition);
    return move().getState() == Move.State.RUNNING
        && topic != null
        && route != null
        && scope.isToTake(new Survey.Item(partition, topic, route));
  }

  @Override
  public Optional<String> misfit(Topic topic, Route route, int replicas) {
    List<Integer> members = Routes.nodes(route.getLeg());
    if (move().getKeepsReplicas() && members.size() < replicas) {
      return Optional.of(
          "it would have %d replicas in place of %d; to move anyway, repeat move start with --accept replication"
              .formatted(members.size(), replicas));
    }
    return members.stream()
        .flatMap(node -> Stream.ofNullable(host.directory().nodeState(node)))
        .map(NodeState::getLargestBatch)
        .filter(limit -> limit > 0)
        .min(Long::compare)
        .flatMap(limit -> KafkaFit.oversizedBatch(topic, limit));
  }

  @Override
  public void report(KafkaNotes latest) {
    notes = latest;
    reach.publish(latest, Adoptions.isUnderWay(catalog.adoptedKafka()));
    drainer.reconsider();
  }

  @Override
  public boolean isEnvoy() {
    return reach.envoy() == host.node();
  }

  @Override
  public boolean isControllerLost() {
    return reach.followers().isEmpty();
  }

  @Override
  public boolean leadsOutOfReach(int node) {
    return !host.directory().isUp(node)
        && host.routes().all().stream()
            .anyMatch(
                it ->
                    it.getLeader() == node && !it.getDeleted() && host.directory().wayTo(it) != 0);
  }

  /** Another node that follows Kafka's metadata, if there is one. */
  Optional<Integer> otherFollower() {
    return reach.followers().stream().filter(it -> it != host.node()).findFirst();
  }

  Optional<KafkaSide> side() {
    return side;
  }

  List<RealmStatus.Problem> problems() {
    boolean isAsClient = Adoptions.isAsClient(catalog.adoptedKafka());
    if (Adoptions.isUnderWay(catalog.adoptedKafka())) {
      return Stream.concat(
              reach.problems(isAsClient),
              isAsClient
                  ? FrontReview.of(catalog.content(), host.routes()).problems()
                  : fencedNodes())
          .toList();
    }
    Stream<RealmStatus.Problem> late =
        side.flatMap(KafkaSide::lateChange).stream()
            .map(
                it ->
                    new RealmStatus.Problem(
                        Adoptions.KAFKA, it, "make that change on Baton too, and then stop Kafka"));
    return Stream.concat(late, reach.problemsOfRetired()).toList();
  }

  private Stream<RealmStatus.Problem> fencedNodes() {
    return side.stream()
        .flatMap(it -> it.fencedNodes().stream())
        .filter(node -> host.directory().isUp(node) && !host.directory().isDraining(node))
        .map(
            node ->
                new RealmStatus.Problem(
                    "node " + node,
                    "Kafka has fenced it, and sends no client there",
                    "if that lasts, see the log of node "
                        + reach.envoy()
                        + ", which sends its heartbeats"));
  }

  Function<PartitionId, Optional<String>> obstacles() {
    return side.map(KafkaSide::obstacles).orElse(_ -> Optional.empty());
  }

  /** Goes on only if this node's catalog is known to match Kafka's metadata. */
  private void withSide(Consumer<Reply> notYet, Consumer<KafkaSide> action) {
    side.map(KafkaSide::whyNotCopied)
        .orElse(Optional.of("this node has not connected to Kafka"))
        .map(
            why -> side.isEmpty() && !notes.getConnection().isEmpty() ? notes.getConnection() : why)
        .map(why -> notes.getCatalog().isEmpty() ? why : why + ": " + notes.getCatalog())
        .ifPresentOrElse(
            why -> notYet.accept(Replies.of(Status.NOT_YET, why)),
            () -> action.accept(side.orElseThrow()));
  }

  /** The same for all that Kafka has decided by now, after a short wait for the copy. */
  void awaitSide(Consumer<Reply> notYet, Consumer<KafkaSide> action) {
    Reply behind = Replies.of(Status.NOT_YET, "this node cannot confirm Kafka's latest metadata");
    KafkaOracle own = side.isPresent() ? side.get() : KafkaOracle.NONE;
    own.ask(
        KafkaQuestion.newBuilder().setKind(KafkaQuestion.Kind.ALL_COPIED).build(),
        answer -> {
          if (answer.isPresent()) {
            action.accept(side.orElseThrow());
          } else {
            withSide(notYet, _ -> notYet.accept(behind));
          }
        });
  }
}
