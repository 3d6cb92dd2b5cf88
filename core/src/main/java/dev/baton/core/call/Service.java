package dev.baton.core.call;

import dev.baton.core.model.Prefetcher;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import java.util.function.Consumer;

/** Answers one partition's requests for one term of leadership. */
public interface Service {
  void handle(Request request, Consumer<Reply> done);

  /** See {@link Prefetcher}. */
  default long prefetch(Request request) {
    return 0;
  }
}
