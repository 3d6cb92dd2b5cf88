package dev.baton.adopt.importer;

import com.google.protobuf.ByteString;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaProducer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;

/** One partition of a Kafka cluster: its controller's record, and the log of its first broker. */
final class ModelKafka implements KafkaSource {
  static final List<Integer> BROKERS = List.of(100, 101, 102);

  private final Scheduler scheduler;

  final List<KafkaBatch> log = new ArrayList<>();
  final List<KafkaProducer> producers = new ArrayList<>();
  final Set<Role> rolesSeen = EnumSet.noneOf(Role.class);
  final Map<Integer, OptionalLong> brokerEpochs = new HashMap<>();

  /** The brokers that have another log than the first, or have heard of another epoch. */
  final Map<Integer, ModelKafka> apart = new HashMap<>();

  /** By producer id. */
  final Map<Long, String> transactionalIds = new HashMap<>();

  Optional<String> complaint = Optional.empty();
  OptionalLong lastHeardMs = OptionalLong.empty();
  int fetches;
  int minInSync = 2;
  long logStart;
  long highWatermark;
  long followedTo;
  long lastMarkerMs;

  /** The leader epoch that the broker has heard of. */
  int heardEpoch;

  int leader = BROKERS.getFirst();
  int leaderEpoch;
  List<Integer> replicas = BROKERS;
  List<Integer> isr = BROKERS;
  List<Integer> elr = List.of();
  boolean slowToResign;
  boolean unclean;
  boolean controllerAnswers = true;

  ModelKafka(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** As an {@code acks=1} write is: acknowledged, and above the high watermark. */
  void append(String value) {
    append(KafkaBatch.newBuilder().setPayload(ByteString.copyFromUtf8(value)));
  }

  void append(KafkaBatch.Builder batch) {
    batch.setChecksum(batch.getPayload().hashCode());
    log.add(batch.setBaseOffset(log.size()).setCount(1).setLeaderEpoch(heardEpoch).build());
  }

  /** As the cleaner does to a producer's last batch. */
  void empty(int offset) {
    log.set(
        offset,
        log.get(offset).toBuilder().clearPayload().clearChecksum().setHasHoles(true).build());
  }

  void commit() {
    highWatermark = log.size();
  }

  void elect(int node) {
    electUnheard(node);
    heardEpoch = leaderEpoch;
  }

  void electUnheard(int node) {
    leader = node;
    leaderEpoch++;
  }

  void cancelReassignment() {
    replicas = BROKERS;
    isr = BROKERS;
    elect(BROKERS.getFirst());
  }

  @Override
  public KafkaPartition partition(PartitionId id) {
    return new KafkaPartition(
        "orders",
        Uuid.ONE_UUID,
        0,
        leader,
        leaderEpoch,
        0,
        replicas,
        isr,
        elr,
        List.of(),
        List.of());
  }

  @Override
  public long metadataAgeMs() {
    return scheduler.nowMs() - lastHeardMs.orElse(scheduler.nowMs());
  }

  @Override
  public Optional<String> complaint(KafkaPartition partition) {
    return complaint;
  }

  @Override
  public void transactionalIds(
      KafkaPartition partition, long sinceMs, Consumer<Optional<List<String>>> done) {
    List<String> ids =
        producers.stream()
            .map(KafkaProducer::getId)
            .filter(_ -> lastMarkerMs >= sinceMs)
            .filter(transactionalIds::containsKey)
            .map(transactionalIds::get)
            .toList();
    scheduler.after(1, () -> done.accept(Optional.of(ids)));
  }

  @Override
  public boolean isBaton(int broker) {
    return broker >= 0 && !BROKERS.contains(broker);
  }

  @Override
  public OptionalLong liveEpoch(int broker) {
    return brokerEpochs.getOrDefault(broker, OptionalLong.of(1));
  }

  @Override
  public boolean allowsUncleanElection(KafkaPartition partition) {
    return unclean;
  }

  @Override
  public int minInSync(KafkaPartition partition) {
    return minInSync;
  }

  @Override
  public void fetch(
      int broker, Role role, List<Wanted> wanted, int maxWaitMs, Consumer<List<Fetched>> done) {
    rolesSeen.add(role);
    fetches++;
    followedTo = role == Role.FIRST_REPLICA ? wanted.getFirst().offset() : followedTo;
    scheduler.after(
        1,
        () -> done.accept(List.of(apart.getOrDefault(broker, this).read(role, wanted.getFirst()))));
  }

  @Override
  public void offset(int broker, KafkaPartition seen, Bound bound, Consumer<Optional<Long>> done) {
    ModelKafka asked = apart.getOrDefault(broker, this);
    long offset = bound == Bound.START ? asked.logStart : asked.log.size();
    Optional<Long> answer = Optional.of(offset).filter(_ -> seen.leaderEpoch() == asked.heardEpoch);
    scheduler.after(1, () -> done.accept(answer));
  }

  @Override
  public void hasResigned(int broker, KafkaPartition partition, Consumer<Boolean> done) {
    scheduler.after(1, () -> done.accept(!slowToResign || broker != BROKERS.getFirst()));
  }

  @Override
  public void producers(
      int broker, KafkaPartition partition, Consumer<Optional<List<KafkaProducer>>> done) {
    scheduler.after(1, () -> done.accept(Optional.of(List.copyOf(producers))));
  }

  @Override
  public void setIsr(KafkaPartition seen, List<Integer> next, Consumer<Boolean> done) {
    boolean accepted = controllerAnswers && seen.equals(partition(PartitionId.CATALOG));
    if (accepted) {
      isr = next;
      elr = List.of();
    }
    scheduler.after(1, () -> done.accept(accepted));
  }

  private Fetched read(Role role, Wanted wanted) {
    int from = (int) wanted.offset();
    if (wanted.partition().leaderEpoch() != heardEpoch || complaint.isPresent()) {
      return Refusal.TRY_AGAIN;
    } else if (from < logStart) {
      return Refusal.OUT_OF_RANGE;
    } else if (from > log.size()
        || (wanted.lastEpoch() >= 0 && log.get(from - 1).getLeaderEpoch() != wanted.lastEpoch())) {
      return Refusal.DIVERGED;
    }
    int to = role == Role.CONSUMER ? (int) Math.max(highWatermark, from) : log.size();
    return new Batches(List.copyOf(log.subList(from, to)), logStart, highWatermark);
  }
}
