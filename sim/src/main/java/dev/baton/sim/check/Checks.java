package dev.baton.sim.check;

import dev.baton.core.api.Broker.Reading;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.sim.world.Witness;
import java.util.List;

/** All the invariants of one run. It hands each event to those that it bears on. */
public final class Checks {
  public final EndNeverFalls ends = new EndNeverFalls();
  public final EpochsNeverFall epochs = new EpochsNeverFall();
  public final ErrorsAreTrue errors = new ErrorsAreTrue();
  public final DeletedStaysDeleted deletions = new DeletedStaysDeleted();
  public final CommitsAreLinearizable commits = new CommitsAreLinearizable();
  public final ProducerIdsNeverRepeat producerIds = new ProducerIdsNeverRepeat();
  public final AnsweredOnce answers = new AnsweredOnce();

  private final OneDenseOrder order = new OneDenseOrder();
  private final SequenceOrder sequences = new SequenceOrder();
  private final RefusedMeansAbsent refusals = new RefusedMeansAbsent();
  private final List<Witness> witnesses =
      List.of(new OneEntryAtEachIndex(), new OneLeaderForEachTerm(), new NothingAfterTheSeal());

  /** The checks that listen to nodes, where the others listen to clients. */
  public List<Witness> witnesses() {
    return witnesses;
  }

  public void sent(Sent batch) {
    order.sent(batch);
    deletions.sent(batch);
  }

  /** A batch was acknowledged, or read, at an offset. */
  public void placed(Sent batch, long offset) {
    order.placed(batch, offset);
    sequences.placed(batch, offset);
    refusals.placed(batch);
    deletions.placed(batch);
    ends.shown(batch.partition(), offset + batch.count());
  }

  /** The only attempt at a batch was said to have had no effect. */
  public void refused(Sent batch) {
    refusals.refused(batch);
  }

  public void read(PartitionId partition, long offset, Reading reading) {
    switch (reading.status()) {
      case OK -> {
        order.dense(partition, offset, reading.batches());
        for (Batch batch : reading.batches()) {
          placed(order.identify(partition, batch), batch.getBaseOffset());
          epochs.read(partition, batch);
        }
        errors.startsAt(partition, reading.startOffset());
        ends.shown(partition, reading.endOffset());
      }
      case OFFSET_OUT_OF_RANGE -> errors.outOfRange(partition, offset);
      default -> errors.refused(partition, reading.status(), "a read from " + offset);
    }
  }
}
