package dev.baton.server.monitor;

import dev.baton.core.api.HoldLag;
import dev.baton.core.api.PartitionSummary;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.RealmStatus.NodeStatus;
import dev.baton.core.model.Room;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.port.Observer.Timing;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeStats;
import dev.baton.kafka.metrics.PortCounts;
import dev.baton.storage.disk.WrittenBytes;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** The node's metrics in Prometheus's text format. None has a label for a user's topic or group. */
final class Metrics {
  /** What only the protocol loop can tell. */
  record Reading(boolean ready, PartitionSummary summary, NodeStats stats) {}

  private static final double MICROS_PER_SECOND = 1e6;
  private static final double[] BOUNDS_SECONDS =
      DoubleStream.concat(
              Arrays.stream(Histogram.BOUNDS_MICROS).mapToDouble(us -> us / MICROS_PER_SECOND),
              DoubleStream.of(Double.POSITIVE_INFINITY))
          .toArray();
  private static final List<String> PHASES =
      List.of("planned", "shadowing", "sealed", "draining", "held", "released");

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Meters meters;
  private @Nullable Reading reading;
  private PortCounts port = PortCounts.NONE;

  Metrics(NodeInfo self, Path dataDir, Meters meters, DoubleSupplier certificateExpiry) {
    this.meters = meters;
    Gauge.builder("baton.node.info", () -> 1)
        .description("Who this node is")
        .tags("node", String.valueOf(self.getId()), "baton_cluster", self.getCluster())
        .tags("zone", self.getZone(), "store", self.getStore())
        .register(registry);
    Gauge.builder("baton.certificate.expiry.seconds", certificateExpiry::getAsDouble)
        .description("When the TLS certificate in use ends, in epoch seconds")
        .register(registry);
    meters
        .longestTurnNanos()
        .forEach(
            (loop, nanos) ->
                Gauge.builder("baton.loop.longest.turn.seconds", () -> nanos.getAsLong() / 1e9)
                    .description("The longest turn of an event loop since the last scrape")
                    .tag("loop", loop)
                    .register(registry));
    addHistograms();
    addCounters();
    addPortCounters();
    addLoadGauges();
    addNodeGauges();
    addRealmGauges();
    List.of(
            new JvmMemoryMetrics(),
            new JvmGcMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics(),
            new DiskSpaceMetrics(dataDir.toFile()))
        .forEach(binder -> binder.bindTo(registry));
  }

  /** With no reading, the node counts as not ready, and its other gauges are NaN. */
  String scrape(@Nullable Reading latest) {
    reading = latest;
    port = meters.kafkaPort();
    return registry.scrape();
  }

  private void addHistograms() {
    for (Timing timing : Timing.values()) {
      Histogram counts = meters.of(timing);
      switch (timing) {
        case WRITE -> histogram("write_wait", "From a batch's admission to its answer", counts);
        case HOLD -> histogram("request_hold", "How long requests waited for a leader", counts);
        case SEAL_TO_OPEN ->
            histogram(
                "seal_to_open", "From a seal until this node had opened the next leg", counts);
        case SEAL_TO_ROUTE ->
            histogram(
                "seal_to_route", "From a seal until this node knew the next leg open", counts);
        case LATENESS ->
            histogram("scheduled_lateness", "From a message's due time to its delivery", counts);
      }
    }
    histogram("journal_sync", "One write and fsync of the journal", meters.journalSyncs());
  }

