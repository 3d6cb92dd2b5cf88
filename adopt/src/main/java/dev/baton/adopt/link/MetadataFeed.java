package dev.baton.adopt.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchSnapshotRequestData;
import org.apache.kafka.common.message.FetchSnapshotResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.FetchSnapshotRequest;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.MetadataImage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows Kafka's metadata log at its active controller. It fetches under no replica id, so Kafka
 * can never count it as a voter, whatever this node's id is.
 */
final class MetadataFeed implements Feed {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataFeed.class);
  private static final int MAX_WAIT_MS = 500;
  private static final int TIMEOUT_MS = 2_000;
  private static final int MAX_BYTES = 8 << 20;
  private static final long COMMIT_PAUSE_MS = 2;
  private static final long RETRY_PAUSE_MS = 50;

  private record Position(long offset, int lastEpoch) {}

  private final KafkaLink link;

  /** A connection answers in order, so a question must not share the long poll's. */
  private final KafkaLink probes;

  private final Controllers controllers;
  private final String clusterId;
  private final Consumer<MetadataImage> listener;
  private MetadataLog log = new MetadataLog();
  private volatile Position published = new Position(0, 0);
  private volatile CompletableFuture<Void> nextImage = new CompletableFuture<>();
  private volatile int quorumEpoch;
  private volatile Node controller;
  private volatile String problem = "Kafka's controller has not answered yet";
  private volatile long currentAtNanos = System.nanoTime();
  private volatile boolean closed;

  /** The listener hears of each new image that had reached the log's end, on the feed's thread. */
  MetadataFeed(KafkaSettings settings, String clusterId, Consumer<MetadataImage> listener) {
    this.clusterId = clusterId;
    this.listener = listener;
    link = new KafkaLink("metadata", settings.forControllers(), TIMEOUT_MS);
    probes = new KafkaLink("metadata-end", settings.forControllers(), TIMEOUT_MS);
    controllers = new Controllers(settings.controllers(), probes);
    controller = controllers.next();
  }

  @Override
  public void start() {
    Thread.ofPlatform().name("kafka-feed").daemon().start(this::run);
  }

  @Override
  public Node controller() {
    return controller;
  }

  @Override
  public String problem() {
    return problem;
  }

  @Override
  public long ageMs() {
    return NANOSECONDS.toMillis(System.nanoTime() - currentAtNanos);
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    if (!problem.isEmpty()) {
      return CompletableFuture.failedFuture(new KafkaException(problem));
    }
    return probes
        .send(controller, fetchFrom(published, 0))
        .thenCompose(
            response -> {
              FetchResponseData.PartitionData got =
                  partitionOf((FetchResponseData) response.data());
              Errors.forCode(got.errorCode()).maybeThrow();
              if (got.highWatermark() <= 0) {
                throw new KafkaException("a new controller does not know yet what has committed");
              }
              return whenPublished(got.highWatermark());
            })
        .orTimeout(TIMEOUT_MS, MILLISECONDS);
  }

  private CompletableFuture<Void> whenPublished(long endOffset) {
    CompletableFuture<Void> next = nextImage;
    return published.offset() >= endOffset
        ? CompletableFuture.completedFuture(null)
        : next.thenCompose(_ -> whenPublished(endOffset));
  }

  @Override
  public void close() {
    closed = true;
    link.close();
    probes.close();
  }

  private void run() {
    while (!closed) {
      try {
        fetch();
      } catch (RuntimeException e) {
        Throwable cause =
            e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
        if (problem.isEmpty() && !closed) {
          LOG.warn("Lost Kafka's metadata log: {}", cause.toString());
        }
        problem = "cannot read Kafka's metadata log: " + cause.getMessage();
        controller = controllers.next();
        pause(RETRY_PAUSE_MS);
      }
    }
  }

  private FetchRequest.SimpleBuilder fetchFrom(Position from, int maxWaitMs) {
    var wanted =
        new FetchRequestData.FetchPartition()
            .setCurrentLeaderEpoch(quorumEpoch)
            .setFetchOffset(from.offset())
            .setLastFetchedEpoch(from.lastEpoch());
    var topic =
        new FetchRequestData.FetchTopic()
            .setTopicId(Uuid.METADATA_TOPIC_ID)
            .setPartitions(List.of(wanted));
    var request =
        new FetchRequestData()
            .setClusterId(clusterId)
            .setMaxWaitMs(maxWaitMs)
            .setMaxBytes(MAX_BYTES)
            .setTopics(List.of(topic));
    return new FetchRequest.SimpleBuilder(request);
  }

  private static FetchResponseData.PartitionData partitionOf(FetchResponseData answer) {
    Errors.forCode(answer.errorCode()).maybeThrow();
    return answer.responses().getFirst().partitions().getFirst();
  }

  private void fetch() {
    long askedAtNanos = System.nanoTime();
    var request =
        fetchFrom(
            new Position(log.endOffset(), log.lastEpoch()), problem.isEmpty() ? MAX_WAIT_MS : 0);
    var answer = (FetchResponseData) link.send(controller, request).join().data();
    FetchResponseData.PartitionData got = partitionOf(answer);
    controllers.learnFrom(controller);
    if (got.errorCode() != Errors.NONE.code()) {
      if (!turnToLeader(answer, got.currentLeader())) {
        throw Errors.forCode(got.errorCode()).exception();
      }
    } else if (got.snapshotId().endOffset() > 0) {
      readSnapshot(got.snapshotId());
    } else if (FetchResponse.isDivergingEpoch(got)) {
      throw new KafkaException(
          "it has lost committed records from offset " + got.divergingEpoch().endOffset());
    } else {
      take(FetchResponse.recordsOrFail(got), got.highWatermark(), askedAtNanos);
    }
  }

  /** Returns whether the refusal told of a later epoch or another leader. */
  private boolean turnToLeader(
      FetchResponseData answer, FetchResponseData.LeaderIdAndEpoch leader) {
    boolean isNews = leader.leaderEpoch() > quorumEpoch;
    quorumEpoch = Math.max(quorumEpoch, leader.leaderEpoch());
    Optional<Node> named =
        Optional.ofNullable(answer.nodeEndpoints().find(leader.leaderId()))
            .map(it -> new Node(it.nodeId(), it.host(), it.port()))
            .or(() -> controllers.withId(leader.leaderId()))
            .filter(it -> leader.leaderEpoch() == quorumEpoch && it.id() != controller.id());
    controller = named.orElse(controller);
    return named.isPresent() || isNews;
  }

  private void take(Records records, long highWatermark, long askedAtNanos) {
    long before = log.endOffset();
    try {
      log.append(records, highWatermark);
    } catch (RuntimeException e) {
      log = new MetadataLog(); // It may have passed records that are not in its image.
      throw e;
    }
    if (highWatermark > 0 && log.endOffset() >= highWatermark) {
      if (log.endOffset() > published.offset()) {
        listener.accept(log.image());
        published = new Position(log.endOffset(), log.lastEpoch());
        CompletableFuture<Void> awaited = nextImage;
        nextImage = new CompletableFuture<>();
        awaited.complete(null);
      }
      problem = "";
      currentAtNanos = askedAtNanos;
    }
    if (log.endOffset() == before) {
      pause(COMMIT_PAUSE_MS);
    }
  }

  private void readSnapshot(FetchResponseData.SnapshotId id) {
    var bytes = new ByteArrayOutputStream();
    FetchSnapshotResponseData.PartitionSnapshot part;
    do {
      var wanted =
          new FetchSnapshotRequestData.PartitionSnapshot()
              .setCurrentLeaderEpoch(quorumEpoch)
              .setPosition(bytes.size())
              .setSnapshotId(
                  new FetchSnapshotRequestData.SnapshotId()
                      .setEndOffset(id.endOffset())
                      .setEpoch(id.epoch()));
      var topic =
          new FetchSnapshotRequestData.TopicSnapshot()
              .setName(Topic.CLUSTER_METADATA_TOPIC_NAME)
              .setPartitions(List.of(wanted));
      var request =
          new FetchSnapshotRequestData()
              .setClusterId(clusterId)
              .setMaxBytes(MAX_BYTES)
              .setTopics(List.of(topic));
      var answer =
          (FetchSnapshotResponseData)
              link.send(controller, new FetchSnapshotRequest.Builder(request)).join().data();
      Errors.forCode(answer.errorCode()).maybeThrow();
      part = answer.topics().getFirst().partitions().getFirst();
      Errors.forCode(part.errorCode()).maybeThrow();
      bytes.writeBytes(Utils.toArray(((MemoryRecords) part.unalignedRecords()).buffer()));
    } while (bytes.size() < part.size());
    Records records = MemoryRecords.readableRecords(ByteBuffer.wrap(bytes.toByteArray()));
    log = MetadataLog.ofSnapshot(records, id.endOffset(), id.epoch());
    LOG.info(
        "Read {} bytes of Kafka's metadata snapshot at offset {}", bytes.size(), id.endOffset());
  }

  private static void pause(long ms) {
    LockSupport.parkNanos(MILLISECONDS.toNanos(ms));
  }
}
