package dev.baton.sim.crowd;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Records;
import dev.baton.sim.hardware.DataCenter;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Timeline;
import dev.baton.sim.world.Violation;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** All clients of a run. Messages arise at random times, whether or not earlier ones still wait. */
public final class Crowd {
  /**
   * How many of each there are, as simulated.
   *
   * @param width the partitions that one producer writes to
   */
  public record Shape(int producers, int width, int consumers, int groups) {}

  private static final long MAX_BACKOFF_MS = 1_000;
  private static final double JITTER = 0.2;
  private static final int BOOTSTRAP_NODES = 6;
  private static final int MESSAGES_IN_A_LARGE_BATCH = 16;
  private static final long SWEEP_MS = 1_000;

  /** As in the bench, producers join a storm within this time. */
  private static final long STORM_MS = 1_500;

  final Realm realm;
  final Timeline timeline;
  final DataCenter center;
  final Dice dice;
  final List<Integer> bootstrap;

  /** By a partition's number, the offset that is to be read next. */
  final long[] positions;

  Figures figures = new Figures();

  private final List<TopicPartition> names;
  private final Map<PartitionId, Integer> numbers = new HashMap<>();
  private final Ledger ledger = new Ledger();
  private final List<JavaClient> clients = new ArrayList<>();
  private final List<SteadyProducer> producers = new ArrayList<>();
  private final Map<Long, SteadyProducer> producersById = new HashMap<>();

  /** Arrivals have dice of their own, so that two runs of a seed offer the same. */
  private final Dice arrivals;

  private long unacknowledged;
  private double messagesPerSecond;
  private int rates;

  public Crowd(
      Realm realm,
      DataCenter center,
      Dice dice,
      SequencedMap<PartitionId, TopicPartition> partitions) {
    this.realm = realm;
    this.center = center;
    this.dice = dice;
    timeline = realm.timeline();
    arrivals = dice.fork();
    bootstrap = realm.cluster(Layout.OLD).stream().map(Machine::id).limit(BOOTSTRAP_NODES).toList();
    names = List.copyOf(partitions.values());
    partitions.keySet().forEach(id -> numbers.put(id, numbers.size()));
    positions = new long[names.size()];
  }

  /** Partitions are dealt out like cards, so that all get about the same load. */
  public void start(Shape shape) {
    center.onWrites(this::taken);
    var deck = new ArrayList<>(IntStream.range(0, names.size()).boxed().toList());
    Collections.shuffle(deck, dice);
    for (int i = 0; i < shape.producers; i++) {
      int first = i * shape.width;
      List<Integer> own =
          IntStream.range(first, first + shape.width)
              .mapToObj(it -> deck.get(it % deck.size()))
              .toList();
      producers.add(new SteadyProducer(this, i, own));
      producers.getLast().start();
    }
    Collections.shuffle(deck, dice);
    for (int i = 0; i < shape.consumers; i++) {
      new SteadyConsumer(this, i, hand(deck, i, shape.consumers)).start();
    }
    for (int i = 0; i < shape.groups; i++) {
      new SteadyCommitter(this, i, hand(deck, i, shape.groups)).start();
    }
    sweep();
  }

  public boolean isReady() {
    return producers.stream().allMatch(SteadyProducer::hasId);
  }

  public void setRate(double perSecond) {
    messagesPerSecond = perSecond;
    awaitArrival(++rates);
  }

  /** Writes about so many bytes in that time, in large batches, which are quick to simulate. */
  public void writeHistory(long bytes, long inMs) {
    long batches = bytes / SteadyProducer.MEAN_VALUE_BYTES / MESSAGES_IN_A_LARGE_BATCH;
    for (long i = 0; i < batches; i++) {
      SteadyProducer producer = producers.get((int) (i % producers.size()));
      timeline.afterMs(i * inMs / batches, () -> producer.sendBatch(MESSAGES_IN_A_LARGE_BATCH));
    }
  }

  public void storm() {
    producers.forEach(it -> timeline.afterMs(dice.nextLong(STORM_MS), it::joinStorm));
  }

