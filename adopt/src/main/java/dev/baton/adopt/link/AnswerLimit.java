package dev.baton.adopt.link;

import dev.baton.kafka.memory.ProcessMemory;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Bounds the answers on one {@link KafkaLink}, as a fetch gets its first batch whatever its size.
 * Kafka's own limit closes the connection too, but does not tell the sender why.
 */
final class AnswerLimit implements MemoryPool {
  private static final int MAX_BYTES =
      Math.clamp(ProcessMemory.PLAN.heapBytes() / 8, 16 << 20, 1 << 30);

  private Optional<RuntimeException> refusal = Optional.empty();

  /** For the oldest request of the connection that has just been closed. */
  Optional<RuntimeException> takeRefusal() {
    Optional<RuntimeException> taken = refusal;
    refusal = Optional.empty();
    return taken;
  }

  @Override
  public ByteBuffer tryAllocate(int bytes) {
    if (bytes > MAX_BYTES) {
      var tooLarge =
          new RecordTooLargeException(
              "Kafka's answer has %d bytes, and this node's heap is too small for more than %d: enlarge it"
                  .formatted(bytes, MAX_BYTES));
      refusal = Optional.of(tooLarge);
      throw tooLarge;
    }
    return ByteBuffer.allocate(bytes);
  }

  @Override
  public void release(ByteBuffer buffer) {}

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}
