package dev.baton.core.service;

import dev.baton.core.call.Service;
import dev.baton.core.compaction.Compactions;
import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.BarrierRequest.AwaitTrimTurn;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import java.util.function.Consumer;

/**
 * Has clients' Trims take turns with passes of compaction. It holds none back, as only a port knows
 * whether its client still waits: that asks for its turn with a barrier.
 */
record ClientTrims(PartitionId partition, Compactions compactions, Service next)
    implements Service {
  @Override
  public void handle(Request request, Consumer<Reply> done) {
    if (request.getWrite().hasTrim()) {
      compactions.onClientTrim(partition, request.getWrite().getTrim().getBeforeOffset());
    } else if (BarrierRequest.of(request) instanceof AwaitTrimTurn turn
        && compactions.shouldClientTrimWait(partition, turn.beforeOffset())) {
      done.accept(Replies.of(Status.NOT_YET, "those records are being compacted"));
      return;
    }
    next.handle(request, done);
  }

  @Override
  public boolean takesForked(Request request) {
    return next.takesForked(request);
  }
}