  /** Its kernel closes every connection. */
  public void onKilled(Machine node) {
    timeline.afterMs(1, () -> clients.forEach(it -> it.onKilled(node)));
  }

  /** Gives those since the last call. */
  public Figures takeFigures() {
    Figures taken = figures;
    figures = new Figures();
    producers.forEach(it -> it.showWaits(taken));
    long unreadSinceMs = ledger.oldestUnreadMs();
    if (unreadSinceMs != Ledger.NONE) {
      taken.worstDeliveryMs = Math.max(taken.worstDeliveryMs, timeline.nowMs() - unreadSinceMs);
    }
    taken.waiting = unacknowledged;
    taken.close();
    return taken;
  }

  /** Null once every message has been acknowledged and read. */
  public @Nullable String whatIsLeft() {
    if (unacknowledged > 0) {
      return unacknowledged + " messages are not acknowledged";
    }
    long sentAtMs = ledger.oldestUnreadMs();
    return sentAtMs == Ledger.NONE
        ? null
        : "a message of " + sentAtMs + " ms is acknowledged, and not read";
  }

  public int messages() {
    return ledger.count();
  }

  TopicPartition nameOf(int partition) {
    return names.get(partition);
  }

  InetAddress register(JavaClient client) {
    clients.add(client);
    return InetAddress.ofLiteral("10.0." + clients.size() / 256 + "." + clients.size() % 256);
  }

  void introduce(long id, SteadyProducer producer) {
    producersById.put(id, producer);
  }

  long backoffMs(long firstMs, int failures) {
    double ms = Math.min(Math.scalb((double) firstMs, failures), (double) MAX_BACKOFF_MS);
    return Math.min(MAX_BACKOFF_MS, (long) (ms * dice.nextDouble(1 - JITTER, 1 + JITTER)));
  }

  /** Gives the message its number. */
  int offer(int producer, int partition) {
    figures.offered++;
    unacknowledged++;
    return ledger.sent(producer, partition, timeline.nowMs());
  }

  void acknowledged(Lane.Batch batch, long offset) {
    for (int i = 0; i < batch.records.size(); i++) {
      ledger.acknowledged(
          Lane.numberIn(batch.records.get(i).key()),
          offset == Ledger.SOMEWHERE ? offset : offset + i);
    }
    unacknowledged -= batch.records.size();
    batch.trail.end();
    figures.acknowledged(batch.trail, batch.records.size());
  }

  void read(int partition, long offset, int message) {
    Violation.unless(
        offset == positions[partition],
        ledger,
        () ->
            "%s gives %d in place of %d"
                .formatted(nameOf(partition), offset, positions[partition]));
    positions[partition]++;
    long waitMs = timeline.nowMs() - ledger.read(message, partition, offset);
    figures.worstDeliveryMs = Math.max(figures.worstDeliveryMs, waitMs);
  }

  private Runnable taken(PartitionId partition, Records batch) {
    SteadyProducer producer = producersById.get(batch.getProducerId());
    Trail trail =
        producer == null
            ? null
            : producer.trailOf(numbers.getOrDefault(partition, -1), batch.getFirstSequence());
    if (trail == null) {
      return () -> {};
    }
    int attempt = trail.attempts;
    trail.enter(Trail.Stage.COMMIT, attempt);
    return () -> trail.enter(Trail.Stage.ANSWER, attempt);
  }

  private static List<Integer> hand(List<Integer> deck, int player, int players) {
    return IntStream.iterate(player, i -> i < deck.size(), i -> i + players)
        .mapToObj(deck::get)
        .toList();
  }

  private void awaitArrival(int rate) {
    if (messagesPerSecond > 0) {
      timeline.afterMicros(
          Math.round(arrivals.nextExponential() * 1e6 / messagesPerSecond),
          () -> {
            if (rate == rates) {
              arrivals.pick(producers).send();
              awaitArrival(rate);
            }
          });
    }
  }

  private void sweep() {
    clients.forEach(client -> List.copyOf(client.links()).forEach(NodeLink::dropIfOverdue));
    timeline.afterMs(SWEEP_MS, this::sweep);
  }
}