  private void addCounters() {
    for (Event event : Event.values()) {
      FunctionCounter.builder("baton.events", meters, each -> each.of(event))
          .description("Steps of the protocol")
          .tag("event", NodeLog.label(event))
          .register(registry);
    }
    for (WrittenBytes.Kind kind : WrittenBytes.Kind.values()) {
      FunctionCounter.builder("baton.disk.written.bytes", meters, each -> each.written(kind))
          .description("What this node has written to its disks")
          .tag("kind", kind.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    FunctionCounter.builder("process.cpu.seconds", meters, _ -> cpuSeconds())
        .description("CPU time of this process")
        .register(registry);
    FunctionCounter.builder("baton.history.copied.bytes", meters, Meters::copiedBytes)
        .description("History copied to this node")
        .register(registry);
    FunctionCounter.builder(
            "baton.requests.deferred",
            meters,
            _ -> reading == null ? 0 : reading.stats().getDeferredRequests())
        .description("Times that a connection had to wait for its turn")
        .register(registry);
  }

  private void addPortCounters() {
    FunctionCounter.builder("baton.fetches", meters, _ -> port.fetches())
        .description("Consumers' fetches that were answered")
        .register(registry);
    FunctionCounter.builder("baton.fetched.bytes", meters, _ -> port.fetchedBytes())
        .description("Bytes of batches sent to consumers")
        .register(registry);
    FunctionCounter.builder("baton.failed.logins", meters, _ -> port.failedLogins())
        .description("SASL logins refused for their credentials or mechanism")
        .register(registry);
    CounterWithCallback.builder()
        .name("baton_throttles_total")
        .help("Requests and new connections that went over a client's quota")
        .labelNames("quota")
        .callback(
            series -> port.throttles().forEach((of, count) -> series.call((double) count, of)))
        .register(registry.getPrometheusRegistry());
    CounterWithCallback.builder()
        .name("baton_responses_total")
        .help("Answers to Kafka requests, once under each error that they hold, or under NONE")
        .labelNames("api", "error")
        .callback(
            series ->
                port.answers()
                    .forEach((of, count) -> series.call((double) count, of.api(), of.error())))
        .register(registry.getPrometheusRegistry());
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  /** These need no reading, as they matter most when the loops are too late to give one. */
  private void addLoadGauges() {
    Gauge.builder("baton.write.longest.wait.seconds", () -> meters.writeWaitMs() / 1e3)
        .description("The longest recent wait of a write since it reached the socket")
        .register(registry);
    Gauge.builder("baton.record.age.seconds", () -> meters.state().getRecordAgeMs() / 1e3)
        .description("The oldest batch lately answered, by its own timestamp")
        .register(registry);
    for (Room.Resource resource : Room.Resource.values()) {
      Gauge.builder("baton.spare.ratio", () -> Room.usualOf(meters.state()).spare(resource) / 100.0)
          .description("What is spare of a resource. At 0 it is short")
          .tag("resource", resource.toString())
          .register(registry);
    }
    Gauge.builder("baton.background.yields", () -> meters.state().getBackgroundYields() ? 1 : 0)
        .description("Whether copies and other background work are slowed for want of room")
        .register(registry);
  }

  private void addNodeGauges() {
    Gauge.builder("baton.ready", () -> reading != null && reading.ready() ? 1 : 0)
        .description("Whether this node serves clients")
        .register(registry);
    stat("connections", "Open client connections", NodeStats::getConnections);
    stat("dependent.connections", "Those that hold up retirement", NodeStats::getDependentClients);
    stat("stranded.clients", "Sent on in vain, and now forwarded", NodeStats::getStrandedClients);
    stat("fetch.spacing.seconds", "Between small answers", it -> it.getFetchSpacingMs() / 1e3);
    stat("requests.held", "Requests that await a leader", NodeStats::getHeldRequests);
    stat("history.missing.bytes", "History left to copy here", NodeStats::getMissingBytes);
    stat(
        "compaction.paused.partitions",
        "Partitions led here whose compaction cannot go on",
        NodeStats::getCompactionPausedPartitions);
    stat(
        "compaction.paused.bytes",
        "What those have yet to clean",
        NodeStats::getCompactionPausedBytes);
    stat("scheduled.pending", "Scheduled messages where this node leads", NodeStats::getScheduled);
    stat(
        "consumer.lag",
        "Uncommitted records where this node leads",
        NodeStats::getConsumerLagRecords);
    stat("loop.lag.seconds", "How late the protocol loop runs", own -> own.getLoopLagMs() / 1e3);
    gauge("partitions.led", "Partitions that this node leads", now -> own(now, NodeStatus::leads));
    gauge(
        "replicas", "Partitions that this node is a member of", now -> own(now, NodeStatus::seats));
    String lagging = "This node's replicas that are out of sync";
    gauge(
        "replicas.lagging",
        lagging,
        now -> own(now, it -> it.load().laggingSeats()),
        "role",
        "member");
    gauge(
        "replicas.lagging",
        lagging,
        now -> own(now, it -> it.load().laggingCopies()),
        "role",
        "former_or_standby");
  }

  private void addRealmGauges() {
    status("realm.partitions", "The users' partitions", RealmStatus::partitions);
    status("realm.partitions.unavailable", "Partitions with no leader", RealmStatus::unavailable);
    status("realm.partitions.degraded", "Partitions below full strength", RealmStatus::degraded);
    status(
        "realm.partitions.moving",
        "Partitions sealed or draining at full strength",
        RealmStatus::moving);
    status(
        "realm.nodes.down",
        "Nodes that this one cannot reach",
        status ->
            nodes(status).stream()
                .filter(node -> node.stage().equals("down") && !node.duty().equals("removed"))
                .count());
    status(
        "realm.nodes.slow",
        "Nodes that lead nothing because their peers find them slow",
        status -> nodes(status).stream().filter(node -> !node.slow().isEmpty()).count());
    status(
        "realm.clusters",
        "Clusters that are not retired",
        status -> status.clusters().stream().filter(cluster -> !cluster.retired()).count());
    status(
        "realm.handoffs.held.up",
        "Clusters whose next handoffs wait for a node",
        status -> status.clusters().stream().filter(it -> !it.handoffsWaitFor().isEmpty()).count());
    hold("lag.seconds", "The age of the oldest write that a standby lacks", it -> it.ms() / 1e3);
    hold("lag.records", "The records that standbys lack, over all partitions", HoldLag::records);
    hold("partitions.unmeasured", "Held ones whose lag is not known", HoldLag::unknownPartitions);
    gauge(
        "upgrade.unfinished",
        "Whether a rolling upgrade runs or has halted",
        now -> now.summary().upgrading() ? 1 : 0);
    gauge("move.id", "The latest move's number, or 0", now -> now.summary().move().getId());
    for (String phase : PHASES) {
      ToDoubleFunction<Reading> count = now -> now.summary().phases().getOrDefault(phase, 0);
      gauge("move.partitions", "Partitions of the latest move", count, "phase", phase);
    }
    gauge(
        "move.paused",
        "Whether the latest move is paused",
        now -> now.summary().move().getState() == Move.State.PAUSED ? 1 : 0);
    gauge(
        "move.running",
        "Whether the latest move runs, and has partitions left to hand over or copy",
        now -> now.summary().move().getState() == Move.State.RUNNING && isUnfinished(now) ? 1 : 0);
  }

  private static boolean isUnfinished(Reading now) {
    return PHASES.subList(0, PHASES.indexOf("held")).stream()
        .anyMatch(phase -> now.summary().phases().getOrDefault(phase, 0) > 0);
  }

  private static int own(Reading now, ToIntFunction<NodeStatus> figure) {
    RealmStatus status = now.summary().status();
    return nodes(status).stream().filter(node -> node.id() == status.node()).mapToInt(figure).sum();
  }

  private static List<NodeStatus> nodes(RealmStatus status) {
    return status.clusters().stream().flatMap(cluster -> cluster.nodes().stream()).toList();
  }

  private void stat(String name, String help, ToDoubleFunction<NodeStats> value) {
    gauge(name, help, now -> value.applyAsDouble(now.stats()));
  }

  private void hold(String name, String help, ToDoubleFunction<HoldLag> value) {
    status("hold." + name, help, it -> it.hold() == null ? 0 : value.applyAsDouble(it.hold()));
  }

  private void status(String name, String help, ToDoubleFunction<RealmStatus> value) {
    gauge(name, help, now -> value.applyAsDouble(now.summary().status()));
  }

  private void gauge(String name, String help, ToDoubleFunction<Reading> value, String... tags) {
    Gauge.builder(
            "baton." + name, () -> reading == null ? Double.NaN : value.applyAsDouble(reading))
        .description(help)
        .tags(tags)
        .register(registry);
  }

  /** Micrometer has no meter that reads ready-made buckets, but its Prometheus registry has. */
  private void histogram(String name, String help, Histogram histogram) {
    Collector collector =
        () ->
            HistogramSnapshot.builder()
                .name("baton_" + name + "_seconds")
                .help(help)
                .dataPoint(
                    HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(
                            ClassicHistogramBuckets.of(BOUNDS_SECONDS, histogram.counts()))
                        .sum(histogram.sumMicros() / MICROS_PER_SECOND)
                        .build())
                .build();
    registry.getPrometheusRegistry().register(collector);
  }
}
