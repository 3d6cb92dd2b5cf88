package dev.baton.sim.client;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.sim.check.AcknowledgedAppears;
import dev.baton.sim.check.Checks;
import dev.baton.sim.check.Sent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer on one partition. It has up to five batches in flight. After any failure
 * it connects to another node, and sends all that are unacknowledged again, for as long as it
 * takes. Told that it was forgotten, it cannot know which of them are stored, so it gives them up
 * and starts a new epoch.
 */
public final class Producer {
  private static final int MAX_IN_FLIGHT = 5;

  private static final class Flight {
    final Batches.Parcel parcel;
    final Sent batch;
    final int epoch;
    final int firstSequence;
    final long madeAtMs;
    boolean acknowledged;

    Flight(Batches.Parcel parcel, int epoch, int firstSequence, long madeAtMs) {
      this.madeAtMs = madeAtMs;
      this.parcel = parcel;
      batch = parcel.batch();
      this.epoch = epoch;
      this.firstSequence = firstSequence;
    }
  }

  private final Clients clients;
  private final Checks checks;
  private final PartitionId partition;
  private final Batches batches;
  private final Deque<Flight> window = new ArrayDeque<>();
  private OptionalLong producerId = OptionalLong.empty();
  private @Nullable Connection connection;
  private boolean connecting;
  private int epoch;
  private int nextSequence;
  private @Nullable Flight lastStored;
  private String lastFailure = "none";

  public Producer(Clients clients, PartitionId partition) {
    this.clients = clients;
    this.partition = partition;
    checks = clients.checks();
    batches = new Batches(clients, partition, true);
  }

  /** Sends new batches, as many of them as the window has room for. */
  public void produce(int count) {
    produce(count, batches::plain);
  }

  /** Sends one batch with a record for each key. "-a" is a tombstone, and "" has no key. */
  public void produce(List<String> keys) {
    produce(1, () -> batches.keyed(keys));
  }

  /** Sends one batch of some plain records, and a scheduled one for each delay. */
  public void schedule(int immediate, List<Long> delaysMs) {
    produce(1, () -> batches.make(immediate, delaysMs));
  }

  void scheduleAtRandom(int count) {
    produce(count, batches::withRandomDelays);
  }

  private void produce(int count, Supplier<Batches.Parcel> parcels) {
    for (int i = 0; i < count && window.size() < MAX_IN_FLIGHT; i++) {
      var flight = new Flight(parcels.get(), epoch, nextSequence, nowMs());
      nextSequence += flight.parcel.count();
      window.add(flight);
      if (connection != null) {
        send(connection, flight);
      }
    }
    if (connection == null) {
      reconnect();
    }
  }

  /** Whether everything has been acknowledged, or no longer can be. */
  public boolean isDrained() {
    return window.isEmpty() || checks.errors.isDoomed(partition);
  }

  /** Starts its sequence over, as Kafka's clients do after some errors. */
  void bumpEpochIfDrained() {
    if (window.isEmpty()) {
      epoch++;
      nextSequence = 0;
    }
  }

  @Override
  public String toString() {
    List<Sent> waiting = window.stream().map(flight -> flight.batch).toList();
    return "a producer on %s waits for %s, last told: %s"
        .formatted(partition, waiting, lastFailure);
  }

  private long nowMs() {
    return clients.realm().timeline().nowMs();
  }

  private void reconnect() {
    connection = null;
    if (!connecting && !isDrained()) {
      connecting = true;
      int backoffMs = clients.dice().spread(1, 200);
      clients.realm().timeline().afterMs(backoffMs, () -> clients.connect(this::resume));
    }
  }

  private void resume(Connection fresh) {
    if (producerId.isEmpty()) {
      askForId(fresh);
      return;
    }
    connecting = false;
    connection = fresh;
    window.stream().filter(flight -> !flight.acknowledged).forEach(flight -> send(fresh, flight));
  }

