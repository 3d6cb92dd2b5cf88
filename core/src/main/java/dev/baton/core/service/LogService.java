package dev.baton.core.service;

import dev.baton.core.call.Service;
import dev.baton.core.leg.Leadership;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import java.util.function.Consumer;

/**
 * Appends writes and confirms reads: all that control and the catalog need, and the others' base.
 */
final class LogService implements Service {
  private final Leadership term;

  LogService(Leadership term) {
    this.term = term;
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    switch (request.getKindCase()) {
      case WRITE -> term.propose(request.getWrite().toBuilder(), done);
      case BARRIER -> term.barrier(done);
      default -> done.accept(Replies.refused("this partition takes no " + request.getKindCase()));
    }
  }
}
