package dev.baton.adopt.envoy;

import dev.baton.adopt.fence.OriginalAcls;
import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.Polled;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Catalog;
import dev.baton.core.api.GroupFence;
import dev.baton.core.api.WriterFence;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.KafkaNotes;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import dev.baton.groups.request.TopicIds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;

/**
 * The envoy of a realm that is only a client of Kafka. It copies the catalog, starts each
 * partition's copy, and works the fences as the move calls for. It runs on the protocol loop of the
 * node that {@link Adopter#isEnvoy} names, and keeps no state that its successor would miss.
 */
public final class ClientEnvoy {
  private static final long TICK_MS = 100;

  /** Topics are looked at in turn, with about so many partitions in a tick. */
  private static final int SWEPT_IN_A_TICK = 2_000;

  private static final int MAX_STEPS_UNDER_WAY = 256;
  private static final int MAX_NOTED_TOPICS = 20;

  private final Broker broker;
  private final Adopter adopter;
  private final KafkaCluster kafka;
  private final Outlook outlook;
  private final WriterFence writers;
  private final GroupFence groups;
  private final CatalogCopier copier;
  private final Set<PartitionId> underWay = new HashSet<>();

  private Sweep sweep = new Sweep(List.of(), -1);
  private Sweep lastSweep = sweep;

  private double cutsAllowed;
  private long notedVersion = -1;
  private Optional<String> groupsObstacle = Optional.empty();
  private boolean stopped;

  /** One look at every topic, and what it has found. */
  private static final class Sweep {
    final Iterator<Topic> topics;
    final long moveId;
    final SortedMap<String, String> obstacles = new TreeMap<>();
    Optional<String> lostOnKafka = Optional.empty();
    boolean isAllOnKafka = true;

    /** Whether a topic is cut, or about to be, so that it would outlive its deletion on Kafka. */
    boolean hasCuts;

    Sweep(List<Topic> topics, long moveId) {
      this.moveId = moveId;
      this.topics = topics.iterator();
    }

    void note(String topic, String obstacle) {
      if (obstacles.size() < MAX_NOTED_TOPICS) {
        obstacles.put(topic, obstacle);
      }
    }
  }

  public ClientEnvoy(
      Broker broker,
      Adopter adopter,
      KafkaCluster kafka,
      Outlook outlook,
      WriterFence writers,
      GroupFence groups) {
    this.broker = broker;
    this.adopter = adopter;
    this.kafka = kafka;
    this.outlook = outlook;
    this.writers = writers;
    this.groups = groups;
    copier = new CatalogCopier(broker, adopter, outlook.lag(), kafka::view);
  }

  public void start() {
    tick();
  }

  public void stop() {
    stopped = true;
  }

  public void addNotes(KafkaNotes.Builder notes) {
    if (isInCharge()) {
      notes.setCatalog(copier.refusal()).putAllTopics(lastSweep.obstacles);

      outlook.objectionToCluster().filter(_ -> copier.hasCopied()).ifPresent(notes::setObjection);
      groupsObstacle.ifPresent(notes::setGroups);
      lastSweep.lostOnKafka.ifPresent(notes::setLostTopic);
    }
  }

  private boolean isInCharge() {
    return adopter.isEnvoy()
        && !broker.isCutOff()
        && kafka.problem().isEmpty()
        && Adoptions.isUnderWay(broker.catalog().adoptedKafka());
  }

  private void tick() {
    if (stopped) {
      return;
    }
    broker.scheduler().after(TICK_MS, this::tick);
    tellPolls();
    if (!isInCharge()) {
      copier.standDown();
      sweep = new Sweep(List.of(), -1);

      return;
    }
    copier.copy();
    int perSecond = Adoptions.cutsPerSecond(adopter.move());
    cutsAllowed = Math.min(cutsAllowed + perSecond * TICK_MS / 1000.0, perSecond);
    for (int seen = 0; seen < SWEPT_IN_A_TICK && sweep.topics.hasNext(); ) {
      Topic topic = broker.catalog().topic(sweep.topics.next().getNumber());
      if (topic != null && !topic.getDeleting()) {
        seen += topic.getFirstLegsCount();
        FrontSteps.of(topic, broker::route)
            .ifPresentOrElse(it -> steer(topic, it), () -> sweep.isAllOnKafka = false);
      }
    }
    if (!sweep.topics.hasNext()) {
      endSweep();
    }
  }

  private void tellPolls() {
    Catalog catalog = broker.catalog();
    if (catalog.version() != notedVersion) {
      notedVersion = catalog.version();
      var names = new HashMap<Uuid, String>();
      kafkasTopics().forEach(it -> names.put(TopicIds.of(catalog, it), it.getName()));
      AdoptedKafka adopted = catalog.adoptedKafka();
      boolean isOpen = OriginalAcls.saysEveryoneIsAllowed(adopted.getPropertiesMap()).orElse(false);
      kafka.noteCopied(new Polled.Copied(adopted.getMetadataOffset(), names, isOpen));
      if (isInCharge() && !CatalogDifferences.areKnown(kafka.view(), catalog)) {
        var _ = kafka.freshView();
      }
    }
  }

