package dev.baton.server;

import dev.baton.core.api.Audit;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Notes what it is asked to save, and answers as it is told. */
final class FakeAudit implements Audit {
  final List<OperatorAction> saved = new CopyOnWriteArrayList<>();
  volatile Runnable beforeAnswer = () -> {};
  volatile Reply reply = Replies.OK;
  volatile boolean hasCatalog = true;

  @Override
  public void save(OperatorAction action, Consumer<Reply> done) {
    saved.add(action);
    beforeAnswer.run();
    done.accept(reply);
  }

  @Override
  public boolean hasCatalog() {
    return hasCatalog;
  }

  @Override
  public void list(Consumer<Trail> done) {
    done.accept(new Trail(true, List.of()));
  }
}
