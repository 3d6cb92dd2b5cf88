package dev.baton.kafka.transaction;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Request;
import dev.baton.groups.GroupApi;
import dev.baton.kafka.mirror.Mirror;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * Adds partitions to transactions for producers that leave that to the broker, as in KIP-890's
 * second version. No batch goes to a partition before that is enrolled. The commit could leave it
 * out, and only the coordinator knows whether the batch's producer id and epoch are its sender's.
 */
public final class Enrolments {
  /** Producers use a later Produce only with {@code transaction.version=2}. */
  public static final short FIRST_PRODUCE_VERSION = 12;

  /** One that is forgotten is only enrolled again. */
  private static final int MAX_REMEMBERED = 4_096;

  private record Enrolled(String id, long producerId, int epoch, PartitionId partition) {
    Enrolled(Records batch, PartitionId partition) {
      this(
          batch.getTransactional().getId(),
          batch.getProducerId(),
          batch.getProducerEpoch(),
          partition);
    }
  }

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

  /** If so, the batch need not wait for the coordinator, and is sent as {@link #onlyJoining}. */
  public boolean remembers(Records batch, PartitionId partition) {
    return committed.contains(new Enrolled(batch, partition));
  }

  /**
   * The write of a batch that cannot open its transaction. An enrolment that is only remembered may
   * be of a producer that has since been fenced, and whose marker the partition has forgotten.
   */
  public static Request onlyJoining(Request write) {
    if (!write.getWrite().getRecords().getTransactional().getOpens()) {
      return write;
    }
    Request.Builder joining = write.toBuilder();
    joining.getWriteBuilder().getRecordsBuilder().getTransactionalBuilder().clearOpens();
    return joining.build();
  }

  /** Asks the coordinator about a batch that has not found its transaction open. */
  public void renew(Records batch, PartitionId partition, Consumer<Errors> done) {
    Enrolment it = begin(batch);
    if (batch.getTransactional().getOpens()) {
      it.add(partition, done);
      it.send();
    } else {
      mirror.<Errors>ask(
          (_, answer) ->
              coordinators.enrolRecreated(
                  it.transactionalId, it.producerId, it.epoch, partition, answer),
          done);
    }
  }

  /** One request's partitions, which go to the coordinator in one call. */
  public final class Enrolment {
    private final String transactionalId;
    private final long producerId;
    private final short epoch;
    private final List<PartitionId> partitions = new ArrayList<>();
    private final List<Consumer<Errors>> waiting = new ArrayList<>();

    private Enrolment(Records batch) {
      transactionalId = batch.getTransactional().getId();
      producerId = batch.getProducerId();
      epoch = (short) batch.getProducerEpoch();
    }

    /** Gives the outcome of {@link GroupApi#enrol}. */
    public void add(PartitionId partition, Consumer<Errors> done) {
      partitions.add(partition);
      waiting.add(done);
    }

    public void send() {
      mirror.<Errors>ask(
          (_, done) -> coordinators.enrol(transactionalId, producerId, epoch, partitions, done),
          this::settle);
    }

    private Enrolled enrolled(PartitionId partition) {
      return new Enrolled(transactionalId, producerId, epoch, partition);
    }

    private void settle(Errors error) {
      if (error == Errors.NONE) {
        partitions.forEach(partition -> committed.add(enrolled(partition)));
      }
      while (committed.size() > MAX_REMEMBERED) {
        committed.removeFirst();
      }
      waiting.forEach(done -> done.accept(error));
    }
  }
}
