package dev.baton.kafka.produce;

import dev.baton.kafka.clients.ClientLibrary;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequiredAcksException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/**
 * Checks the batches of Produce requests. Records that expand very far would hold up all the client
 * loop's other connections, so another thread takes such a request over.
 */
final class RequestCheck {
  /** Expanding this much takes some tens of milliseconds. */
  private static final long MAX_BYTES_ON_LOOP = 16 << 20;

  /**
   * Only one, as it may hold the largest record. A connection has one request in the queue at most,
   * so connections take turns.
   */
  private static final Executor WORKER =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("decompression", true));

  /**
   * What unanswered requests may have grown by on the worker. The node's room cannot bound that, as
   * it has admitted all that are in the queue.
   */
  private static final Semaphore GROWTH_BYTES = new Semaphore(Limits.SPLIT_BYTES);

  private final Mirror mirror;
  private final LongSupplier wallClockMs;
  private final Predicate<PartitionWrite> isToBeRecompressed;

  RequestCheck(Mirror mirror, Predicate<PartitionWrite> isToBeRecompressed) {
    this.mirror = mirror;
    this.wallClockMs = mirror.scheduler()::wallClockMs;
    this.isToBeRecompressed = isToBeRecompressed;
  }

  /** For while the request is prepared. False if it must be checked {@link #onWorker}. */
  boolean tryOnLoop(Exchange exchange, ProduceMessage message, int owner) {
    try {
      BatchChecker checked = checkAll(message, versionOf(exchange), owner, MAX_BYTES_ON_LOOP);
      exchange.addBytes(madeBytes(message, checked.splitBytes(), checked.decompressedBytes()));
      exchange.setExpandedBytes(checked.decompressedBytes());
      return true;
    } catch (BatchChecker.TooMuchWork _) {
      exchange.setExpandedBytes(MAX_BYTES_ON_LOOP);
      // What has been made so far is not counted, so it must not wait in the queue.
      message.writes.stream().filter(it -> it.overLimit == null).forEach(it -> it.request = null);
      return false;
    }
  }

  /** The request's step must return, and will run again. */
  void onWorker(Exchange exchange, ProduceMessage message, int owner) {
    short version = versionOf(exchange);
    Runnable resume = exchange.suspend();
    WORKER.execute(
        () -> {
          BatchChecker checked = checkOrFail(message, version, owner);
          int splitBytes = checked == null ? 0 : checked.splitBytes();
          long expandedBytes = checked == null ? 0 : checked.decompressedBytes();
          int heldBytes = Math.min(splitBytes + mostGrowthBytes(expandedBytes), Limits.SPLIT_BYTES);
          GROWTH_BYTES.acquireUninterruptibly(heldBytes);
          mirror.fromAnyThread(
              () -> {
                int madeBytes = madeBytes(message, splitBytes, expandedBytes);
                int keptBytes = Math.min(madeBytes, heldBytes);
                GROWTH_BYTES.release(heldBytes - keptBytes);
                exchange.whenFinished(() -> GROWTH_BYTES.release(keptBytes));
                exchange.grew(madeBytes, expandedBytes);
                resume.run();
              });
        });
  }

  /** Sarama is offered less than zstd needs. */
  private static short versionOf(Exchange exchange) {
    boolean heldBack =
        exchange.version() == ClientLibrary.PRODUCE_OFFERED_TO_SARAMA
            && exchange.client().profile().software().equals("sarama");
    return (short) (exchange.version() + (heldBack ? 1 : 0));
  }

  private @Nullable BatchChecker checkOrFail(ProduceMessage message, short version, int owner) {
    try {
      return checkAll(message, version, owner, Long.MAX_VALUE);
    } catch (RuntimeException | Error e) {
      String cause = "Cannot check the request's batches: " + e;
      message.writes.forEach(write -> write.fail(Errors.UNKNOWN_SERVER_ERROR, cause));
      return null;
    }
  }

  /** Gives this thread's checker, which has the request's totals until it checks another. */
  private BatchChecker checkAll(
      ProduceMessage message, short version, int owner, long maxWorkBytes) {
    BatchChecker checker =
        BatchChecker.forRequest(version, message.acks, message.transactionalId(), wallClockMs);
    checker.setOwner(owner);
    checker.limitWork(maxWorkBytes);
    for (int i = 0; i < message.writes.size(); i++) {
      PartitionWrite write = message.writes.get(i);
      if (!write.hasFailed() && write.overLimit == null) {
        check(write, message.acks, checker);
      }
    }
    return checker;
  }

  private static void check(PartitionWrite write, short acks, BatchChecker checker) {
    try {
      if (acks < -1 || acks > 1) {
        throw new InvalidRequiredAcksException("acks must be 0, 1 or -1, not " + acks);
      }
      write.request = checker.check(write.sent);
      checker.describeLast(write);
    } catch (ApiException e) {
      write.request = checker.asPossibleRetry(write.sent, e);
      if (write.request == null) {
        write.fail(Errors.forException(e), e.getMessage());
      } else {
        write.overLimit = e;
      }
    }
  }

  /** What the request has grown by, or may yet. */
  private int madeBytes(ProduceMessage message, int splitBytes, long expandedBytes) {
    for (int i = 0; i < message.writes.size(); i++) {
      PartitionWrite write = message.writes.get(i);
      if (write.codec != CompressionType.NONE && isToBeRecompressed.test(write)) {
        return splitBytes + mostGrowthBytes(expandedBytes);
      }
    }
    return splitBytes;
  }

  private static int mostGrowthBytes(long expandedBytes) {
    return (int) Math.min(expandedBytes, Recompression.GROWTH_BYTES);
  }
}
