package dev.baton.sim.adoption;

import com.google.protobuf.ByteString;
import dev.baton.core.api.SourceKafka;
import dev.baton.core.api.SourceKafka.Appended;
import dev.baton.core.api.SourceKafka.Batches;
import dev.baton.core.api.SourceKafka.End;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.Fetched;
import dev.baton.core.api.SourceKafka.Measured;
import dev.baton.core.api.SourceKafka.OutOfSequence;
import dev.baton.core.api.SourceKafka.Rejected;
import dev.baton.core.api.SourceKafka.Stored;
import dev.baton.core.api.SourceKafka.Truncated;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.Digests;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Upstream;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Realm;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One partition of Apache Kafka, as its clients can see it. It judges sequences as {@code
 * ProducerAppendInfo} does, answers once the high watermark has passed a batch, and may lose all
 * above that when its leader fails.
 */
public final class KafkaLog {
  /** How a batch got here. */
  public enum Origin {
    DIRECT,
    FORWARDED,
    WRITTEN_BACK
  }

  /** A batch in the log. {@code returns} is as its sender knew it. */
  public record Stamped(
      long offset,
      int count,
      int epoch,
      long atMs,
      ByteString payload,
      Origin origin,
      int returns) {
    public Tag tag() {
      return Tag.of(payload);
    }

    public long end() {
      return offset + count;
    }

    boolean isLateFor(Upstream upstream) {
      return origin == Origin.FORWARDED && returns < upstream.getReturns();
    }

    BatchHeaders.Numbers numbers() {
      return BatchHeaders.numbersOf(payload);
    }
  }

  private record Waiter(long offset, long end, Consumer<Appended> done) {}

  private static final int BATCHES_REMEMBERED = 5;
  private static final int MAX_FETCH_WAIT_MS = 400;
  private static final Failed NO_LEADER = new Failed("NOT_LEADER_OR_FOLLOWER");

  private final Realm realm;
  private final Dice dice;
  private final List<Stamped> log = new ArrayList<>();
  private final Map<Long, List<Stamped>> producers = new HashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final List<Runnable> fetches = new ArrayList<>();
  private final int replicationMicros;
  private final int batchesPerFetch;
  private Predicate<Tag> rejects = _ -> false;
  private int maxBytes = Integer.MAX_VALUE;
  private long logStart;
  private long highWatermark;
  private int epoch = 7;
  private long downUntilMs;
  private boolean isFenced;
  private boolean refusesSequences;
  private boolean isFollowerStalled;

  KafkaLog(Realm realm, Dice dice) {
    this.realm = realm;
    this.dice = dice;
    replicationMicros = dice.spread(300, 8_000);
    batchesPerFetch = dice.spread(8, 200);
  }

  /** Those below the high watermark, expired ones too. */
  public List<Stamped> committed() {
    return log.stream().filter(it -> it.offset() < highWatermark).toList();
  }

  /** Whether its ACLs let only Baton write. */
  public void setFenced(boolean fenced) {
    isFenced = fenced;
  }

  public void reject(Predicate<Tag> unfit) {
    rejects = unfit;
  }

  /** As if it knew other batches of every producer than its log shows. */
  public void refuseSequences(boolean refuses) {
    refusesSequences = refuses;
  }

  /** The high watermark stands still meanwhile. */
  public void stallFollower(boolean stalls) {
    isFollowerStalled = stalls;
    replicateLater(0);
  }

  public void limitBatches(int bytes) {
    maxBytes = bytes;
  }

  public void expireBefore(long offset) {
    logStart = Math.max(logStart, Math.min(offset, highWatermark));
  }

  /** The next leader has some of what was above the high watermark. */
  public void failOver(long downMs) {
    int committed = committed().size();
    elect(dice.between(committed, log.size()), downMs);
  }

  /** The next leader has only the first batches. */
  public void electUncleanly(int batches) {
    elect(batches, 1);
  }

  private void elect(int batches, long downMs) {
    realm.trace().headline("Kafka's leader fails for " + downMs + " ms");
    realm.trace().count("kafka: failovers");
    log.subList(batches, log.size()).clear();
    producers.clear();
    log.forEach(this::noteProducer);
    highWatermark = Math.min(highWatermark, logEnd());
    epoch++;
    downUntilMs = realm.timeline().nowMs() + downMs;
    List<Waiter> lost = List.copyOf(waiters);
    waiters.clear();
    lost.forEach(it -> it.done().accept(NO_LEADER));
    wakeFetches();
    replicateLater(1_000 * downMs);
  }

  void append(ByteString payload, Origin origin, int returns, Consumer<Appended> done) {
    BatchHeaders.Numbers sent = BatchHeaders.numbersOf(payload);
    int count = Tag.allOf(payload).stream().mapToInt(Tag::count).sum();
    List<Stamped> last = producers.getOrDefault(sent.producerId(), List.of());
    Optional<Stamped> original =
        last.stream().filter(it -> it.numbers().equals(sent) && it.count() == count).findAny();
    if (isDown()) {
      done.accept(NO_LEADER);
    } else if (isFenced && origin == Origin.DIRECT) {
      done.accept(new Rejected("TOPIC_AUTHORIZATION_FAILED", false));
    } else if (payload.size() > maxBytes || Tag.allOf(payload).stream().anyMatch(rejects)) {
      done.accept(new Rejected("MESSAGE_TOO_LARGE", true));
    } else if (original.isPresent()) {
      realm.trace().count("kafka: duplicates");
      answerOnceCommitted(original.get(), done);
    } else if (refusesSequences || (!last.isEmpty() && !follows(sent, last.getLast()))) {
      done.accept(new OutOfSequence("OUT_OF_ORDER_SEQUENCE_NUMBER or INVALID_PRODUCER_EPOCH"));
    } else {
      var batch =
          new Stamped(logEnd(), count, epoch, realm.wallClockMs(), payload, origin, returns);
      realm.trace().count("kafka: batches " + origin);
      realm
          .trace()
          .note(
              0,
              null,
              () ->
                  "Kafka appends %s %s at %d, %s"
                      .formatted(batch.tag(), sent, batch.offset(), origin));
      log.add(batch);
      noteProducer(batch);
      replicateLater(0);
      answerOnceCommitted(batch, done);
    }
  }

