package dev.baton.adopt.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls Kafka's brokers for a view, at a steady beat and whenever a fresh one is wanted. */
final class PolledFeed implements Feed {
  private static final Logger LOG = LoggerFactory.getLogger(PolledFeed.class);
  private static final long INTERVAL_MS = 500;
  private static final long MIN_PAUSE_MS = 50;
  private static final long CONFIGS_INTERVAL_MS = 5_000;
  private static final int TIMEOUT_MS = 3_000;

  private final KafkaLink link;
  private final KafkaPoll poll;
  private final Supplier<Polled.Copied> copied;
  private final Consumer<KafkaView> listener;
  private final Semaphore wanted = new Semaphore(0);

  /** Each completes with the next poll to begin that asks for configs, or with any. */
  private final AtomicReference<@Nullable CompletableFuture<Void>> nextWhole =
      new AtomicReference<>();

  private final AtomicReference<@Nullable CompletableFuture<Void>> next = new AtomicReference<>();
  private long polls;
  private long lastCopied = -1;
  private long configsAtNanos = System.nanoTime();

  private volatile String problem = "Kafka's brokers have not answered yet";
  private volatile long currentAtNanos = System.nanoTime();
  private volatile boolean closed;

  PolledFeed(
      KafkaSettings settings,
      String clusterId,
      Supplier<Polled.Copied> copied,
      Consumer<KafkaView> listener) {
    this.copied = copied;
    this.listener = listener;
    link = new KafkaLink("metadata", settings.forBrokers(), TIMEOUT_MS);
    poll = new KafkaPoll(settings.bootstrapServers(), clusterId, link::send);
  }

  @Override
  public void start() {
    Thread.ofPlatform().name("kafka-feed").daemon().start(this::run);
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
    return await(nextWhole);
  }

  @Override
  public CompletableFuture<Void> catchUpButForConfigs() {
    return await(next);
  }

  private CompletableFuture<Void> await(AtomicReference<@Nullable CompletableFuture<Void>> such) {
    var own = new CompletableFuture<Void>();
    CompletableFuture<Void> end =
        Objects.requireNonNullElse(such.compareAndExchange(null, own), own);
    wanted.release();
    return end.copy().orTimeout(TIMEOUT_MS, MILLISECONDS);
  }

  @Override
  public void close() {
    closed = true;
    link.close();
  }

  private void run() {
    try {
      while (!closed) {
        wanted.drainPermits();
        pollOnce();
        MILLISECONDS.sleep(MIN_PAUSE_MS);
        var _ = wanted.tryAcquire(INTERVAL_MS - MIN_PAUSE_MS, MILLISECONDS);
      }
    } catch (InterruptedException _) {
      problem = "this node has stopped asking Kafka";
    }
  }

  private void pollOnce() {
    long askedAtNanos = System.nanoTime();
    CompletableFuture<Void> whole = nextWhole.getAndSet(null);
    var waiting = Stream.of(whole, next.getAndSet(null)).filter(Objects::nonNull).toList();
    Polled.Copied before = copied.get();
    // Another node may have copied later configs than those that were last given here.
    boolean wantsConfigs =
        whole != null
            || before.offset() != lastCopied
            || NANOSECONDS.toMillis(askedAtNanos - configsAtNanos) >= CONFIGS_INTERVAL_MS;
    try {
      KafkaView view = poll.take(before, before.offset() + ++polls, wantsConfigs);
      Polled polled = view.polled().orElseThrow();
      if (polled.unreadableAcls().isPresent()) {
        throw new KafkaException("its ACLs are hidden: " + polled.unreadableAcls().get());
      }
      lastCopied = before.offset();
      configsAtNanos = wantsConfigs ? askedAtNanos : configsAtNanos;

      problem = "";
      currentAtNanos = askedAtNanos;
      listener.accept(view);
      waiting.forEach(it -> it.complete(null));
    } catch (RuntimeException e) {
      Throwable cause = Errors.maybeUnwrapException(e);
      if (problem.isEmpty() && !closed) {
        LOG.warn("Lost Kafka's metadata: {}", cause.toString());
      }
      problem = "cannot read Kafka's metadata: " + cause.getMessage();
      waiting.forEach(it -> it.completeExceptionally(cause));
    }
  }
}
