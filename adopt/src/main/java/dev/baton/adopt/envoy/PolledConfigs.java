package dev.baton.adopt.envoy;

import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.ServerConfigs;
import dev.baton.core.port.Scheduler;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The last configs that Kafka's nodes have given. Asking keeps them fresh. */
final class PolledConfigs {
  private static final long INTERVAL_MS = 5_000;
  private static final long RETRY_MS = 250;

  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<ServerConfigs>> survey;
  private final Executor loop;
  private ServerConfigs configs = ServerConfigs.UNKNOWN;

  /** The runs of brokers that were asked for them. A file is read only at a start. */
  private Set<Long> askedEpochs = Set.of();

  private long dueMs;
  private boolean asking;

  PolledConfigs(
      Scheduler scheduler, Supplier<CompletableFuture<ServerConfigs>> survey, Executor loop) {
    this.scheduler = scheduler;
    this.survey = survey;
    this.loop = loop;
    dueMs = scheduler.nowMs();
  }

  ServerConfigs last(KafkaView view) {
    if (view.polled().isPresent()) {
      return ServerConfigs.ofInformant(view);
    }
    Set<Long> epochs = view.liveEpochs();
    if (!asking && (scheduler.nowMs() >= dueMs || !askedEpochs.containsAll(epochs))) {
      asking = true;
      var _ = survey.get().thenAccept(fresh -> loop.execute(() -> take(fresh, epochs)));
    }
    return configs;
  }

  /** Unknown while a broker has started since they were given. */
  ServerConfigs current(KafkaView view) {
    ServerConfigs last = last(view);
    return view.polled().isPresent() || askedEpochs.containsAll(view.liveEpochs())
        ? last
        : ServerConfigs.UNKNOWN;
  }

  private void take(ServerConfigs fresh, Set<Long> epochs) {
    asking = false;
    askedEpochs = epochs;
    configs = fresh.equals(configs) ? configs : fresh;
    dueMs = scheduler.nowMs() + (fresh.isKnown() ? INTERVAL_MS : RETRY_MS);
  }
}
