package dev.baton.sim.load;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.sim.check.Checks;
import dev.baton.sim.crowd.Crowd;
import dev.baton.sim.hardware.DataCenter;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Realm;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** One run: it sets the realm up at no cost, loads it, and then has every message read. */
final class LoadRun {
  private static final int PARTITIONS_PER_TOPIC = 3;
  private static final long STEP_LIMIT_MS = 120_000;
  private static final long HISTORY_MS = 5_000;
  private static final long SETTLE_MS = 2_000;
  private static final long MOVE_RETRY_MS = 1_000;

  /** As in the measured job, a weak host has been so for this long. */
  private static final long UPGRADE_AFTER_MS = 5_000;

  /** Waits that a move has caused may outlast it. */
  private static final int SECONDS_AFTER_MOVE = 5;

  private final LoadOptions options;
  private final Report report;
  private final Dice dice;
  private final Realm realm;
  private final DataCenter center;
  private final SequencedMap<PartitionId, TopicPartition> partitions = new LinkedHashMap<>();
  private final Disturbances disturbances;
  private final RollingUpgrade upgrade;
  private final Watch watch;
  private final List<Second> seconds = new ArrayList<>();

  LoadRun(LoadOptions options, Report report) {
    this.options = options;
    this.report = report;
    dice = new Dice(options.seed);
    realm = new Realm(options.layout(), dice.fork(), null);
    center = new DataCenter(realm, options.specs());
    disturbances = new Disturbances(options, realm, center, dice.fork());
    upgrade = new RollingUpgrade(realm, disturbances);
    watch = new Watch(realm, center, partitions.keySet(), disturbances);
  }

  Verdicts run() {
    boot();
    createTopics();
    var crowd = new Crowd(realm, center, dice.fork(), partitions);
    crowd.start(options.shape());
    realm.demand(
        "producers get ids", STEP_LIMIT_MS, () -> crowd.isReady() ? null : "some have none");
    writeHistory(crowd);
    if (options.back) {
      startMove(false);
      realm.demand("the move is held", STEP_LIMIT_MS, () -> watch.hasAllMoved() ? null : "it runs");
      watch.turnRound();
    }
    double rate = (double) options.rate / options.thinTraffic;
    crowd.setRate(rate);
    realm.timeline().runFor(SETTLE_MS);

    center.limit(options.back ? realm.machines() : realm.cluster(OLD));
    watch.start();
    var _ = crowd.takeFigures();
    report.heading();
    for (int second = -options.warmUpSeconds; second < 0; second++) {
      runSecond(second, crowd);
    }
    disturbances.start(crowd, rate);
    if (!options.control) {
      startMove(options.back);
    }
    if (options.upgrade) {
      realm
          .timeline()
          .afterMs(UPGRADE_AFTER_MS, () -> upgrade.start(crowd, options.awaySeconds * 1_000L));
    }
    for (int second = 0; second < options.seconds || isBusy(second); second++) {
      runSecond(second, crowd);
    }
    report.totals(seconds, center);

    upgrade.end();
    disturbances.end();
    center.lift();
    crowd.setRate(0);
    realm.demand("every message is read", STEP_LIMIT_MS, crowd::whatIsLeft);
    var verdicts = new Verdicts(options, seconds, disturbances.kills(), partitions.size());
    report.verdicts(verdicts, crowd.messages(), realm.trace().hash());
    return verdicts;
  }

  private void boot() {
    var checks = new Checks(realm.timeline()::nowMs);
    checks.witnesses().forEach(realm::addWitness);
    // They know only the simulator's own payloads. The crowd checks Kafka's.
    checks.witnessesOfRecords().forEach(realm::removeWitness);
    realm.addWitness(watch);
    if (options.oneDisk || options.oneCpu) {
      realm.prepareMachines(it -> it.moveToHost("shared"));
    }
    realm.speakKafka();
    realm.setStripes(0);
    realm.limitHeap(LoadOptions.HEAP_BYTES);
    realm.boot();
  }

  private void createTopics() {
    Incarnation admin = realm.serving().getFirst();
    int count = options.scale().ofPartitions(options.partitions);
    var sizes = new LinkedHashMap<String, Integer>();
    for (int first = 0; first < count; first += PARTITIONS_PER_TOPIC) {
      sizes.put("topic-" + sizes.size(), Math.min(PARTITIONS_PER_TOPIC, count - first));
    }
    sizes.forEach(
        (name, size) ->
            admin.run(() -> admin.broker().topics().create(name, size, -1, Map.of(), _ -> {})));
    for (var size : sizes.entrySet()) {
      String name = size.getKey();
      realm.demand(
          "create a topic",
          STEP_LIMIT_MS,
          () -> admin.broker().catalog().topic(name) == null ? name : null);
      Topic topic = requireNonNull(admin.broker().catalog().topic(name));
      for (int index = 0; index < size.getValue(); index++) {
        partitions.put(new PartitionId(topic.getNumber(), index), new TopicPartition(name, index));
      }
    }
    realm.demand(
        "partitions open",
        STEP_LIMIT_MS,
        () -> partitions.keySet().stream().filter(it -> !isOpen(admin, it)).findAny().orElse(null));
  }

  private static boolean isOpen(Incarnation node, PartitionId partition) {
    Route route = node.broker().route(partition);
    return route != null && route.getOpen();
  }

  private void writeHistory(Crowd crowd) {
    if (options.historyMegabytes > 0) {
      crowd.writeHistory(
          options.scale().ofTraffic(options.historyMegabytes * 1_000_000L), HISTORY_MS);
      realm.timeline().runFor(HISTORY_MS);
      realm.demand("history is written", STEP_LIMIT_MS, crowd::whatIsLeft);
    }
  }

  private void startMove(boolean back) {
    boolean hold = options.hold || options.back;
    var request =
        new MoveRequest(
            OLD,
            NEW,
            List.of(),
            List.of(),
            0,
            0,
            0,
            options.copyFirst,
            hold,
            List.of(),
            0,
            0,
            options.copyAfter);
    Consumer<Reply> done =
        reply -> {
          disturbances.note(
              Replies.isOk(reply) ? "the move starts" : "no move: " + reply.getReason());
          if (!Replies.isOk(reply)) {
            realm.timeline().afterMs(MOVE_RETRY_MS, () -> startMove(back));
          }
        };
    Incarnation node = realm.serving().getLast();
    node.run(
        back
            ? () -> node.operator().moveBack(List.of(), done)
            : () -> node.operator().startMove(request, done));
  }

  private boolean isBusy(int second) {
    return second < options.moveLimitSeconds && (upgrade.isRunning() || isMoving());
  }

  private boolean isMoving() {
    return !options.control
        && seconds.get(seconds.size() - SECONDS_AFTER_MOVE).moved() < partitions.size();
  }

  private void runSecond(int number, Crowd crowd) {
    realm.timeline().runFor(1_000);
    seconds.add(watch.endSecond(number, crowd.takeFigures(), report.watched()));
    report.second(seconds.getLast());
  }
}
