package dev.baton.core.service;

import dev.baton.core.api.SourceKafka.Deleted;
import dev.baton.core.api.SourceKafka.End;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.ForwardedIds;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.FrontChange;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import dev.baton.core.state.DataContent;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** One term at the head of a fronted partition, as its parts need it. */
record FrontedPartition(Fronts node, Replica replica, Leadership term, UpstreamSteps steps) {
  PartitionId id() {
    return replica.id();
  }

  DataContent data() {
    return replica.state().data();
  }

  Upstream upstream() {
    return replica.route().getUpstream();
  }

  ForwardedIds ids() {
    return new ForwardedIds(upstream().getReturns());
  }

  Scheduler scheduler() {
    return node.host.scheduler();
  }

  /**
   * Says how much of Kafka's log before the offset has outlived its elections, or nothing if Kafka
   * does not answer. A topic that it has deleted takes no other records in their place.
   *
   * @param lastEpoch Kafka's leader epoch of the batch before the offset, or -1
   */
  void keptOf(long offset, int lastEpoch, Consumer<OptionalLong> done) {
    if (lastEpoch < 0) {
      done.accept(OptionalLong.of(offset));
      return;
    }
    node.endOfEpoch(
        id(),
        lastEpoch,
        measured ->
            done.accept(
                switch (measured) {
                  case End(long end) -> OptionalLong.of(Math.min(offset, end));
                  case Deleted _ -> OptionalLong.of(offset);
                  case Failed _ -> OptionalLong.empty();
                }));
  }

  /** The reply comes later, and so never in the middle of the fold. */
  void log(UpstreamChange.Builder change, Consumer<Reply> done) {
    steps.admit(change.build(), reply -> scheduler().soon(() -> done.accept(reply)));
  }

  void log(FrontChange.Builder step, Runnable then) {
    log(UpstreamChange.newBuilder().setFront(step), _ -> then.run());
  }

  /** Logs the note if it is news. */
  void note(FrontChange.Note.Builder note, Runnable then) {
    if (note.getCaughtUp() == upstream().getCaughtUp()
        && note.getQuiet() == upstream().getQuiet()
        && note.getObstacle().equals(upstream().getFault())
        && note.getCheckedTo() <= data().imports().getCheckedTo()) {
      then.run();
    } else {
      log(FrontChange.newBuilder().setNote(note), then);
    }
  }

  void diverge(String fault, long sameTo, int sameEpoch, boolean isDirect, Runnable then) {
    var found =
        FrontChange.Diverge.newBuilder().setFault(fault).setSameTo(sameTo).setDirect(isDirect);
    if (node.logsForwards()) {
      found.setSameEpoch(sameEpoch);
    }
    log(FrontChange.newBuilder().setDiverge(found), then);
  }
}
