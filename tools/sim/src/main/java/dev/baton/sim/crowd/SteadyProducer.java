package dev.baton.sim.crowd;

import static java.util.Objects.requireNonNull;

import dev.baton.sim.crowd.Lane.Batch;
import dev.baton.sim.crowd.Trail.Stage;
import dev.baton.sim.world.Violation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer with the Java client's defaults. It takes every message at once, however
 * many wait. It never gives a batch up, where Java would after two minutes.
 */
final class SteadyProducer {
  private static final int REQUESTS_IN_FLIGHT = 5;
  private static final long LINGER_MS = 5;
  private static final int TIMEOUT_MS = 30_000;
  private static final int MIN_VALUE_BYTES = 200;
  private static final int MAX_VALUE_BYTES = 1_000;
  static final int MEAN_VALUE_BYTES = (MIN_VALUE_BYTES + MAX_VALUE_BYTES) / 2;
  private static final long NO_ID = -1;

  /** As in the bench's storms. */
  private static final long DEAF_MS = 500;

  private final Crowd crowd;
  private final int number;
  private final JavaClient client;
  private final List<Lane> lanes;
  private long id = NO_ID;
  private short epoch;

  SteadyProducer(Crowd crowd, int number, List<Integer> partitions) {
    this.crowd = crowd;
    this.number = number;
    client =
        new JavaClient(
            crowd, "producer-" + number, partitions, REQUESTS_IN_FLIGHT, this::sendWhatIsDue);
    lanes = client.routes().stream().map(it -> new Lane(it, crowd.timeline)).toList();
  }

  void start() {
    client.start(this::askForId);
  }

  boolean hasId() {
    return id != NO_ID;
  }

  void send() {
    Batch batch = append(crowd.dice.pick(lanes));
    if (batch.records.size() == 1) {
      crowd.timeline.afterMs(LINGER_MS, this::sendWhatIsDue);
    }
  }

  void sendBatch(int messages) {
    Lane lane = crowd.dice.pick(lanes);
    for (int i = 1; i < messages; i++) {
      append(lane);
    }
    append(lane).isFull = true;
    sendWhatIsDue();
  }

  /** Fills a window, reads no answers, and then loses all of its connections. */
  void joinStorm() {
    client.links().forEach(NodeLink::stopReading);
    Lane lane = crowd.dice.pick(lanes);
    for (int i = 0; i < REQUESTS_IN_FLIGHT; i++) {
      append(lane).isFull = true;
    }
    sendWhatIsDue();
    crowd.timeline.afterMs(DEAF_MS, () -> List.copyOf(client.links()).forEach(NodeLink::drop));
  }

  void showWaits(Figures figures) {
    for (Lane lane : lanes) {
      Batch oldest = lane.oldest();
      if (oldest != null) {
        figures.waited(oldest.trail);
      }
    }
  }

  @Nullable Trail trailOf(int partition, int sequence) {
    for (Lane lane : lanes) {
      Batch batch = lane.route.number == partition ? lane.withSequence(sequence) : null;
      if (batch != null) {
        return batch.trail;
      }
    }
    return null;
  }

  private Batch append(Lane lane) {
    int message = crowd.offer(number, lane.route.number);
    // Random, as the store must not find more to compress than in the bench's.
    byte[] value = new byte[crowd.dice.between(MIN_VALUE_BYTES, MAX_VALUE_BYTES)];
    crowd.dice.nextBytes(value);
    byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(message).array();
    return lane.append(new SimpleRecord(crowd.realm.wallClockMs(), key, value));
  }

  private void askForId() {
    client.askAnyNode(
        new InitProducerIdRequestData()
            .setTransactionalId(null)
            .setTransactionTimeoutMs(Integer.MAX_VALUE),
        InitProducerIdResponseData.class,
        answer -> {
          if (answer == null || answer.errorCode() != Errors.NONE.code()) {
            crowd.timeline.afterMs(JavaClient.FIRST_RETRY_MS, this::askForId);
          } else {
            id = answer.producerId();
            epoch = answer.producerEpoch();
            crowd.introduce(id, this);
          }
        });
  }

