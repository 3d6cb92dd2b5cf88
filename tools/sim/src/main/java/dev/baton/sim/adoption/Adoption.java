package dev.baton.sim.adoption;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker.Reading;
import dev.baton.core.api.SourceKafka.Appended;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import dev.baton.sim.Scenario;
import dev.baton.sim.client.About;
import dev.baton.sim.client.Clients;
import dev.baton.sim.client.Connection;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Realm;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A realm that adopts one topic of a {@link ModelKafka} as a client, and the verbs to script that.
 * It stands in for the envoy: it creates the topic, sets the fence, and sends the wishes.
 */
public final class Adoption {
  private static final long STEP_LIMIT_MS = 60_000;
  private static final int READ_BYTES = 16 << 10;
  private static final int POLL_MS = 100;

  private final Scenario scenario;
  private final Realm realm;
  private final Dice dice;
  private final ModelKafka kafka;
  private final Map<PartitionId, OneLogAcrossBoth> checks = new LinkedHashMap<>();
  private final List<Writer> writers = new ArrayList<>();
  private int names;

  /** Boots the realm, which must have one cluster. Nothing is copied until the first wish. */
  public Adoption(Scenario scenario, Dice dice, int partitions, Map<String, String> configs) {
    this.scenario = scenario;
    this.realm = scenario.realm();
    this.dice = dice;
    kafka = new ModelKafka(realm, dice.fork());
    realm.addWitness(kafka);
    // They know only the records that the usual clients write.
    scenario.clients().checks().witnessesOfRecords().forEach(realm::removeWitness);
    var adopted = AdoptedKafka.newBuilder().setClusterId("theirs").setAsClient(true).build();
    realm.initBy((operator, done) -> operator.adopter().init(adopted, _ -> operator.init(done)));
    realm.boot();
    Topic topic =
        Topic.newBuilder()
            .setName("orders")
            .setKafkaId(ByteString.copyFrom(new byte[16]))
            .setReplicas(Math.min(3, realm.machines().size()))
            .putAllConfigs(configs)
            .build();
    scenario.<Reply>insist(
        "copy the topic",
        (via, next) ->
            via.ask(
                "create",
                (it, done) -> it.operator().adopter().createTopic(topic, partitions, done),
                _ -> {},
                next),
        it -> Replies.isOk(it) || it.getStatus() == Status.ALREADY_EXISTS);
    scenario.runFor(1_000);
    int number =
        requireNonNull(realm.serving().getFirst().broker().catalog().topic("orders")).getNumber();
    for (int i = 0; i < partitions; i++) {
      checks.put(new PartitionId(number, i), new OneLogAcrossBoth());
    }
  }

  public ModelKafka kafka() {
    return kafka;
  }

  public List<PartitionId> partitions() {
    return List.copyOf(checks.keySet());
  }

  public Upstream upstream(PartitionId partition) {
    return scenario.route(partition).getUpstream();
  }

  public Writer idempotentWriter(PartitionId partition) {
    // Far above the ids that nodes give out, and like them in Baton's half.
    return writer(partition, 2 * Adoptions.FIRST_PRODUCER_ID - 1 - names);
  }

  public Writer plainWriter(PartitionId partition) {
    return writer(partition, -1);
  }

  /** Sends one batch straight to Kafka, once. */
  public void writeDirectly(PartitionId partition, Consumer<Appended> done) {
    var tag = new Tag(nextWriter(), 0, dice.between(1, 3));
    ByteString payload =
        dice.nextBoolean() ? tag.payload(-1, -1, -1) : tag.payload(tag.writer(), 0, 0);
    writeDirectly(partition, payload, done);
  }

  public void writeDirectly(PartitionId partition, ByteString payload, Consumer<Appended> done) {
    kafka.call(
        answer -> kafka.log(partition).append(payload, KafkaLog.Origin.DIRECT, 0, answer),
        done,
        new Failed("no answer"));
  }

  /** Sends the wish once, through any node. */
  public void sendWish(PartitionId partition, Upstream.Wish.Builder wish) {
    send(partition, Entry.newBuilder().setUpstream(UpstreamChange.newBuilder().setWish(wish)));
  }

  /** Asks once that the partition be handed to these members, the leader first. */
  public void sendPlan(PartitionId partition, List<Integer> nodes) {
    Route route = scenario.route(partition);
    Plan.Builder plan =
        Plan.newBuilder()
            .setMoveId(route.getMoveId())
            .setPlacementVersion(route.getPlacementVersion())
            .setTarget(Routes.seats(route.getLeg()).toBuilder().clearNodes().addAllNodes(nodes));
    send(partition, Requests.plan(plan));
  }

  /** Begins the copy, or returns the partition, and waits until it is fronted. */
  public void front(PartitionId partition) {
    realm.demand(
        "the partition is fronted",
        STEP_LIMIT_MS,
        () -> {
          Upstream now = upstream(partition);
          if (now.getPhase() == Upstream.Phase.SHADOWING
              && now.hasWish()
              && !now.getWish().getOnBaton()) {
            return now.getCaughtUp() ? null : now;
          }
          sendWish(partition, Upstream.Wish.newBuilder());
          scenario.runFor(POLL_MS);
          return now.getDiverged() ? null : now;
        });
  }