  private List<Topic> kafkasTopics() {
    return broker.catalog().topics().stream().filter(it -> !it.getKafkaId().isEmpty()).toList();
  }

  private void endSweep() {
    if (sweep.moveId == adopter.move().getId()) {
      lastSweep = sweep;

      // A later topic of that name must not be born closed.
      for (String name : broker.catalog().adoptedKafka().getAclRecord().getClosedTopicsList()) {
        if (broker.catalog().topic(name) == null) {
          writers.open(name).ifPresent(why -> sweep.note(name, why));
        }
      }
      groupsObstacle = steerGroups(adopter.move());
    }

    sweep = new Sweep(kafkasTopics(), adopter.move().getId());
  }

  private void steer(Topic topic, FrontSteps steps) {
    Move move = adopter.move();
    // A partition that has not heard of the latest move may yet be cut for an earlier one.
    sweep.isAllOnKafka &=
        !steps.hasAnyOnBaton()
            && steps.routes().stream().allMatch(it -> it.getMoveId() >= move.getFirstId());
    if (kafka.view().hasDeleted(TopicIds.of(broker.catalog(), topic))) {
      followDeletion(topic, steps);
      return;
    }

    steps.unstarted().forEach(this::startCopy);
    sweep.hasCuts |= steps.writers() != FrontSteps.Writers.LET_IN;
    // Baton would not honour the topic's configs, so its writers may as well go on.
    Optional<String> objection =
        steps.awaitingFence().findAny().flatMap(it -> outlook.objectionToCut(topic, it));
    Optional<String> obstacle =
        objection.isPresent() && !steps.hasAnyOnBaton()
            ? objection
            : fence(topic, steps).or(() -> objection);
    if (obstacle.isPresent()) {
      sweep.note(topic.getName(), obstacle.get());
    } else if (steps.writers() == FrontSteps.Writers.SHUT_OUT
        && steps.isQuiet()
        && groups.isBackedUp(move.getId())
        && cutsAllowed > 0) {
      steps.awaitingFence().filter(_ -> adopter.allowsCuts()).forEach(this::allowCut);
    }
  }

  private Optional<String> fence(Topic topic, FrontSteps steps) {
    return switch (steps.writers()) {
      case SHUT_OUT ->
          writers.close(
              topic.getName(),
              adopter.move().getWritersStopped() || steps.awaitingFence().findAny().isEmpty());
      case LET_IN -> writers.open(topic.getName());
      case LEFT_AS_THEY_ARE -> Optional.empty();
    };
  }

  /** The catalog's copier deletes the topic once all of it is discarded. */
  private void followDeletion(Topic topic, FrontSteps steps) {
    if (steps.hasAnyOnBaton()) {
      sweep.lostOnKafka = Optional.of(topic.getName());
    } else {
      steps.routes().stream()
          .filter(Adoptions::canDiscard)
          .forEach(it -> send(it, UpstreamChange.newBuilder().setDiscard("Kafka has deleted it")));
    }
  }

  /** Baton then serves the partition, so it must know Kafka's ACLs, and enforce them. */
  private void startCopy(Route route) {
    if (copier.hasCopied() && outlook.objectionToCluster().isEmpty()) {
      var _ =
          send(
              route,
              UpstreamChange.newBuilder()
                  .setWish(Upstream.Wish.newBuilder().setMoveId(route.getMoveId())));
    }
  }

  private void allowCut(Route route) {
    Upstream.Wish.Builder wish = route.getUpstream().getWish().toBuilder().setFenced(true);
    cutsAllowed -= send(route, UpstreamChange.newBuilder().setWish(wish)) ? 1 : 0;
  }

  /** A step that fails is found due again by the next sweep. */
  private boolean send(Route route, UpstreamChange.Builder step) {
    PartitionId id = Routes.partition(route);
    if (underWay.size() >= MAX_STEPS_UNDER_WAY || !underWay.add(id)) {
      return false;
    }
    broker.call(id, Requests.write(Entry.newBuilder().setUpstream(step)), _ -> underWay.remove(id));
    return true;
  }

  private Optional<String> steerGroups(Move move) {
    if (!Adoptions.isLeaving(move)) {
      Optional<String> obstacle =
          Adoptions.takesGroups(move) ? groups.takeAll(move.getId()) : groups.admit(move.getId());
      Optional<String> ofBackups = lastSweep.hasCuts ? groups.backUp() : Optional.empty();
      return ofBackups.or(() -> obstacle);
    }
    if (!lastSweep.isAllOnKafka) {
      return Optional.of("the groups go back once Kafka takes the writes of every partition");
    }
    Optional<String> missing =
        groups.handBack(move.getId()).or(() -> lastSweep.obstacles.values().stream().findFirst());
    if (missing.isEmpty() && !Adoptions.hasLeft(broker.catalog().adoptedKafka(), move)) {
      adopter.change(AdoptionChange.newBuilder().setLeftInMove(move.getId()).build(), _ -> {});
    }
    return missing;
  }
}
