package dev.baton.core.call;

import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import java.util.function.Consumer;

/** Answers one partition's requests for one term of leadership. */
public interface Service {
  void handle(Request request, Consumer<Reply> done);

  /** Whether handling the request now would change nothing but this partition. */
  default boolean takesForked(Request request) {
    return false;
  }
}
