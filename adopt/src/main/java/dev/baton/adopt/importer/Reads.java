package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Bound;
import dev.baton.adopt.link.Fetches;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.api.SourceKafka.Batches;
import dev.baton.core.api.SourceKafka.End;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.Fetched;
import dev.baton.core.api.SourceKafka.Truncated;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Reads fronted partitions as a consumer. A forwarded write waits for its partition's next fetch,
 * so that shares a request neither with history, which fills an answer, nor with the many idle
 * partitions, which cost both sides work in every request.
 */
final class Reads {
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  /** A partition counts as busy for so long after a record. */
  private static final long BUSY_MS = 3_000;

  /** Each has a connection of its own to every broker. */
  private enum Lane {
    BUSY(10),
    IDLE(240),
    HISTORY(10);

    /** A read that comes during a request waits for its end. */
    final int maxWaitMs;

    Lane(int maxWaitMs) {
      this.maxWaitMs = maxWaitMs;
    }
  }

  /** One call, which two lanes may have. The first answer counts. */
  private static final class Read {
    final PartitionId id;
    final KafkaPartition partition;
    final long offset;
    final int lastEpoch;
    final Consumer<Fetched> done;
    boolean isAnswered;

    Read(
        PartitionId id,
        KafkaPartition partition,
        long offset,
        int lastEpoch,
        Consumer<Fetched> done) {
      this.id = id;
      this.partition = partition;
      this.offset = offset;
      this.lastEpoch = lastEpoch;
      this.done = done;
    }
  }

  /** Stands for an offset out of range, until the log's bounds have said more. */
  private static final Failed OUT_OF_RANGE = new Failed("Kafka's leader lacks the copy's offset");

  private final Scheduler scheduler;
  private final KafkaLeaders leaders;
  private final LogBounds bounds;

  private final Map<Lane, SharedRequests<Read, Fetched>> lanes = new EnumMap<>(Lane.class);
  private final Map<PartitionId, Read> idle = new HashMap<>();

  /** When each partition last had a record, oldest first. */
  private final SequencedMap<PartitionId, Long> busy = new LinkedHashMap<>();

  /** The busy ones of which the last answer left some records behind. */
  private final Set<PartitionId> behind = new HashSet<>();

  Reads(
      Scheduler scheduler,
      KafkaLeaders leaders,
      LogBounds bounds,
      Function<String, KafkaLink> newLink) {

    this.scheduler = scheduler;
    this.leaders = leaders;
    this.bounds = bounds;
    for (Lane lane : Lane.values()) {
      KafkaLink link = newLink.apply("read-" + lane.name().toLowerCase(Locale.ROOT));
      lanes.put(
          lane,
          new SharedRequests<>(
              scheduler,
              it -> it.partition.name(),
              (broker, reads, done) -> send(link, broker, lane, reads, done)));
    }
  }

  void read(
      PartitionId id,
      KafkaPartition partition,
      long offset,
      int lastEpoch,
      Consumer<Fetched> done) {
    while (!busy.isEmpty() && scheduler.nowMs() - busy.firstEntry().getValue() > BUSY_MS) {
      behind.remove(busy.pollFirstEntry().getKey());
    }
    var read = new Read(id, partition, offset, lastEpoch, done);
    if (busy.containsKey(id)) {
      enter(behind.contains(id) ? Lane.HISTORY : Lane.BUSY, read);
    } else {
      idle.put(id, read);
      enter(Lane.IDLE, read);
    }
  }

  /** Somebody is about to wait for the partition's next read. */
  void expectRecords(PartitionId id) {
    busy.putLast(id, scheduler.nowMs());
    Read waiting = idle.remove(id);
    if (waiting != null) {
      enter(Lane.BUSY, waiting);
    }
  }

  private void enter(Lane lane, Read read) {
    Objects.requireNonNull(lanes.get(lane))
        .ask(read.partition.leader(), read, fetched -> finish(read, fetched));
  }

  private void finish(Read read, Fetched fetched) {
    if (read.isAnswered) {
      return;
    }
    read.isAnswered = true;
    idle.remove(read.id, read);
    if (fetched instanceof Batches got) {
      long reached =
          got.batches().isEmpty()
              ? read.offset
              : got.batches().getLast().getBaseOffset() + got.batches().getLast().getCount();
      behind.remove(read.id);
      if (read.offset < got.highWatermark()) {
        busy.putLast(read.id, scheduler.nowMs());
      }
      if (reached < got.highWatermark() && !isNearlyLevel(got)) {
        behind.add(read.id);
      }
    }
    if (fetched.equals(OUT_OF_RANGE)) {
      explain(read);
    } else {
      read.done.accept(fetched);
    }
  }

