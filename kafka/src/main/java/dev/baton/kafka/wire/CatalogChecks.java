package dev.baton.kafka.wire;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.mirror.Mirror;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Confirms the catalog for any number of requests with one quorum read at a time. A request never
 * shares a read that began before it arrived, since that one may miss a topic just created.
 */
public final class CatalogChecks {
  private final Mirror mirror;
  private final Mirror.Question<Reply> read;
  private List<Consumer<Boolean>> waiting = new ArrayList<>();
  private boolean reading;

  CatalogChecks(Mirror mirror) {
    this(mirror, (core, answer) -> core.topics().confirm(answer));
  }

  public CatalogChecks(Mirror mirror, Mirror.Question<Reply> read) {
    this.mirror = mirror;
    this.read = read;
  }

  public void confirm(Consumer<Boolean> done) {
    waiting.add(done);
    readIfWanted();
  }

  private void readIfWanted() {
    if (reading || waiting.isEmpty()) {
      return;
    }
    reading = true;
    List<Consumer<Boolean>> served = waiting;
    waiting = new ArrayList<>();
    mirror.<Reply>ask(read, reply -> later(served, Replies.isOk(reply)));
  }

  /** The requests go on to call the broker, which is in the middle of answering. */
  private void later(List<Consumer<Boolean>> served, boolean confirmed) {
    mirror
        .scheduler()
        .soon(
            () -> {
              served.forEach(done -> done.accept(confirmed));
              reading = false;
              readIfWanted();
            });
  }
}
