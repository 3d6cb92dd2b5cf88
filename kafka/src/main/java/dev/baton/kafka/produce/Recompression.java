package dev.baton.kafka.produce;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnknownServerException;

/**
 * Puts one request's batches into their topics' codecs. That takes far longer than all else that a
 * write needs, so other threads do it while the client loop serves its other connections.
 */
final class Recompression {
  /** What all of a request's batches may grow by. */
  static final int GROWTH_BYTES = Limits.REQUEST_BYTES;

  /**
   * No thread starts until a topic needs it. A connection has one request in the queue at most, so
   * connections take turns.
   */
  private static final Executor WORKERS =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8),
          new DefaultThreadFactory("recompression", true));

  private record Job(PartitionWrite write, TopicRules rules) {}

  private final List<Job> jobs = new ArrayList<>();
  private long growthLeftBytes = GROWTH_BYTES;

  void add(PartitionWrite write, TopicRules rules) {
    jobs.add(new Job(write, rules));
  }

  /** Suspends the request meanwhile, so that its connection's next one cannot overtake it. */
  void start(Mirror mirror, Exchange exchange) {
    Runnable resume = exchange.suspend();
    WORKERS.execute(
        () -> {
          try {
            jobs.forEach(this::run);
          } finally {
            mirror.fromAnyThread(resume);
          }
        });
  }

  private void run(Job job) {
    Records sent = job.write.records();
    long roomBytes = sent.getSerializedSize() + growthLeftBytes;
    try {
      Records made =
          requireNonNull(job.rules.recompressor)
              .apply(sent, job.rules.largestBatchBytes(), roomBytes);
      growthLeftBytes = roomBytes - made.getSerializedSize();
      job.write.request = Requests.write(Entry.newBuilder().setRecords(made));
    } catch (RecordTooLargeException e) {
      job.write.againstRules = e;
    } catch (IOException | RuntimeException e) {
      job.write.againstRules = new UnknownServerException("Cannot recompress the batch: " + e, e);
    }
  }
}
