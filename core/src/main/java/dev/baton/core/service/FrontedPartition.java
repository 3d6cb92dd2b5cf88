package dev.baton.core.service;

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

  void diverge(String fault, long sameTo, boolean isDirect, Runnable then) {
    var found =
        FrontChange.Diverge.newBuilder().setFault(fault).setSameTo(sameTo).setDirect(isDirect);
    log(FrontChange.newBuilder().setDiverge(found), then);
  }
}
