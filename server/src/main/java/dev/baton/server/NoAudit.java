package dev.baton.server;

import dev.baton.core.api.Audit;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.function.Consumer;

/** Stands in until the catalog keeps the record. */
final class NoAudit implements Audit {
  @Override
  public void save(OperatorAction action, Consumer<Reply> done) {
    done.accept(Replies.OK);
  }

  @Override
  public void list(Consumer<Trail> done) {
    done.accept(new Trail(false, List.of()));
  }
}