  void fetch(long offset, int lastEpoch, Consumer<Fetched> done) {
    Fetched now = read(offset, lastEpoch);
    if (offset != highWatermark || !(now instanceof Batches)) {
      done.accept(now);
      return;
    }
    Runnable answer = () -> done.accept(read(offset, lastEpoch));
    fetches.add(answer);
    realm
        .timeline()
        .afterMs(
            MAX_FETCH_WAIT_MS,
            () -> {
              if (fetches.remove(answer)) {
                answer.run();
              }
            });
  }

  /** A new leader gives none until its high watermark has caught up, as in KIP-207. */
  Measured end() {
    boolean lags = log.stream().anyMatch(it -> it.epoch() < epoch && it.offset() >= highWatermark);
    return isDown() || lags ? NO_LEADER : new End(highWatermark);
  }

  Measured endOfEpoch(int asked) {
    if (isDown()) {
      return NO_LEADER;
    }
    return new End(asked == SourceKafka.PRESENT_EPOCH || asked == epoch ? logEnd() : keptOf(asked));
  }

  private long keptOf(int lastEpoch) {
    return log.stream()
        .filter(it -> it.epoch() == lastEpoch)
        .mapToLong(Stamped::end)
        .max()
        .orElse(0);
  }

  private Fetched read(long offset, int lastEpoch) {
    if (isDown()) {
      return NO_LEADER;
    }
    boolean hasDiverged =
        lastEpoch >= 0
            && log.stream().anyMatch(it -> it.epoch() > lastEpoch && it.offset() < offset);
    if (offset > logEnd() || hasDiverged) {
      int kept =
          log.stream().mapToInt(Stamped::epoch).filter(it -> it <= lastEpoch).max().orElse(-1);
      return new Truncated(kept, keptOf(kept));
    }
    List<KafkaBatch> batches =
        log.stream()
            .filter(
                it -> offset >= logStart && it.offset() >= offset && it.offset() < highWatermark)
            .limit(batchesPerFetch)
            .map(KafkaLog::fetched)
            .toList();
    return new Batches(batches, logStart, highWatermark);
  }

  private static KafkaBatch fetched(Stamped batch) {
    KafkaBatch.Builder copy =
        KafkaBatch.newBuilder()
            .setBaseOffset(batch.offset())
            .setCount(batch.count())
            .setLeaderEpoch(batch.epoch())
            .setMaxTimestamp(batch.atMs())
            .setPayload(batch.payload())
            .setChecksum(Digests.checksum(batch.payload()));
    BatchHeaders.Numbers numbers = batch.numbers();
    if (numbers.producerId() >= 0) {
      copy.setProducerId(numbers.producerId())
          .setProducerEpoch(numbers.epoch())
          .setFirstSequence(numbers.firstSequence())
          .setFingerprint(batch.tag().fingerprint());
    }
    return copy.build();
  }

  private static boolean follows(BatchHeaders.Numbers sent, Stamped last) {
    BatchHeaders.Numbers known = last.numbers();
    return sent.epoch() == known.epoch()
        ? sent.firstSequence() == known.firstSequence() + last.count()
        : sent.epoch() > known.epoch() && sent.firstSequence() == 0;
  }

  private void noteProducer(Stamped batch) {
    if (batch.numbers().producerId() >= 0) {
      List<Stamped> last =
          producers.computeIfAbsent(batch.numbers().producerId(), _ -> new ArrayList<>());
      last.removeIf(it -> it.numbers().epoch() != batch.numbers().epoch());
      last.add(batch);
      if (last.size() > BATCHES_REMEMBERED) {
        last.removeFirst();
      }
    }
  }

  private void answerOnceCommitted(Stamped batch, Consumer<Appended> done) {
    if (batch.end() <= highWatermark) {
      done.accept(new Stored(batch.offset()));
    } else {
      waiters.add(new Waiter(batch.offset(), batch.end(), done));
    }
  }

  private void replicateLater(long afterMicros) {
    int inEpoch = epoch;
    long end = logEnd();
    realm
        .timeline()
        .afterMicros(
            afterMicros + dice.between(replicationMicros / 2, replicationMicros),
            () -> {
              if (epoch == inEpoch && end > highWatermark && !isFollowerStalled) {
                highWatermark = end;
                List<Waiter> passed = waiters.stream().filter(it -> it.end() <= end).toList();
                waiters.removeAll(passed);
                passed.forEach(it -> it.done().accept(new Stored(it.offset())));
                wakeFetches();
              }
            });
  }

  private void wakeFetches() {
    List<Runnable> woken = List.copyOf(fetches);
    fetches.clear();
    woken.forEach(Runnable::run);
  }

  private long logEnd() {
    return log.isEmpty() ? 0 : log.getLast().end();
  }

  private boolean isDown() {
    return realm.timeline().nowMs() < downUntilMs;
  }
}