  private void askForId(Connection through) {
    through.<OptionalLong>ask(
        "producer id",
        (server, done) -> done.accept(server.broker().nextProducerId()),
        id -> id.ifPresent(value -> checks.producerIds.issued(through.server().member(), value)),
        id -> {
          producerId = id.orElse(OptionalLong.empty());
          lastFailure = producerId.isEmpty() ? "no producer id" : lastFailure;
          connecting = false;
          reconnect();
        });
  }

  private void send(Connection through, Flight flight) {
    Records.Builder records =
        flight
            .parcel
            .records()
            .setProducerId(producerId.orElseThrow())
            .setProducerEpoch(flight.epoch)
            .setFirstSequence(flight.firstSequence)
            .setFingerprint(flight.batch.toString().hashCode());
    Request request = Requests.write(Entry.newBuilder().setRecords(records));
    boolean followsAnAck = window.getFirst().batch.equals(flight.batch);
    through.call(
        partition,
        new About(partition, "produce", flight.batch),
        request,
        reply -> check(flight, followsAnAck, reply),
        reply -> settle(through, flight, reply));
  }

  private void check(Flight flight, boolean followsAnAck, Reply reply) {
    Status status = reply.getStatus();
    boolean current = flight.epoch == epoch;
    boolean recent = batches.made() - flight.batch.serial() <= MAX_IN_FLIGHT;
    if (status == Status.OK && (lastStored == null || lastStored.madeAtMs <= flight.madeAtMs)) {
      lastStored = flight;
    }
    boolean isLast = batches.made() - flight.batch.serial() == 1;
    boolean mayHaveIdled =
        reply.getPresumedRetry()
            && !isLast
            && nowMs() - flight.madeAtMs >= clients.realm().producerLimits().keptMs();
    if (status == Status.OK
        && (!recent || mayHaveIdled)
        && reply.getOffset() == AcknowledgedAppears.NO_OFFSET) {
      // Only a late copy of a request that nobody waits for any more may go without its offset, or
      // an earlier batch of a producer that may have lost its row since. A port then searches the
      // log.
      checks.schedule.acknowledged(flight.batch, flight.parcel.scheduled(), reply.getOffset());
      return;
    }
    switch (status) {
      case OK -> checks.acknowledged(flight.batch, flight.parcel.scheduled(), reply.getOffset());
      case SEQUENCE_GAP ->
          checks.errors.sequenceError(flight.batch, status, followsAnAck && current);
      case OUT_OF_SEQUENCE -> checks.errors.sequenceError(flight.batch, status, true);
      case STALE_PRODUCER_EPOCH -> checks.errors.sequenceError(flight.batch, status, current);
      case PRODUCER_FORGOTTEN ->
          checks.errors.forgotten(
              flight.batch, longestIdleMs(flight), clients.realm().producerLimits().keptMs());
      default -> checks.errors.refused(partition, status, flight.batch);
    }
  }

  /** With nothing stored in its epoch, it may share the fate of any producer of this run. */
  private long longestIdleMs(Flight flight) {
    return lastStored != null && lastStored.epoch == flight.epoch
        ? nowMs() - lastStored.madeAtMs
        : nowMs();
  }

  private void settle(Connection through, Flight flight, Optional<Reply> reply) {
    if (reply.filter(Replies::isOk).isPresent()) {
      clients.realm().trace().count("client: batches acknowledged");
      flight.acknowledged = true;
      while (!window.isEmpty() && window.getFirst().acknowledged) {
        window.removeFirst();
      }
    } else if (flight.epoch == epoch
        && reply.filter(it -> it.getStatus() == Status.PRODUCER_FORGOTTEN).isPresent()) {
      clients.realm().trace().count("client: producers told that they were forgotten");
      window.clear();
      bumpEpochIfDrained();
    } else if (through.equals(connection)) {
      lastFailure =
          reply.map(it -> it.getStatus().name()).orElse("nothing") + " by " + through.server();
      reconnect();
    }
  }
}
