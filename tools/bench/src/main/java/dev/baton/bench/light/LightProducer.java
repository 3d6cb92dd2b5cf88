package dev.baton.bench.light;

import static java.util.Objects.requireNonNull;

import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.client.Count;
import dev.baton.bench.client.Message;
import dev.baton.bench.client.Schedule;
import dev.baton.bench.timing.Stage;
import dev.baton.bench.timing.Trail;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** An idempotent producer, by the rules of the stock client's {@code Sender}. */
final class LightProducer {
  /** What all the producers of a process share. */
  static final class Pool {
    final Compression compression;
    final long lingerNanos;

    /** Of messages that are neither acknowledged nor failed. */
    long bufferedBytes;

    Pool(String compression, int lingerMs) {
      this.compression = Compression.of(compression).build();
      this.lingerNanos = TimeUnit.MILLISECONDS.toNanos(lingerMs);
    }
  }

  private static final long DELIVERY_TIMEOUT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Stock.DELIVERY_TIMEOUT_MS);

  private static final Comparator<Batch> BY_PARTITION =
      Comparator.comparingInt(batch -> batch.lane.route.partition.index());

  final List<PartitionLedger> partitions;
  private final int number;
  private final Loop loop;
  private final Pool pool;
  private final Client client;
  private final Map<PartitionLedger, Lane> lanes = new HashMap<>();
  private final List<Lane> busy = new ArrayList<>();
  private final Runnable pump = this::pump;
  private boolean askingForId;
  private boolean written;
  private int unsettledMessages;
  private long producerId = RecordBatch.NO_PRODUCER_ID;
  private short producerEpoch;

  LightProducer(int number, List<PartitionLedger> partitions, Loop loop, Pool pool) {
    this.number = number;
    this.partitions = partitions;
    this.loop = loop;
    this.pool = pool;
    // A broker may know a stock producer by its default client id, before it has written.
    client = new Client("producer-" + number, loop, partitions, Stock.PRODUCER_REQUESTS_IN_FLIGHT);
    client.routes.all().forEach(route -> lanes.put(route.partition, new Lane(route)));
  }

  void start() {
    client.start(pump);
  }

  boolean hasId() {
    return producerId != RecordBatch.NO_PRODUCER_ID;
  }

  boolean hasWritten() {
    return written;
  }

  boolean isIdle() {
    return busy.isEmpty();
  }

  int unsettledMessages() {
    return unsettledMessages;
  }

  void send(Schedule.Send send, long dueNanos) {
    Batch batch = append(send, dueNanos);
    if (batch.messages.size() == 1) {
      loop.at(dueNanos + pool.lingerNanos, pump);
    }
  }

  /** Sends a message without lingering, and ends its batch. */
  void flush(Schedule.Send send, long dueNanos) {
    append(send, dueNanos).full = true;
    pump();
  }

  void stopReading() {
    client.connections().forEach(Connection::stopReading);
  }

  /** Loses every connection, and returns the batches whose answers were lost with them. */
  List<Batch> cut() {
    client.connections().forEach(Connection::drop);
    return busy.stream().flatMap(lane -> lane.inFlight().stream()).toList();
  }

  /** Fails whatever is not yet acknowledged. */
  void close() {
    client.close();
    while (!busy.isEmpty()) {
      fail(requireNonNull(busy.getFirst().oldest()), new KafkaException("the bench gave up"));
    }
  }

  private Batch append(Schedule.Send send, long dueNanos) {
    Message message = Message.sent(send, number, dueNanos, loop.recorder);
    Lane lane = requireNonNull(lanes.get(send.partition()));
    if (lane.isEmpty()) {
      busy.add(lane);
    }
    unsettledMessages++;
    pool.bufferedBytes += Batch.sizeOf(message);
    return lane.append(message);
  }

  private void pump() {
    long nowNanos = loop.nowNanos();
    expire(nowNanos);
    if (!hasId()) {
      Stage stage = client.routes.brokers().isEmpty() ? Stage.METADATA : Stage.PRODUCER_ID;
      busy.forEach(
          lane -> requireNonNull(lane.oldest()).trail.enter(stage, Trail.NO_NODE, nowNanos));
      askForId();
      return;
    }
    for (Lane lane : busy) {
      for (Batch batch; (batch = lane.next(nowNanos, producerEpoch)) != null; ) {
        boolean lingers =
            batch.attempts == 0
                && !batch.full
                && nowNanos < batch.createdAtNanos + pool.lingerNanos;
        Connection leader = lingers ? null : client.leaderOf(lane.route, batch.trail);
        if (leader == null) {
          break;
        }
        produce(leader, batch, nowNanos);
      }
    }
  }

  private void askForId() {
    if (askingForId || client.routes.brokers().isEmpty()) {
      return;
    }
    askingForId = true;
    client.askAny(
        new InitProducerIdRequestData()
            .setTransactionalId(null)
            .setTransactionTimeoutMs(Integer.MAX_VALUE),
        InitProducerIdResponseData.class,
        answer -> {
          Errors error =
              answer == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(answer.errorCode());
          if (answer != null && error == Errors.NONE) {
            producerId = answer.producerId();
            producerEpoch = answer.producerEpoch();
            pump();
            return;
          }
          if (!Stock.isRetriable(error)) {
            loop.recorder.error("producer id", "producer " + number, error.exception());
          }
          client.after(
              Stock.RETRY_BACKOFF.backoff(0),
              () -> {
                askingForId = false;
                pump();
              });
        });
  }

  /** One batch that is due takes along a batch of every other partition with the same leader. */
  private void produce(Connection leader, Batch due, long nowNanos) {
    List<Batch> batches = new ArrayList<>(1);
    batches.add(due);
    int bytes = due.bytes;
    for (Lane lane : busy) {
      boolean along = lane != due.lane && lane.route.leader == due.lane.route.leader;
      Batch batch = along ? lane.next(nowNanos, producerEpoch) : null;
      if (batch != null && bytes + batch.bytes <= Stock.REQUEST_BYTES) {
        batches.add(batch);
        bytes += batch.bytes;
      }
    }
    batches.sort(BY_PARTITION);
    for (Batch batch : batches) {
      batch.lane.sending(batch, producerEpoch);
      batch.trail.enter(Stage.IN_FLIGHT, leader.node.id(), nowNanos);
    }
    loop.produceRequests.increment();
    leader.send(new Produce(leader.node.id(), batches));
  }

  private final class Produce implements Connection.Request {
    private final int node;
    private final List<Batch> batches;

    Produce(int node, List<Batch> batches) {
      this.node = node;
      this.batches = batches;
    }

    @Override
    public ApiKeys api() {
      return ApiKeys.PRODUCE;
    }

    @Override
    public int maxBytes() {
      return ProduceCodec.maxBytes(batches);
    }

    @Override
    public void write(ByteBuffer out) {
      ProduceCodec.write(out, batches, pool.compression, producerId);
    }

    @Override
    public void answered(@Nullable ByteBuffer bytes) {
      if (client.isClosed()) {
        return;
      }
      if (bytes == null) {
        batches.forEach(batch -> retry(batch, Errors.NETWORK_EXCEPTION));
      } else {
        ProduceCodec.Answer answer = ProduceCodec.read(bytes);
        answer.endpoints().forEach(client.routes::addBroker);
        for (Batch batch : batches) {
          complete(node, batch, answer.outcomeOf(batch.lane.route));
        }
      }
      client.changed();
    }
  }

  private void complete(int node, Batch batch, ProduceCodec.Outcome outcome) {
    Errors error = outcome.error();
    if (error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER) {
      settle(batch, true);
      written = true;
      loop.recorder.acknowledgedBy(node, batch.messages.size());
      if (error == Errors.NONE) {
        batch.acknowledged(outcome.baseOffset());
      } else {
        // This code says that the batch is stored, but not where. Readers must still find it once.
        loop.recorder.add(Count.DUPLICATE_SEQUENCES, 1);
        batch.messages.forEach(Message::accepted);
      }
      return;
    }
    if (error.exception() instanceof InvalidMetadataException) {
      client.routes.hint(batch.lane.route, error, outcome.hint());
      client.refreshMetadata();
    }
    if (batch.lane.mustRestart(batch, error, outcome.logStartOffset())) {
      bumpEpoch(batch.lane);
    }
    if (Stock.isRetriable(error)
        || error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
        || error == Errors.UNKNOWN_PRODUCER_ID) {
      retry(batch, error);
    } else {
      fail(batch, error.exception(outcome.message()));
    }
  }

  private void retry(Batch batch, Errors cause) {
    batch.trail.backOff(cause, loop.nowNanos());
    loop.recorder.add(Count.RETRIES, 1);
    batch.inFlight = false;
    batch.retryAtNanos = loop.nanosIn(Stock.RETRY_BACKOFF.backoff(batch.attempts - 1L));
    loop.at(
        batch.retryAtNanos,
        () -> {
          if (!batch.inFlight && batch.lane.oldest() != batch) {
            batch.trail.enter(Stage.QUEUED, batch.lane.route.leader, loop.nowNanos());
          }
          pump();
        });
  }

  private void expire(long nowNanos) {
    for (int n = busy.size() - 1; n >= 0; n--) {
      Lane lane = busy.get(n);
      Batch batch;
      while ((batch = lane.oldest()) != null
          && !batch.inFlight
          && nowNanos - batch.createdAtNanos > DELIVERY_TIMEOUT_NANOS) {
        fail(batch, new TimeoutException("not acknowledged in " + batch.attempts + " attempts"));
      }
    }
  }

  /**
   * A failed batch leaves a gap in the sequence, so the lane starts again in a new epoch. After an
   * expiry its other batches may be stored already, so they keep their numbers until they are
   * settled.
   */
  private void fail(Batch batch, Exception cause) {
    settle(batch, false);
    batch.messages.forEach(message -> message.failed(cause));
    if (batch.attempts == 0 || client.isClosed()) {
      return;
    }
    if (cause instanceof TimeoutException) {
      nextEpoch();
    } else {
      bumpEpoch(batch.lane);
    }
  }

  private void bumpEpoch(Lane lane) {
    lane.restart(nextEpoch());
  }

  private short nextEpoch() {
    loop.recorder.add(Count.EPOCH_BUMPS, 1);
    return ++producerEpoch;
  }

  private void settle(Batch batch, boolean acknowledged) {
    unsettledMessages -= batch.messages.size();
    pool.bufferedBytes -= batch.bytes;
    batch.lane.settled(batch, acknowledged);
    if (batch.lane.isEmpty()) {
      busy.remove(batch.lane);
    }
  }
}
