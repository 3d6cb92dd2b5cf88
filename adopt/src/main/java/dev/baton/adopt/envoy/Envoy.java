package dev.baton.adopt.envoy;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.OwnListeners;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.WriteDelays;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/**
 * Brings Kafka's metadata into line with Baton's routes, and the catalog into line with Kafka's
 * metadata. It runs on the protocol loop of the node that {@link Adopter#isEnvoy} names, and keeps
 * no state that its successor would miss. {@link Comparison} has its rules.
 */
public final class Envoy {

  private static final long TICK_MS = 100;
  private static final long HEARTBEAT_MS = 1_000;

  /** Partitions at rest are looked at in turn, this many in a tick. */
  private static final int SWEPT_IN_A_TICK = 500;

  private final Broker broker;
  private final Adopter adopter;
  private final KafkaCluster kafka;
  private final Outlook outlook;
  private final Executor loop;
  private final ControllerCalls calls;
  private final Registrations registrations;
  private final CatalogCopier copier;
  private final TopicAnnouncer announcer;
  private final KafkaWaits waits;
  private final AtomicBoolean woken = new AtomicBoolean();
  private final Set<TopicIdPartition> changed = new LinkedHashSet<>();
  private Iterator<TopicIdPartition> sweep = Collections.emptyIterator();
  private Cuts cuts;
  private long heartbeatDueMs;
  private boolean stopped;

  public Envoy(
      Broker broker,
      Adopter adopter,
      KafkaCluster kafka,
      Outlook outlook,
      OwnListeners listeners,
      Executor loop) {
    this.broker = broker;
    this.adopter = adopter;
    this.kafka = kafka;
    this.outlook = outlook;
    this.loop = loop;
    calls = new ControllerCalls(kafka, this::wake);
    registrations =
        new Registrations(kafka, calls, listeners, broker.catalog().realmId(), broker.scheduler());
    copier = new CatalogCopier(broker, adopter, outlook.lag(), kafka::view);
    announcer = new TopicAnnouncer(broker, calls);
    KafkaLink probes = kafka.newLink("probe");
    waits = new KafkaWaits(broker.scheduler(), (to, done) -> probe(probes, to, done));
    heartbeatDueMs = broker.scheduler().nowMs();
    cuts = new Cuts(heartbeatDueMs);
  }

  public void start() {
    kafka.onChange(this::wake);
    var _ = broker.watchRoutes(this::onRouteChanged);
    tick();
  }

  public void stop() {
    stopped = true;
  }

  /** Why the catalog does not follow some of Kafka's metadata, or nothing. */
  public String refusal() {
    if (!isInCharge()) {
      return "";
    }
    if (isRetired()) {
      return announcer.obstacle();
    }
    return copier.refusal();
  }

  private boolean isInCharge() {
    return !stopped && adopter.isEnvoy() && !broker.isCutOff() && kafka.problem().isEmpty();
  }

  private void onRouteChanged(PartitionId partition) {
    Topic topic = broker.catalog().topic(partition.topic());
    if (topic != null && isInCharge()) {
      changed.add(
          new TopicIdPartition(
              TopicIds.of(broker.catalog(), topic), partition.index(), topic.getName()));
      wake();
    }
  }

  private void wake() {
    if (!woken.getAndSet(true)) {
      loop.execute(
          () -> {
            woken.set(false);
            if (isInCharge()) {
              steer();
            }
          });
    }
  }

  private void tick() {
    if (stopped) {
      return;
    }
    broker.scheduler().after(TICK_MS, this::tick);
    reportWaits();
    if (!isInCharge()) {
      cuts = new Cuts(broker.scheduler().nowMs());
      copier.standDown();
      return;
    }
    if (isRetired()) {
      KafkaView view = kafka.view();
      announcer.advance(view, nodes -> registrations.liftCordons(nodes, this::isUp, view));
    } else {
      copier.copy();
    }
    speakForNodes();
    if (!sweep.hasNext()) {
      sweep =
          kafka.view().image().topics().topicsById().values().stream()
              .flatMap(
                  topic ->
                      topic.partitions().keySet().stream()
                          .map(index -> new TopicIdPartition(topic.id(), index, topic.name())))
              .iterator();
    }
    for (int i = 0; i < SWEPT_IN_A_TICK && sweep.hasNext(); i++) {
      changed.add(sweep.next());
    }
    steer();
  }