  /** Records can come while an answer is made, so only a large or empty one shows a backlog. */
  private static boolean isNearlyLevel(Batches got) {
    long bytes = got.batches().stream().mapToLong(it -> it.getPayload().size()).sum();
    return bytes > 0 && bytes < Copy.IMPORT_BYTES / 2;
  }

  private void explain(Read read) {
    bounds.ask(
        read.partition,
        Bound.START,
        first ->
            bounds.ask(
                read.partition,
                Bound.END,
                last ->
                    read.done.accept(
                        first instanceof End(long start) && last instanceof End(long end)
                            ? explain(read, start, end)
                            : OUT_OF_RANGE)));
  }

  private static Fetched explain(Read read, long start, long end) {
    if (read.offset < start) {
      return new Batches(List.of(), start, end);
    }
    return read.offset > end ? truncatedIfSure(read, Truncated.UNTOLD) : OUT_OF_RANGE;
  }

  /**
   * A deposed leader lacks later records too, and this node may not have heard of its successor.
   */
  private static Fetched truncatedIfSure(Read read, Truncated found) {
    return read.lastEpoch >= 0 && read.partition.leaderEpoch() >= read.lastEpoch
        ? found
        : new Failed("Kafka's leader may be a former one, and lacks what was copied");
  }

  private void send(
      KafkaLink link, int broker, Lane lane, List<Read> reads, Consumer<List<Fetched>> done) {
    var request =
        new FetchRequestData()
            .setMaxWaitMs(lane.maxWaitMs)
            .setMinBytes(1)
            .setMaxBytes(MAX_ANSWER_BYTES);
    for (Read read : reads) {
      Fetches.add(request, read.partition, read.offset, Copy.IMPORT_BYTES)
          .setCurrentLeaderEpoch(read.partition.leaderEpoch())
          .setLastFetchedEpoch(read.lastEpoch);
    }
    leaders.deliver(
        leaders
            .send(link, broker, 0, new FetchRequest.SimpleBuilder(request))
            .thenCompose(answer -> ofSameTopics(link, broker, reads, (FetchResponseData) answer)),
        reads.size(),
        it -> it,
        done);
  }

  private CompletableFuture<List<Fetched>> ofSameTopics(
      KafkaLink link, int broker, List<Read> reads, FetchResponseData answer) {
    Errors.forCode(answer.errorCode()).maybeThrow();
    var parts = Fetches.partsOf(answer);
    var fetched = new ArrayList<Fetched>();
    var doubted = new ArrayList<Integer>();
    for (Read read : reads) {
      Fetched got =
          parts
              .apply(read.partition)
              .map(it -> parse(read, it))
              .orElse(new Failed("Kafka's quota for Baton's user lets no fetch through"));
      boolean hasNews =
          got instanceof Truncated || (got instanceof Batches it && !it.batches().isEmpty());
      if (hasNews && Fetches.goesByNames(answer)) {
        doubted.add(fetched.size());
      }
      fetched.add(got);
    }
    return leaders
        .stillThere(link, broker, doubted.stream().map(it -> reads.get(it).partition))
        .thenApply(
            ids -> {
              doubted.stream()
                  .filter(it -> !ids.contains(reads.get(it).partition.topicId()))
                  .forEach(
                      it -> fetched.set(it, leaders.failed(Errors.UNKNOWN_TOPIC_ID.exception())));
              return fetched;
            });
  }

  private Fetched parse(Read read, PartitionData part) {
    if (part.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return OUT_OF_RANGE;
    } else if (FetchResponse.isDivergingEpoch(part)) {
      var kept = part.divergingEpoch();
      return truncatedIfSure(read, new Truncated(kept.epoch(), kept.endOffset()));
    }
    try {
      Errors.forCode(part.errorCode()).maybeThrow();
      return new Batches(
          KafkaBatches.withFingerprints(
              FetchResponse.recordsOrFail(part), Adoptions::isBatonsProducer),
          part.logStartOffset(),
          part.highWatermark());
    } catch (KafkaException e) {
      return leaders.failed(e);
    }
  }
}