  /** What the envoy does next for a cut. The fence holds direct writers off unless it leaks. */
  public void stepTowardsCut(PartitionId partition, boolean fenceLeaks) {
    Upstream now = upstream(partition);
    boolean isQuiet = now.getCaughtUp() && now.getQuiet();
    if (isQuiet) {
      kafka.log(partition).setFenced(!fenceLeaks);
    }
    if (!now.getWish().getOnBaton() || (isQuiet && !now.getWish().getFenced())) {
      sendWish(partition, Upstream.Wish.newBuilder().setOnBaton(true).setFenced(isQuiet));
    }
  }

  public void cut(PartitionId partition) {
    realm.demand(
        "the partition is cut",
        STEP_LIMIT_MS,
        () -> {
          stepTowardsCut(partition, false);
          scenario.runFor(POLL_MS);
          Upstream now = upstream(partition);
          return now.getPhase() == Upstream.Phase.ADOPTED && now.getWish().getOnBaton()
              ? null
              : now;
        });
  }

  public void release(PartitionId partition) {
    realm.demand(
        "the partition is released",
        STEP_LIMIT_MS,
        () -> {
          sendWish(partition, Upstream.Wish.newBuilder().setOnBaton(true).setReleased(true));
          scenario.runFor(POLL_MS);
          return upstream(partition).getWish().getReleased() ? null : upstream(partition);
        });
  }

  /** Reads on from the partition's start through any node, for as long as the run lasts. */
  public void follow(PartitionId partition) {
    follow(partition, 0);
  }

  /** Stops all writers, and waits until each batch has its answer. */
  public void drain() {
    writers.forEach(Writer::stop);
    realm.demand(
        "writes are answered",
        STEP_LIMIT_MS,
        () -> writers.stream().filter(it -> !it.isDrained()).findAny().orElse(null));
  }

  /** Drains the writers, and checks all promises against both logs. */
  public void check() {
    drain();
    checks.forEach(
        (partition, promises) ->
            realm.demand(
                "Kafka's log is what the route says",
                STEP_LIMIT_MS,
                () -> {
                  int acknowledged = promises.acknowledgements();
                  Reply bounds = bounds(partition);
                  List<Batch> batches = read(partition, bounds);
                  // A plain writer that has lost its connection no longer awaits its batches.
                  if (promises.acknowledgements() > acknowledged) {
                    return "batches are still being acknowledged";
                  }
                  promises.checkBaton(batches, bounds.getStartOffset());
                  return !scenario.route(partition).hasUpstream()
                      ? null
                      : promises.whyKafkaDiffers(
                          kafka.log(partition).committed(),
                          upstream(partition),
                          bounds.getOffset(),
                          realm.serving().getFirst().status().featureLevel()
                              >= FeatureLevel.LOGGED_FORWARDS);
                }));
  }

  public Reply call(PartitionId partition, Request request) {
    return scenario.<Reply>insist(
        "an answer",
        (via, next) -> via.call(partition, "a call", request, _ -> {}, next),
        it -> !Replies.hadNoEffect(it) && it.getStatus() != Status.OUTCOME_UNKNOWN);
  }

  public Reply bounds(PartitionId partition) {
    return call(partition, Requests.BARRIER);
  }

  Realm realm() {
    return realm;
  }

  Clients clients() {
    return scenario.clients();
  }

  OneLogAcrossBoth checks(PartitionId partition) {
    return requireNonNull(checks.get(partition));
  }

  int nextWriter() {
    return ++names;
  }

  private Writer writer(PartitionId partition, long producerId) {
    writers.add(new Writer(this, partition, producerId, dice.fork()));
    return writers.getLast();
  }

  private void send(PartitionId partition, Entry.Builder entry) {
    Request request = Requests.write(entry);
    clients().connect(via -> via.call(partition, entry.getBodyCase(), request, _ -> {}, _ -> {}));
  }

  private List<Batch> read(PartitionId partition, Reply bounds) {
    var all = new ArrayList<Batch>();
    for (long next = bounds.getStartOffset(); next < bounds.getOffset(); ) {
      long from = next;
      Reading got =
          scenario.insist(
              "read back",
              (via, done) -> read(via, partition, from, done),
              it -> !it.batches().isEmpty());
      all.addAll(got.batches());
      next = all.getLast().getBaseOffset() + all.getLast().getCount();
    }
    return all;
  }

  private void follow(PartitionId partition, long offset) {
    Consumer<Optional<Reading>> goOn =
        got -> {
          List<Batch> batches = got.map(Reading::batches).orElse(List.of());
          long next =
              batches.isEmpty()
                  ? offset
                  : batches.getLast().getBaseOffset() + batches.getLast().getCount();
          realm.timeline().afterMs(dice.spread(5, 300), () -> follow(partition, next));
        };
    clients().connect(via -> read(via, partition, offset, goOn));
  }

  private void read(
      Connection via, PartitionId partition, long offset, Consumer<Optional<Reading>> next) {
    via.<Reading>ask(
        new About(partition, "read", offset),
        (server, done) -> server.broker().read(partition, offset, READ_BYTES, done),
        got -> got.batches().forEach(checks(partition)::shown),
        next);
  }
}
