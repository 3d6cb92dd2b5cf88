package dev.baton.kafka.transaction;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Records;
import dev.baton.groups.GroupApi;
import dev.baton.kafka.mirror.Mirror;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Adds partitions to transactions for producers that leave that to the broker, as in KIP-890's
 * second version. Their batches are written at the same time. None may be acknowledged before its
 * partition is enrolled, not even a retry, or the commit could leave that partition out.
 */
public final class Enrolments {
  /** Producers use a later Produce only with {@code transaction.version=2}. */
  public static final short FIRST_PRODUCE_VERSION = 12;

  /** One that is forgotten is only enrolled again. */
  private static final int MAX_REMEMBERED = 4_096;

  private record Enrolled(long producerId, int epoch, PartitionId partition) {}

  private final Mirror mirror;
  private final GroupApi coordinators;
  private final SequencedSet<Enrolled> committed = new LinkedHashSet<>();

  /** The coordinators belong to the protocol loop. */
  public Enrolments(Mirror mirror, GroupApi coordinators) {
    this.mirror = mirror;
    this.coordinators = coordinators;
  }

  /** For one request, all of whose transactional batches have this one's producer and epoch. */
  public Enrolment begin(Records batch) {
    return new Enrolment(batch);
  }

  private void ask(Enrolment it) {
    mirror.<Errors>ask(
        (_, done) ->
            coordinators.enrol(it.transactionalId, it.producerId, it.epoch, it.partitions, done),
        it::settle);
  }

  /** One request's partitions, which go to the coordinator in one call. */
  public final class Enrolment {
    private final String transactionalId;
    private final long producerId;
    private final short epoch;
    private final List<PartitionId> partitions = new ArrayList<>();
    private final List<Runnable> waiting = new ArrayList<>();
    private @Nullable Errors outcome;

    private Enrolment(Records batch) {
      transactionalId = batch.getTransactional().getId();
      producerId = batch.getProducerId();
      epoch = (short) batch.getProducerEpoch();
    }

    public void add(PartitionId partition) {
      if (!committed.contains(new Enrolled(producerId, epoch, partition))) {
        partitions.add(partition);
      }
    }

    public void send() {
      if (partitions.isEmpty()) {
        settle(Errors.NONE);
      } else {
        ask(this);
      }
    }

    /** See {@link GroupApi#enrol}. */
    public void whenSettled(Consumer<Errors> action) {
      if (outcome == null) {
        waiting.add(() -> whenSettled(action));
      } else {
        action.accept(outcome);
      }
    }

    private void settle(Errors error) {
      outcome = error;
      if (error == Errors.NONE) {
        partitions.forEach(partition -> committed.add(new Enrolled(producerId, epoch, partition)));
      }
      while (committed.size() > MAX_REMEMBERED) {
        committed.removeFirst();
      }
      waiting.forEach(Runnable::run);
    }
  }
}
