package dev.baton.bench.run;

import dev.baton.bench.check.Violations;
import dev.baton.bench.check.Violations.Dispute;
import dev.baton.bench.check.Violations.Example;
import dev.baton.bench.client.Countdown;
import dev.baton.bench.report.ReportText;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Writes a violation out as soon as it is found, and then what the brokers say of it, while they
 * still hold the records. A run that never ends thus still tells what went wrong.
 */
final class ViolationLog implements Violations.Listener {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Violations violations;
  private final Function<Dispute, List<String>> recheck;
  private final Consumer<String> log;
  private final AtomicLong unanswered = new AtomicLong();

  /** {@link Violations} limits how many disputes there can be. */
  private final ExecutorService asker =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("bench-recheck").factory());

  ViolationLog(
      Violations violations, Function<Dispute, List<String>> recheck, Consumer<String> log) {
    this.violations = violations;
    this.recheck = recheck;
    this.log = log;
  }

  @Override
  public void found(String check, long count, Example breach, @Nullable Dispute dispute) {
    write(
        "VIOLATION %d of %s at %s: %s"
            .formatted(count, check, Instant.ofEpochMilli(breach.atEpochMs()), breach.detail()));
    if (dispute != null) {
      unanswered.incrementAndGet();
      asker.execute(() -> gather(check, breach, dispute));
    }
  }

  /** Gives up if the brokers stop answering. */
  void awaitEvidence() throws InterruptedException {
    var _ = new Countdown(unanswered::get, PATIENCE).await();
  }

  private void gather(String check, Example breach, Dispute dispute) {
    List<String> answers;
    try {
      answers = recheck.apply(dispute);
    } catch (RuntimeException e) {
      answers = List.of("the brokers could not be asked: " + BenchException.reasonFor(e));
    }
    TopicPartition name = dispute.partition();
    answers.forEach(answer -> write("EVIDENCE on " + name + ": " + answer));
    violations.addEvidence(
        check, new Violations.Evidence(name.topic(), name.partition(), breach, answers));
    unanswered.decrementAndGet();
  }

  private void write(String line) {
    log.accept("bench: " + ReportText.printable(line));
  }
}
