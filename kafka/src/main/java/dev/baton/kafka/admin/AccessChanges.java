package dev.baton.kafka.admin;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** Checks a request's items about users or ACLs one by one, and commits the good ones together. */
record AccessChanges(Mirror mirror) {
  static final int MAX_CHANGE_BYTES = 1 << 20;

  /** How many users or principals the record of a change names. */
  private static final int NAMED = 5;

  /** Runs an item's check against a current catalog. It refuses by throwing. */
  ApiError attempt(Exchange exchange, Runnable check) {
    // Without a login anyone could ask, so nobody may.
    if (exchange.client().login() == null) {
      return new ApiError(
          Errors.SECURITY_DISABLED, "This listener has no logins, such as kafka.sasl sets up");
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
              response.apply(checks.stream().map(own -> answerTo(own, outcome)).toList()));
        };
    if (change.getSerializedSize() == 0) {
      done.accept(Replies.OK);
    } else if (change.getSerializedSize() > MAX_CHANGE_BYTES) {
      done.accept(Replies.refused("One request may change " + MAX_CHANGE_BYTES + " bytes at most"));
    } else {
      RecordedChange.make(
          mirror,
          exchange,
          summaryOf(change),
          (core, answer) -> core.changeAccess(change, exchange, answer),
          done);
    }
  }

  /** That something does not exist is said only once its absence binds every node. */
  private static ApiError answerTo(ApiError own, ApiError outcome) {
    boolean unbound = own.is(Errors.RESOURCE_NOT_FOUND) && outcome.isFailure();
    return own.isSuccess() || unbound ? outcome : own;
  }

  private static Map<String, String> summaryOf(AccessChange change) {
    if (change.getUsersCount() > 0) {
      return Map.of(
          "users", few(change.getUsersList().stream().map(AccessChange.UserChange::getName)));
    }
    List<Acl> acls =
        change.getAddAclsCount() > 0 ? change.getAddAclsList() : change.getRemoveAclsList();
    return Map.of(
        "acls", Integer.toString(acls.size()),
        "principals", few(acls.stream().map(Acl::getPrincipal)),
        "resources", few(acls.stream().map(Acl::getName)));
  }

  static String few(Stream<String> names) {
    return names.distinct().limit(NAMED).collect(Collectors.joining(", "));
  }

  static ApiError errorOf(Reply reply) {
    if (Replies.isOk(reply)) {
      return ApiError.NONE;
    }
    return switch (reply.getStatus()) {
      case REFUSED -> new ApiError(Errors.POLICY_VIOLATION, reply.getReason());
      case NO_LEADER -> new ApiError(Errors.NOT_CONTROLLER, reply.getReason());
      default ->
          new ApiError(
              Errors.REQUEST_TIMED_OUT,
              reply.getReason().isEmpty()
                  ? "The change may or may not have been made"
                  : reply.getReason());
    };
  }
}
