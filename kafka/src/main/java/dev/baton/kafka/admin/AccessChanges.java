package dev.baton.kafka.admin;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a request's items about users or ACLs one by one, and commits the good ones together.
 *
 * @param enforced whether this node authenticates. If not, anyone could ask, so nobody may
 */
record AccessChanges(Mirror broker, boolean enforced) {
  private static final Logger LOG = LoggerFactory.getLogger(AccessChanges.class);
  private static final int MAX_CHANGE_BYTES = 1 << 20;

  /** Runs an item's check against a current catalog. It refuses by throwing. */
  ApiError attempt(Exchange exchange, Runnable check) {
    if (!enforced) {
      return new ApiError(Errors.SECURITY_DISABLED, "kafka.sasl is not set on this node");
    }
    ApiError obstacle = Outcomes.obstacleTo(exchange);
    if (obstacle.isFailure()) {
      return obstacle;
    }
    try {
      check.run();
      return ApiError.NONE;
    } catch (ApiException e) {
      return ApiError.fromThrowable(e);
    } catch (IllegalArgumentException e) {
      return new ApiError(Errors.INVALID_REQUEST, "%.1000s".formatted(e.getMessage()));
    }
  }

  /** Answers with each item's own error, or else with the outcome of the commit. */
  void commit(
      Exchange exchange,
      AccessChange change,
      List<ApiError> checks,
      Function<List<ApiError>, ApiMessage> response) {
    Consumer<Reply> done =
        reply -> {
          ApiError outcome = errorOf(reply);
          exchange.answer(
              response.apply(checks.stream().map(own -> own.isFailure() ? own : outcome).toList()));
        };
    if (change.getSerializedSize() == 0) {
      done.accept(Replies.OK);
    } else if (change.getSerializedSize() > MAX_CHANGE_BYTES) {
      done.accept(Replies.refused("One request may change " + MAX_CHANGE_BYTES + " bytes at most"));
    } else {
      LOG.info(
          "Changing users {}, removing {} ACLs and adding {}, for {}",
          change.getUsersList().stream().map(AccessChange.UserChange::getName).limit(10).toList(),
          change.getRemoveAclsCount(),
          change.getAddAclsCount(),
          exchange.client().describe());
      broker.ask((core, answer) -> core.changeAccess(change, answer), done);
    }
  }

  private static ApiError errorOf(Reply reply) {
    if (Replies.isOk(reply)) {
      return ApiError.NONE;
    }
    return reply.getStatus() == Status.REFUSED
        ? new ApiError(Errors.POLICY_VIOLATION, reply.getReason())
        : new ApiError(Errors.REQUEST_TIMED_OUT, "The change may or may not have been made");
  }
}
