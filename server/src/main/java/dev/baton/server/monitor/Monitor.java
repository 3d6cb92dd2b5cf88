package dev.baton.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.api.MetricsSource;
import dev.baton.core.api.PartitionSummary;
import dev.baton.core.api.Usage;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeStats;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers scrapes and the web page, on the admin loop. However many ask, the protocol loop gathers
 * each kind of figure at most twice a second, and does none of the formatting.
 */
public final class Monitor {
  /**
   * What a running node offers. {@code metricsSource} and {@code ready} are for the protocol loop.
   */
  public record Subject(
      NodeInfo self,
      Path dataDir,
      Meters meters,
      DoubleSupplier certificateExpiry,
      MetricsSource metricsSource,
      BooleanSupplier ready) {}

  private static final long FRESH_NANOS = MILLISECONDS.toNanos(500);

  /** A busy protocol loop takes about 5 µs a partition for a summary, so they take 1.3% of it. */
  private static final long FRESH_NANOS_PER_PARTITION = 400_000;

  private static final long SCRAPE_PATIENCE_MS = 2_000;

  private final Subject node;
  private final Executor protocolLoop;
  private final Executor adminLoop;
  private final Shared<PartitionSummary> summary;
  private final Shared<Usage> usage;
  private final Shared<NodeStats> ownStats;
  private final Shared<List<NodeStats>> allStats;
  private final Shared<Boolean> ready;

  /** Made by the first scrape, so that a node that nobody scrapes does not load Micrometer. */
  private @Nullable Metrics metrics;

  public Monitor(Subject node, Executor protocolLoop, Executor adminLoop) {
    this.node = node;
    this.protocolLoop = protocolLoop;
    this.adminLoop = adminLoop;
    summary =
        new Shared<>(
            node.metricsSource()::partitions,
            last -> last.status().partitions() * FRESH_NANOS_PER_PARTITION);
    usage = new Shared<>(node.metricsSource()::usage);
    ownStats = new Shared<>(node.metricsSource()::ownStats);
    allStats = new Shared<>(node.metricsSource()::allStats);
    ready = new Shared<>(done -> done.accept(node.ready().getAsBoolean()));
  }

  /** It answers even while the protocol loop is stuck, with the counts that need no reading. */
  public CompletableFuture<Document> metrics() {
    var isReady = ready.get();
    var stats = ownStats.get();
    var partitions = summary.get();
    return CompletableFuture.allOf(isReady, stats, partitions)
        .thenApply(_ -> new Metrics.Reading(isReady.join(), partitions.join(), stats.join()))
        .orTimeout(SCRAPE_PATIENCE_MS, MILLISECONDS)
        .handleAsync((reading, _) -> scrape(reading), adminLoop);
  }

  public CompletableFuture<Document> usageMetrics() {
    return usage.get().thenApplyAsync(found -> exposition(UsageMetrics.scrape(found)), adminLoop);
  }

  public CompletableFuture<Overview> overview() {
    return summary.get().thenCombineAsync(allStats.get(), Overview::of, adminLoop);
  }

  private Document scrape(Metrics.@Nullable Reading reading) {
    if (metrics == null) {
      metrics = new Metrics(node.self(), node.dataDir(), node.meters(), node.certificateExpiry());
    }
    return exposition(metrics.scrape(reading));
  }

  private static Document exposition(String text) {
    return new Document("text/plain; version=0.0.4; charset=utf-8", text.getBytes(UTF_8));
  }

  /** A question to the protocol loop, whose answer is shared for as long as it is fresh. */
  private final class Shared<T> {
    private final Consumer<Consumer<T>> question;
    private final ToLongFunction<T> freshNanos;
    private @Nullable CompletableFuture<T> answer;
    private long askedAtNanos;

    Shared(Consumer<Consumer<T>> question) {
      this(question, _ -> FRESH_NANOS);
    }

    Shared(Consumer<Consumer<T>> question, ToLongFunction<T> freshNanos) {
      this.question = question;
      this.freshNanos = freshNanos;
    }

    CompletableFuture<T> get() {
      if (answer == null || (answer.isDone() && isStale(answer.join()))) {
        var next = new CompletableFuture<T>();
        protocolLoop.execute(() -> question.accept(next::complete));
        askedAtNanos = System.nanoTime();
        answer = next;
      }
      return answer;
    }

    private boolean isStale(T last) {
      return System.nanoTime() - askedAtNanos > Math.max(FRESH_NANOS, freshNanos.applyAsLong(last));
    }
  }
}
