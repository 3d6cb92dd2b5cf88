package dev.baton.server.admin;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.api.Audit;
import dev.baton.core.api.Sender;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.server.security.Caller;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only way to the {@link AdminApi}. A change needs an operator, and is made only once the realm
 * has durably recorded who asked for it. Its outcome is recorded afterwards, so a crash can leave
 * an entry without an outcome, but never a change without an entry.
 */
public final class AdminGate {
  private static final Logger LOG = LoggerFactory.getLogger(AdminGate.class);
  private static final long TIMEOUT_MS = 10_000;
  private static final Answer TOO_LATE = Answer.of(Replies.of(Status.OUTCOME_UNKNOWN));

  private final Function<String, Optional<Caller>> holders;
  private final AdminApi api;
  private final Executor protocolLoop;
  private final Audit audit;

  /** {@code holders} tells whose a secret is. */
  public AdminGate(
      Function<String, Optional<Caller>> holders,
      AdminApi api,
      Executor protocolLoop,
      Audit audit) {
    this.holders = holders;
    this.api = api;
    this.protocolLoop = protocolLoop;
    this.audit = audit;
  }

  Optional<Caller> holderOf(String secret) {
    return holders.apply(secret);
  }

  /** Always answers in time. A request that needs no secret may have no caller. */
  CompletableFuture<Answer> ask(
      Optional<Caller> caller, String host, Sender sender, AdminRoute route, byte[] body) {
    var answer =
        new CompletableFuture<Answer>()
            .completeOnTimeout(TOO_LATE, TIMEOUT_MS + route.extraMs(), MILLISECONDS);
    boolean byOperator = caller.isPresent() && caller.get().role() == Caller.Role.OPERATOR;
    boolean founds =
        route == AdminRoute.INIT && caller.isPresent() && caller.get().role() == Caller.Role.NODE;
    var request =
        new AdminApi.Request(route, body, byOperator, () -> !answer.isDone() && sender.isWaiting());
    if (route == AdminRoute.AUDIT) {
      protocolLoop.execute(() -> audit.list(trail -> answer.complete(new Answer(OK, trail))));
    } else if (!route.isChange()) {
      pass(request, answer);
    } else if (!byOperator && !founds) {
      answer.complete(Answer.refusal(FORBIDDEN, "this secret only reads; use an operator's"));
    } else if (!route.isRecorded()) {
      pass(request, answer);
    } else {
      var action =
          OperatorAction.newBuilder()
              .setId(ThreadLocalRandom.current().nextLong())
              .setOperator(caller.orElseThrow().name())
              .setHost(host)
              .setRequest(route.path)
              .setBody(Recordable.body(body));
      change(action.build(), request, answer);
    }
    return answer;
  }

  private void change(
      OperatorAction action, AdminApi.Request request, CompletableFuture<Answer> answer) {
    AdminRoute route = request.route();
    // Before init there is no realm to record anything in.
    var intent =
        route == AdminRoute.INIT
            ? CompletableFuture.completedFuture(Replies.OK)
            : save(action, route);
    var _ =
        intent.thenAcceptAsync(
            saved -> {
              if (!Replies.isOk(saved) && needsRecord(route)) {
                String reason = "nothing was done, as the catalog could not record the request";
                answer.complete(
                    new Answer(SERVICE_UNAVAILABLE, new Bodies.Outcome("NOT_RECORDED", reason)));
              } else if (!answer.isDone()) {
                var outcome = answer.copy();
                var _ =
                    outcome
                        .thenCompose(result -> conclude(action, route, result))
                        .thenRun(() -> answer.complete(outcome.join()));
                pass(request, outcome);
              }
            });
  }

  private CompletableFuture<Reply> conclude(
      OperatorAction action, AdminRoute route, Answer result) {
    boolean done = result.code().equals(OK);
    if (done) {
      LOG.info(
          "Carried out {} for {} at {} {}",
          action.getRequest(),
          action.getOperator(),
          action.getHost(),
          action.getBody());
    } else if (route == AdminRoute.INIT) {
      return CompletableFuture.completedFuture(Replies.OK);
    }
    // The reason for refusing a malformed request may quote it.
    boolean malformed = result.code().equals(BAD_REQUEST);
    String reason = !malformed && result.body() instanceof Bodies.Outcome it ? it.reason() : "";
    return save(
        action.toBuilder().setOutcome(outcomeOf(result)).setReason(Recordable.line(reason)).build(),
        route);
  }

  /** The others are for when the catalog is lost or out of reach. The node's log has them. */
  private static boolean needsRecord(AdminRoute route) {
    return !followsALoss(route)
        && route != AdminRoute.BLOCK_USER
        && route != AdminRoute.UNBLOCK_USER;
  }

  private static boolean followsALoss(AdminRoute route) {
    return route == AdminRoute.ABANDON || route == AdminRoute.RECOVER;
  }

  private static OperatorAction.Outcome outcomeOf(Answer result) {
    return switch (result.code().codeClass()) {
      case SUCCESS -> OperatorAction.Outcome.DONE;
      case CLIENT_ERROR -> OperatorAction.Outcome.DENIED;
      default ->
          result.code().equals(SERVICE_UNAVAILABLE)
              ? OperatorAction.Outcome.POSTPONED
              : OperatorAction.Outcome.UNKNOWN;
    };
  }

  /** A blank node will only refer to another, and waiting would use up the command's time. */
  private CompletableFuture<Reply> save(OperatorAction action, AdminRoute route) {
    var saved = new CompletableFuture<Reply>();
    protocolLoop.execute(
        () -> {
          if (followsALoss(route) && !audit.hasCatalog()) {
            saved.complete(Replies.of(Status.NOT_YET));
          } else {
            audit.save(action, saved::complete);
          }
        });
    return saved;
  }

  private void pass(AdminApi.Request request, CompletableFuture<Answer> answer) {
    try {
      CompletableFuture<Answer> asked = api.ask(request);
      var _ = asked.thenAccept(answer::complete);
      // The API drops a request that has been answered, as by the timeout, before its turn.
      var _ = answer.thenAccept(asked::complete);
    } catch (IllegalArgumentException e) {
      answer.complete(Answer.refusal(BAD_REQUEST, String.valueOf(e.getMessage())));
    }
  }
}
