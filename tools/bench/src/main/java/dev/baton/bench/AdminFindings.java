package dev.baton.bench;

import dev.baton.bench.check.Violations.Evidence;
import dev.baton.bench.client.Countdown;
import dev.baton.bench.report.ClockOffsets;
import dev.baton.bench.report.ReportText;
import dev.baton.bench.report.Results;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Adds to a host's results what the admin ports say: the brokers' clocks, and the state of each
 * disputed partition's replicas. A follower of Baton's answers no fetch, so only this shows it.
 */
final class AdminFindings implements AutoCloseable {
  static final Duration CLOCK_INTERVAL = Duration.ofSeconds(60);

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final AdminPorts ports;
  private final Consumer<String> log;
  private final Map<TopicPartition, Future<String>> verifications = new ConcurrentHashMap<>();

  /** One at a time, since each reads a whole topic on nodes that are under load. */
  private final ExecutorService verifier =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("bench-verify").factory());

  private final Thread clockWatcher;
  private final Optional<ClockOffsets> firstClocks;
  private Optional<ClockOffsets> clocks;

  AdminFindings(AdminPorts ports, Duration clockInterval, Consumer<String> log)
      throws InterruptedException {
    this.ports = ports;
    this.log = log;
    firstClocks = ports.measureClocks();
    clocks = firstClocks;
    clockWatcher =
        Thread.ofPlatform().daemon().name("bench-clocks").start(() -> watchClocks(clockInterval));
  }

  synchronized Optional<ClockOffsets> clocks() {
    return clocks;
  }

  /** Adds what is known, and starts to find out the rest. */
  Results addTo(Results results) {
    return clocks().map(results::with).orElse(results).withEvidence(this::addTo);
  }

  /** Waits for the rest. Early reads are judged again, by all that the clocks have shown. */
  Results complete(Results results) throws InterruptedException {
    measureClocks();
    var _ = addTo(results);
    var _ =
        new Countdown(
                () -> verifications.values().stream().filter(each -> !each.isDone()).count(),
                PATIENCE)
            .await();
    return addTo(
        firstClocks
            .flatMap(first -> clocks().map(first::mostMsGiven))
            .map(results::allowingFor)
            .orElse(results));
  }

  @Override
  public void close() {
    clockWatcher.interrupt();
  }

  /** Clocks drift, and a node may be gone before the run ends. */
  private void watchClocks(Duration interval) {
    try {
      while (true) {
        Thread.sleep(interval);
        measureClocks();
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private void measureClocks() throws InterruptedException {
    ports.measureClocks().ifPresent(this::widenClocks);
  }

  private synchronized void widenClocks(ClockOffsets latest) {
    clocks = clocks.map(latest::and);
  }

  private Evidence addTo(Evidence evidence) {
    Future<String> verification =
        verifications.computeIfAbsent(
            new TopicPartition(evidence.topic(), evidence.partition()),
            name -> verifier.submit(() -> verify(name)));
    return verification.state() == Future.State.SUCCESS
        ? evidence.and(verification.resultNow())
        : evidence;
  }

  private String verify(TopicPartition name) throws InterruptedException {
    String answer = ports.verify(name.topic(), name.partition());
    log.accept(ReportText.printable("EVIDENCE on " + name + ": " + answer));
    return answer;
  }
}
