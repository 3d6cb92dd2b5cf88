package dev.baton.core.model;

import dev.baton.core.model.BarrierRequest.CompareWithKafka;
import dev.baton.core.proto.Begin;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Transaction;

/** The common kinds of {@link Request}. */
public final class Requests {
  public static final Request COMPARE_WITH_KAFKA = new CompareWithKafka().toRequest();

  public static final Request READ_KAFKA_TO_END = new BarrierRequest.ReadKafkaToEnd().toRequest();

  public static final Request BARRIER = BarrierRequest.Confirm.PLAIN.toRequest();

  private Requests() {}

  public static boolean isProduce(Request request) {
    return request.getWrite().hasRecords();
  }

  /** What identifies a batch, without its records. */
  public static Records headerOf(Records batch) {
    return batch.toBuilder().clearPayload().clearScheduled().clearPast().build();
  }

  public static Request write(Entry.Builder entry) {
    return Request.newBuilder().setWrite(entry).build();
  }

  /**
   * Opens an old client's transaction in a partition. It may be repeated. It is refused with {@code
   * STALE_PRODUCER_EPOCH} or {@code NOT_IN_TRANSACTION} once the transaction has ended there, and
   * for a while with {@code AWAITS_MARKER} or {@code OVERLOADED}.
   */
  public static Request begin(Transaction transaction, long abortedSerial) {
    var begin = Begin.newBuilder().setTransaction(transaction).setAbortedSerial(abortedSerial);
    return write(Entry.newBuilder().setBegin(begin));
  }

  /** It may be repeated. No leader refuses it, whatever is open and however full its disk is. */
  public static Request marker(Marker marker) {
    return write(Entry.newBuilder().setMarker(marker));
  }

  /** The entry of a plan, with the feature level that it needs. */
  public static Entry.Builder plan(Plan.Builder plan) {
    boolean later = plan.getWave() != 0 || plan.getHold() || plan.hasStandbys();
    int level = plan.hasLends() ? FeatureLevel.PROOFS : later ? FeatureLevel.FENCES : 0;
    return Entry.newBuilder()
        .setPlan(plan)
        .setFeatureLevel(plan.getCopyPaused() ? FeatureLevel.PAUSED_COPIES : level);
  }
}