  private void sendWhatIsDue() {
    for (Lane lane : lanes) {
      for (Batch batch; hasId() && (batch = lane.next()) != null && !lingers(batch); ) {
        batch.trail.node = lane.route.leader;
        NodeLink leader = client.leaderOf(lane.route);
        if (leader == null) {
          batch.trail.enter(client.obstacle(lane.route));
          break;
        }
        produce(leader, lane.route.leader);
      }
    }
  }

  private static boolean lingers(Batch batch) {
    return batch.trail.attempts == 0 && !batch.isFull && batch.trail.waitMs() < LINGER_MS;
  }

  /** One batch that is due takes along one of every other partition with the same leader. */
  private void produce(NodeLink link, int node) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MS);
    var batches = new ArrayList<Batch>(1);
    for (Lane lane : lanes) {
      Batch batch = lane.route.leader == node ? lane.next() : null;
      if (batch != null) {
        lane.sending(batch);
        batch.trail.node = node;
        batch.trail.enter(Stage.NETWORK);
        batches.add(batch);
        add(batch, request);
      }
    }
    link.send(
        request, ProduceResponseData.class, answer -> batches.forEach(it -> answered(it, answer)));
    for (Batch batch : batches) {
      int attempt = batch.trail.attempts;
      link.onArrival(() -> batch.trail.enter(Stage.PORT, attempt));
    }
  }

  private void add(Batch batch, ProduceRequestData request) {
    JavaClient.Route route = batch.lane.route;
    TopicProduceData topic = request.topicData().find(route.name.topic(), route.topicId);
    if (topic == null) {
      topic = new TopicProduceData().setName(route.name.topic()).setTopicId(route.topicId);
      request.topicData().add(topic);
    }
    var records =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE,
            id,
            epoch,
            batch.sequence,
            batch.records.toArray(SimpleRecord[]::new));
    topic
        .partitionData()
        .add(new PartitionProduceData().setIndex(route.name.partition()).setRecords(records));
  }

  private void answered(Batch batch, @Nullable ProduceResponseData answer) {
    if (answer == null) {
      retry(batch);
      return;
    }
    JavaClient.Route route = batch.lane.route;
    PartitionProduceResponse outcome = outcomeFor(route, answer);
    Errors error = Errors.forCode(outcome.errorCode());
    if (error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER) {
      batch.lane.acknowledged(batch);
      crowd.acknowledged(batch, error == Errors.NONE ? outcome.baseOffset() : Ledger.SOMEWHERE);
      return;
    }
    // The oldest batch is never out of order, unless the node has lost an acknowledged one.
    boolean isBehindAGap =
        error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && batch != batch.lane.oldest();
    Violation.unless(
        error.exception() instanceof RetriableException || isBehindAGap,
        this,
        () -> "%s got %s for %s".formatted(client.name, error, route.name));
    if (error.exception() instanceof InvalidMetadataException) {
      var hint = outcome.currentLeader();
      var _ = client.onRefusal(route, error, hint.leaderId(), hint.leaderEpoch());
    }
    retry(batch);
  }

  private static PartitionProduceResponse outcomeFor(
      JavaClient.Route route, ProduceResponseData answer) {
    return requireNonNull(answer.responses().find("", route.topicId)).partitionResponses().stream()
        .filter(it -> it.index() == route.name.partition())
        .findAny()
        .orElseThrow();
  }

  private void retry(Batch batch) {
    crowd.figures.retries++;
    long backoffMs = crowd.backoffMs(JavaClient.FIRST_RETRY_MS, batch.trail.attempts - 1);
    batch.inFlight = false;
    batch.retryAtMs = crowd.timeline.nowMs() + backoffMs;
    batch.trail.enter(Stage.BACKOFF);
    crowd.timeline.afterMs(backoffMs, this::sendWhatIsDue);
  }
}
