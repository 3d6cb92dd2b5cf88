package dev.baton.server.admin;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.GATEWAY_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** An HTTP status, and the value whose JSON is the body. */
record Answer(HttpResponseStatus code, @Nullable Record body) {
  static Answer of(Reply reply) {
    Status status = reply.getStatus();
    HttpResponseStatus code =
        switch (status) {
          case OK -> OK;
          case NOT_FOUND -> NOT_FOUND;
          case REFUSED, ALREADY_EXISTS -> CONFLICT;
          case OUTCOME_UNKNOWN -> GATEWAY_TIMEOUT;
          default -> SERVICE_UNAVAILABLE;
        };
    String reason = reply.getReason().isEmpty() ? usualReason(status) : reply.getReason();
    return new Answer(code, new Bodies.Outcome(status.name(), reason));
  }

  /** For a request that never reaches the core. */
  static Answer refusal(HttpResponseStatus code, String reason) {
    return new Answer(code, new Bodies.Outcome(Status.REFUSED.name(), reason));
  }

  private static String usualReason(Status status) {
    return switch (status) {
      case OK -> "";
      case NO_LEADER -> "no leader took the request in time";
      case OUTCOME_UNKNOWN -> "no answer came in time, so the request may or may not take effect";
      default -> "the node answered " + status;
    };
  }
}