  /** Every node does, as the move's limit on waits looks at the nodes' own. */
  private void reportWaits() {
    Move move = adopter.move();
    boolean isCutting = isTaking(move) && move.getState() == Move.State.RUNNING && !isRetired();
    waits.ask(isCutting ? kafka.view().liveBrokers() : List.of());
    broker.noteWriteDelays(new WriteDelays(waits.commonMs(), 0, 0));
  }

  private void probe(KafkaLink link, Node to, Consumer<Boolean> done) {
    var _ =
        link.send(to, new ApiVersionsRequest.Builder())
            .whenComplete((_, failure) -> loop.execute(() -> done.accept(failure == null)));
  }

  private static boolean isTaking(Move move) {
    return move.getWithKafka()
        && move.getFrom().equals(Adoptions.KAFKA)
        && move.getState() != Move.State.CANCELLED;
  }

  /**
   * Kafka sends clients to every registered node. So the first is registered only for a move, and
   * once it knows Kafka's users and ACLs. When all has gone back, Kafka is left as it was found.
   */
  private void speakForNodes() {
    Outlook.Look look = outlook.new Look(cuts);
    Set<Integer> registered = look.brokers.baton();
    long nowMs = broker.scheduler().nowMs();
    boolean outdated =
        registered.stream().anyMatch(id -> isUp(id) != look.brokers.unfenced().contains(id));
    if ((nowMs < heartbeatDueMs && !outdated) || hasRival(look.view)) {
      return;
    }
    boolean isTaking = isTaking(adopter.move());
    if (registered.isEmpty()
        && !(isTaking && copier.hasCopied() && outlook.objectionToCluster().isEmpty())) {
      return;
    }
    heartbeatDueMs = nowMs + HEARTBEAT_MS;
    boolean needed = isTaking || look.view.hasReplicaOn(registered::contains);
    if (needed) {
      broker.nodes().forEach(node -> registrations.keep(node, isUp(node.getId()), look.view));
    }
    registered.stream()
        .filter(
            id ->
                !needed
                    || (broker.departedNodes().contains(id)
                        && !look.view.hasReplicaOn(it -> it == id)))
        .forEach(registrations::remove);
    dismissBrokers(look.view);
  }

  /**
   * A retired broker would go on taking changes and transactions that never reach Baton. Once it is
   * unregistered, it tells the clients that start there only of Baton's nodes.
   */
  private void dismissBrokers(KafkaView view) {
    if (isRetired() && outlook.listsOwnBrokers()) {
      view.liveBrokers().forEach(it -> registrations.remove(it.id()));
    }
  }

  private boolean isRetired() {
    return broker.catalog().adoptedKafka().getRetired();
  }

  private boolean hasRival(KafkaView view) {
    return view.nodeOfAnotherRealm(broker.catalog().realmId()).isPresent();
  }

  private boolean isUp(int node) {
    return broker.broker(node) != null
        || broker.sheddingBrokers().stream().anyMatch(it -> it.getId() == node)
        || adopter.leadsOutOfReach(node);
  }

  private void steer() {
    changed.addAll(cuts.watched());
    cuts.advance(
        broker.scheduler().nowMs(),
        adopter.allowsCuts() ? Adoptions.cutsPerSecond(adopter.move()) : 0);
    Outlook.Look look = outlook.new Look(cuts);
    var orders = new Orders(calls, cuts, look.brokers);
    if (!hasRival(look.view)) {
      var gathered = new HashSet<Map.Entry<TopicCut.Key, TopicCut.Stage>>();
      for (TopicIdPartition partition : changed) {
        Comparison seen = look.compare(partition);
        if (seen != null && seen.isChangingSides()) {
          cuts.noteChangingSides(partition, seen.batonLeads());
        } else {
          cuts.noteAtRest(partition);
        }
        if (seen == null) {
          continue;
        }
        Step step = seen.next();
        TopicCut.Stage stage = TopicCut.Stage.of(seen, step);
        if (stage == TopicCut.Stage.NONE) {
          orders.add(partition, seen.kafka(), step);
        } else if (gathered.add(Map.entry(TopicCut.Key.of(partition), stage))) {
          orders.addTogether(stage, look.due(stage, partition, seen));
        }
      }
    }
    changed.clear();
    changed.addAll(orders.postponed());
    orders.send(nodes -> registrations.liftCordons(nodes, this::isUp, look.view));
  }
}
