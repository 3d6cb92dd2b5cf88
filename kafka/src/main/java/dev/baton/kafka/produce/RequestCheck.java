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

/**
 * Checks the batches of one Produce request. Records that expand very far would hold up all the
 * client loop's other connections, so another thread takes such a request over.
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

  private final Exchange exchange;
  private final ProduceMessage message;
  private final LongSupplier wallClockMs;
  private final Predicate<PartitionWrite> isToBeRecompressed;
  private final short version;
  private final int owner;
  private int splitBytes;
  private long decompressedBytes;
  private boolean isDone;

  RequestCheck(
      Exchange exchange,
      ProduceMessage message,
      int owner,
      LongSupplier wallClockMs,
      Predicate<PartitionWrite> isToBeRecompressed) {
    this.exchange = exchange;
    this.message = message;
    this.owner = owner;
    this.wallClockMs = wallClockMs;
    this.isToBeRecompressed = isToBeRecompressed;
    // Sarama is offered less than zstd needs.
    boolean heldBack =
        exchange.version() == ClientLibrary.PRODUCE_OFFERED_TO_SARAMA
            && exchange.client().profile().software().equals("sarama");
    version = (short) (exchange.version() + (heldBack ? 1 : 0));
  }

  /** For while the request is prepared. */
  void tryOnLoop() {
    try {
      checkAll(MAX_BYTES_ON_LOOP);
      exchange.addBytes(madeBytes());
      exchange.setExpandedBytes(decompressedBytes);
    } catch (BatchChecker.TooMuchWork _) {
      exchange.setExpandedBytes(MAX_BYTES_ON_LOOP);
      // What has been made so far is not counted, so it must not wait in the queue.
      message.writes.stream().filter(it -> it.overLimit == null).forEach(it -> it.request = null);
    }
  }

  /** On true the request's step must return, and will run again. */
  boolean await(Mirror mirror) {
    if (isDone) {
      return false;
    }
    Runnable resume = exchange.suspend();
    WORKER.execute(
        () -> {
          try {
            checkAll(Long.MAX_VALUE);
          } catch (RuntimeException | Error e) {
            String cause = "Cannot check the request's batches: " + e;
            message.writes.forEach(write -> write.fail(Errors.UNKNOWN_SERVER_ERROR, cause));
            isDone = true;
          }
          int heldBytes = Math.min(splitBytes + mostGrowthBytes(), Limits.SPLIT_BYTES);
          GROWTH_BYTES.acquireUninterruptibly(heldBytes);
          mirror.fromAnyThread(
              () -> {
                int madeBytes = madeBytes();
                int keptBytes = Math.min(madeBytes, heldBytes);
                GROWTH_BYTES.release(heldBytes - keptBytes);
                exchange.whenFinished(() -> GROWTH_BYTES.release(keptBytes));
                exchange.grew(madeBytes, decompressedBytes);
                resume.run();
              });
        });
    return true;
  }

  private void checkAll(long maxWorkBytes) {
    BatchChecker checker =
        BatchChecker.forRequest(version, message.acks, message.transactionalId(), wallClockMs);
    checker.setOwner(owner);
    checker.limitWork(maxWorkBytes);
    for (int i = 0; i < message.writes.size(); i++) {
      PartitionWrite write = message.writes.get(i);
      if (!write.hasFailed() && write.overLimit == null) {
        check(write, checker);
      }
    }
    splitBytes = checker.splitBytes();
    decompressedBytes = checker.decompressedBytes();
    isDone = true;
  }

  private void check(PartitionWrite write, BatchChecker checker) {
    try {
      if (message.acks < -1 || message.acks > 1) {
        throw new InvalidRequiredAcksException("acks must be 0, 1 or -1, not " + message.acks);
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
  private int madeBytes() {
    for (int i = 0; i < message.writes.size(); i++) {
      PartitionWrite write = message.writes.get(i);
      if (write.codec != CompressionType.NONE && isToBeRecompressed.test(write)) {
        return splitBytes + mostGrowthBytes();
      }
    }
    return splitBytes;
  }

  private int mostGrowthBytes() {
    return (int) Math.min(decompressedBytes, Recompression.GROWTH_BYTES);
  }
}
