package dev.baton.core.history;

import dev.baton.core.api.Broker;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Status;
import dev.baton.core.state.DataContent;
import java.util.List;
import java.util.function.Consumer;

/**
 * Makes the reads of consumers that are far behind background work, on a node that has lately been
 * short. A read that must wait gets no records, and the port asks again. So it holds no memory
 * meanwhile, and keeps none of that consumer's other partitions waiting.
 */
public final class CatchingUp {
  /** Younger records are likely to be in the page cache, and their readers to be live. */
  private static final long FAR_BEHIND_MS = 60_000;

  private final Scheduler scheduler;
  private final Replicas replicas;
  private final Reader reader;
  private final BackgroundPacer pacer;
  private final BackgroundPacer.Flow flow;

  public CatchingUp(Scheduler scheduler, Replicas replicas, Reader reader, BackgroundPacer pacer) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.reader = reader;
    this.pacer = pacer;
    flow = pacer.flow(BackgroundPacer.Work.CATCHING_UP, () -> {});
  }

  /** See {@link Broker#fetch}. */
  public void fetch(
      PartitionId partition,
      long offset,
      int maxBytes,
      boolean committed,
      ReadMemory memory,
      Consumer<Broker.Reading> done) {
    Replica replica = pacer.wasShortLately() ? replicas.get(partition) : null;
    Consumer<Broker.Reading> then = done;
    if (replica != null && isFarBehind(replica.state().data(), offset)) {
      if (!flow.allows()) {
        done.accept(Reader.reading(replica, Status.OK, List.of()));
        return;
      }
      flow.spend(maxBytes);
      then =
          got -> {
            flow.spend(bytesOf(got.batches()) - maxBytes);
            done.accept(got);
          };
    }
    if (committed) {
      reader.readCommitted(partition, offset, maxBytes, memory, then);
    } else {
      reader.read(partition, offset, maxBytes, memory, then);
    }
  }

  private boolean isFarBehind(DataContent data, long offset) {
    return offset >= data.startOffset()
        && offset < data.records().endOfChunksBefore(scheduler.wallClockMs() - FAR_BEHIND_MS);
  }

  private static long bytesOf(List<Batch> batches) {
    return batches.stream().mapToLong(it -> it.getPayload().size()).sum();
  }
}
