package dev.baton.sim.adoption;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.SourceKafka;
import dev.baton.core.api.SourceKafka.Appended;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.Fetched;
import dev.baton.core.api.SourceKafka.Measured;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Route;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A Kafka cluster, and each node's way to it. That way keeps no order, and can lose a request or an
 * answer, or deliver a request long after its sender has given up or died.
 */
public final class ModelKafka implements Witness {
  /** The chance of each mishap, for each request and each answer. */
  public record Weather(double lost, double late, int maxLateMs) {
    public static final Weather CLEAR = new Weather(0, 0, 1);
  }

  /** An append on its way, which a story can keep there. */
  public record Parcel(int node, Tag tag, KafkaLog.Origin origin, Runnable deliver) {}

  static final long QUIET_MS = 1_000;

  private static final Failed TIMED_OUT = new Failed("REQUEST_TIMED_OUT");

  private final Realm realm;
  private final Dice dice;
  private final Map<PartitionId, KafkaLog> logs = new LinkedHashMap<>();
  private final int wayMicros;
  private Weather weather = Weather.CLEAR;
  private Predicate<Parcel> intercepts = _ -> false;
  private int timeoutMs = 2_000;
  private int fetchDelayMs;
  private boolean servesFetches = true;

  ModelKafka(Realm realm, Dice dice) {
    this.realm = realm;
    this.dice = dice;
    wayMicros = dice.spread(200, 3_000);
  }

  public KafkaLog log(PartitionId partition) {
    return logs.computeIfAbsent(partition, _ -> new KafkaLog(realm, dice.fork()));
  }

  public void setWeather(Weather next) {
    weather = next;
  }

  /** An append for which this gives true goes on only when it is delivered. */
  public void intercept(Predicate<Parcel> filter) {
    intercepts = filter;
  }

  /** For the calls that are made from now on. */
  public void setTimeout(int ms) {
    timeoutMs = ms;
  }

  /** For the answers that Kafka gives from now on. */
  public void delayFetches(int ms) {
    fetchDelayMs = ms;
  }

  public void serveFetches(boolean serves) {
    servesFetches = serves;
  }

  /** A node connects a moment after its start. */
  @Override
  public void reopened(int node, RecordStore store, List<JournalRecord> journal) {
    realm
        .timeline()
        .afterMs(dice.spread(1, 500), () -> realm.named("n" + node).ifPresent(this::connect));
  }

  private void connect(Machine machine) {
    Incarnation process = machine.process();
    if (process != null) {
      process.run(() -> process.operator().adopter().attach(new Link(process)));
    }
  }

  /** Makes a call from outside the realm. */
  <T> void call(Consumer<Consumer<T>> serve, Consumer<T> done, T timedOut) {
    boolean[] answered = {false};
    Consumer<T> once =
        answer -> {
          if (!answered[0]) {
            answered[0] = true;
            done.accept(answer);
          }
        };
    travel(() -> serve.accept(answer -> travel(() -> once.accept(answer))));
    realm.timeline().afterMs(timeoutMs, () -> once.accept(timedOut));
  }

  private void travel(Runnable arrive) {
    if (!dice.chance(weather.lost())) {
      long lateMs = dice.chance(weather.late()) ? dice.spread(1, weather.maxLateMs()) : 0;
      realm.timeline().afterMicros(1_000 * lateMs + dice.between(wayMicros / 2, wayMicros), arrive);
    }
  }

  private final class Link implements SourceKafka {
    private final Incarnation process;

    Link(Incarnation process) {
      this.process = process;
    }

    @Override
    public void append(PartitionId partition, ByteString batch, Consumer<Appended> done) {
      Violation.unless(
          BatchHeaders.producerId(batch) >= 0, this, () -> "a batch has no producer id");
      Route route = requireNonNull(process.broker().route(partition));
      var origin =
          Routes.isOnKafka(route) ? KafkaLog.Origin.FORWARDED : KafkaLog.Origin.WRITTEN_BACK;
      // The node may reuse the batch's memory.
      ByteString sent = ByteString.copyFrom(batch.toByteArray());
      ModelKafka.this.<Appended>call(
          answer -> {
            Runnable deliver =
                () -> log(partition).append(sent, origin, route.getUpstream().getReturns(), answer);
            if (!intercepts.test(new Parcel(process.id(), Tag.of(sent), origin, deliver))) {
              deliver.run();
            }
          },
          onLoop(done),
          TIMED_OUT);
    }

    @Override
    public void merge(List<ByteString> batches, Consumer<Merged> done) {
      int taken = dice.chance(0.1) ? dice.between(1, batches.size()) : batches.size();
      ByteString batch = batches.stream().limit(taken).reduce(Tag::merge).orElseThrow();
      realm.trace().count("kafka: merges");
      realm.timeline().afterMicros(100, () -> onLoop(done).accept(new Merged(batch, taken)));
    }

    @Override
    public void fetch(PartitionId partition, long offset, int lastEpoch, Consumer<Fetched> done) {
      ModelKafka.this.<Fetched>call(
          answer -> log(partition).fetch(offset, lastEpoch, got -> pass(got, answer)),
          onLoop(done),
          TIMED_OUT);
    }

    @Override
    public void end(PartitionId partition, Consumer<Measured> done) {
      ModelKafka.this.<Measured>call(
          answer -> answer.accept(log(partition).end()), onLoop(done), TIMED_OUT);
    }

    @Override
    public void endOfEpoch(PartitionId partition, int epoch, Consumer<Measured> done) {
      ModelKafka.this.<Measured>call(
          answer -> answer.accept(log(partition).endOfEpoch(epoch)), onLoop(done), TIMED_OUT);
    }

    @Override
    public void compare(PartitionId partition, BooleanSupplier isWanted, Consumer<Compared> done) {
      throw new Violation("NoNeedlessComparison", "this Kafka has no cleaner, and leaves no gap");
    }

    @Override
    public long quietMs() {
      return QUIET_MS;
    }

    private void pass(Fetched got, Consumer<Fetched> answer) {
      Fetched given = servesFetches ? got : TIMED_OUT;
      realm.timeline().afterMs(fetchDelayMs, () -> answer.accept(given));
    }

    private <T> Consumer<T> onLoop(Consumer<T> done) {
      return answer -> process.run(() -> done.accept(answer));
    }
  }
}
