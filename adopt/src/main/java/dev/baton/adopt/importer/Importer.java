package dev.baton.adopt.importer;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.report.LogComparisons;
import dev.baton.adopt.standby.Standbys;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.Broker;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.UpstreamChange;
import dev.baton.kafka.memory.ProcessMemory;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Takeover} for each of Kafka's partitions that this node leads in Baton. */
public final class Importer implements AutoCloseable {
  /** Each takes three requests in turn, on the link that cuts use too. */
  static final int MAX_SURVEYS = 32;

  /** For what no event announces: a time that has passed, or a survey's turn. */
  private static final long TICK_MS = 100;

  private static final int PARTITIONS_PER_MS = 50;

  private final Context context;
  private final long maxBufferedBytes;
  private final StandbyLag lag;
  private final Map<PartitionId, Takeover> led = new LinkedHashMap<>();
  private final Map<Takeover.Source, Fetcher> fetchers = new HashMap<>();
  private Broker.Watch routes = () -> {};
  private boolean reviewDue;
  private boolean closed;

  Importer(Context context, long maxBufferedBytes) {
    this.context = context;
    this.maxBufferedBytes = maxBufferedBytes;
    lag = new StandbyLag(context);
    context.standbys.onProgress(this::onStandbyProgress);
    tick();
  }

  /** Call it on the protocol loop, which {@code loop} runs tasks on. */
  public static Importer start(
      Broker broker, Adopter adopter, KafkaCluster cluster, Standbys standbys, Executor loop) {
    var kafka = new LinkedSource(broker, cluster, loop);
    var context =
        new Context(
            broker.self().getId(),
            broker.scheduler(),
            new BrokerLogs(broker, adopter, new LogComparisons(broker, cluster, loop)),
            kafka,
            standbys);
    var importer = new Importer(context, ProcessMemory.PLAN.intLimit(HeapShare.IMPORTED_BATCHES));
    importer.routes = broker.watchRoutes(id -> broker.scheduler().soon(() -> importer.onRoute(id)));
    List.copyOf(broker.routes()).forEach(route -> importer.onRoute(Routes.partition(route)));
    cluster.onChange(() -> loop.execute(importer::onKafkaChanged));
    return importer;
  }

  @Override
  public void close() {
    closed = true;
    routes.cancel();
    led.values().forEach(Takeover::stop);
    led.clear();
  }

  /** What keeps held partitions from going back, if that has lasted. Call it at a steady beat. */
  public Optional<String> laggingStandbys() {
    return lag.review(led.keySet());
  }

  Context context() {
    return context;
  }

  void onRoute(PartitionId id) {
    Route route = context.logs.route(id);
    if (!closed && route != null && hasWork(route)) {
      led.computeIfAbsent(id, _ -> new Takeover(context, id, this::enlist)).advance();
    } else if (led.containsKey(id)) {
      led.remove(id).stop();
      context.standbys.forget(id);
    }
  }

  /** A review looks at every partition, so with many of them close changes share one. */
  private void onKafkaChanged() {
    if (!reviewDue) {
      reviewDue = true;
      context.scheduler.after(led.size() / PARTITIONS_PER_MS, this::advanceAll);
    }
  }

  private void advanceAll() {
    reviewDue = false;
    List.copyOf(led.values()).forEach(Takeover::advance);
  }

  private boolean hasWork(Route route) {
    return route.hasUpstream() && route.getLeader() == context.self && !route.getDeleted();
  }

  private void onStandbyProgress(PartitionId id) {
    Route route = context.logs.route(id);
    if (route != null && !route.getUpstream().getWish().getOnBaton()) {
      onRoute(id);
    }
  }

  private void enlist(Takeover partition) {
    Takeover.Source source = partition.source();
    if (source != null) {
      fetchers
          .computeIfAbsent(source, _ -> new Fetcher(context, source, maxBufferedBytes))
          .add(partition);
    }
  }

  private void tick() {
    if (!closed) {
      advanceAll();
      context.scheduler.after(TICK_MS, this::tick);
    }
  }

  private record BrokerLogs(Broker broker, Adopter adopter, LogComparisons comparisons)
      implements LocalLogs {
    @Override
    public @Nullable Route route(PartitionId id) {
      return broker.route(id);
    }

    @Override
    public long endOffset(PartitionId id) {
      return broker.endOffset(id);
    }

    @Override
    public long startOffset(PartitionId id) {
      return broker.startOffset(id);
    }

    @Override
    public long plannedAtMs(PartitionId id) {
      Move move = adopter.move();
      return Optional.ofNullable(route(id))
          .map(it -> it.getUpstream().getWish())
          .filter(it -> it.getOnBaton() && it.getMoveId() == move.getId())
          .map(_ -> move.getStartedMs())
          .orElse(0L);
    }

    @Override
    public void check(PartitionId id, BooleanSupplier isWanted, Consumer<Compared> done) {
      comparisons.check(id, isWanted, done);
    }

    /** The core replies in the middle of its fold, before it has published the route. */
    @Override
    public void write(PartitionId id, UpstreamChange.Builder change, Consumer<Reply> done) {
      broker.call(
          id,
          Requests.write(Entry.newBuilder().setUpstream(change)),
          reply -> broker.scheduler().soon(() -> done.accept(reply)));
    }
  }
}
