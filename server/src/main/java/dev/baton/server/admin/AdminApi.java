package dev.baton.server.admin;

import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import dev.baton.adopt.Adoption;
import dev.baton.core.api.ClientStatus;
import dev.baton.core.api.Inspection;
import dev.baton.core.api.Losses;
import dev.baton.core.api.Maintenance;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.RecoverRequest;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.api.Sender;
import dev.baton.core.model.AdoptedProperties;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.server.monitor.Document;
import dev.baton.server.monitor.Monitor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Puts each request to the core, on the protocol loop. */
public final class AdminApi {
  /** Asks the core one thing. */
  interface Action {
    void run(Consumer<Answer> done);
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Request(AdminRoute route, byte[] body, boolean byOperator, Sender sender) {}

  private static final byte[] NO_FIELDS = {'{', '}'};

  private final Executor protocolLoop;
  private final Operator operator;
  private final Maintenance maintenance;
  private final Monitor monitor;
  private final Users users;
  private final Supplier<Optional<String>> whyNotServing;
  private final Supplier<Optional<String>> whyNotCaughtUp;
  private final Supplier<Optional<String>> whyBelowOldestLevel;

  /** The node is ready while the suppliers give nothing. They run on the loop too. */
  public AdminApi(
      Executor protocolLoop,
      Operator operator,
      Maintenance maintenance,
      Monitor monitor,
      Users users,
      Supplier<Optional<String>> whyNotServing,
      Supplier<Optional<String>> whyNotCaughtUp,
      Supplier<Optional<String>> whyBelowOldestLevel) {
    this.whyBelowOldestLevel = whyBelowOldestLevel;
    this.monitor = monitor;
    this.users = users;
    this.protocolLoop = protocolLoop;
    this.operator = operator;
    this.maintenance = maintenance;
    this.whyNotServing = whyNotServing;
    this.whyNotCaughtUp = whyNotCaughtUp;
  }

  /** A malformed body is refused here, with an {@link IllegalArgumentException}. */
  CompletableFuture<Answer> ask(Request request) {
    AdminRoute route = request.route();
    return switch (route) {
      case METRICS -> monitor.metrics().thenApply(text -> new Answer(OK, text));
      case USAGE_METRICS -> monitor.usageMetrics().thenApply(text -> new Answer(OK, text));
      case OVERVIEW -> monitor.overview().thenApply(overview -> new Answer(OK, overview));
      case PAGE -> pageFile("/index.html");
      case PAGE_SCRIPT,
          PAGE_MAP_SCRIPT,
          PAGE_FIGURES_SCRIPT,
          PAGE_WARNINGS_SCRIPT,
          PAGE_CLIENTS_SCRIPT,
          PAGE_STYLE ->
          pageFile(route.path);
      default -> askCore(request, action(request));
    };
  }

  private static CompletableFuture<Answer> pageFile(String path) {
    return CompletableFuture.completedFuture(new Answer(OK, Document.ofPage(path)));
  }

  private CompletableFuture<Answer> askCore(Request request, Action action) {
    var answer = new CompletableFuture<Answer>();
    protocolLoop.execute(
        () -> {
          Optional<String> tooEarly =
              request.route().needsOldestLevel() ? whyBelowOldestLevel.get() : Optional.empty();
          if (tooEarly.isPresent()) {
            answer.complete(Answer.of(Replies.of(Status.NOT_YET, tooEarly.get())));
          } else if (request.route().isChange() && !request.sender().isWaiting()) {
            answer.complete(Answer.of(Replies.of(Status.NOT_YET, Sender.GAVE_UP)));
          } else if (!answer.isDone()) {
            action.run(answer::complete);
          }
        });
    return answer;
  }

  private Action action(Request asked) {
    AdminRoute route = asked.route();
    byte[] body = asked.body();
    // The rounds of these two go on after their answer, and what they do is never undone.
    boolean bound = route.isChange() && route != AdminRoute.RECOVER && route != AdminRoute.ABANDON;
    Operator operator = bound ? this.operator.onBehalfOf(asked.sender()) : this.operator;
    Maintenance maintenance =
        bound ? this.maintenance.onBehalfOf(asked.sender()) : this.maintenance;
    return switch (route) {
      case HEALTH -> done -> done.accept(Answer.of(Replies.OK));
      case READY ->
          done ->
              done.accept(
                  unless(
                      whyBelowOldestLevel.get().or(whyNotServing).or(whyNotCaughtUp),
                      Answer.of(Replies.OK)));
      case STATUS -> done -> operator.status(status -> done.accept(new Answer(OK, status)));
      case PARTITIONS -> done -> operator.partitions(all -> done.accept(new Answer(OK, all)));
      case MOVE_STATUS -> done -> operator.moveStatus(move -> done.accept(report(move)));
      case AUDIT -> throw new IllegalStateException("the gate answers for its own record");
      case CLIENTS -> {
        var query = clientQuery(body);
        yield AdminApi.<ClientStatus.Page>question(
            (done, failed) -> operator.clients(query, done, failed));
      }
      case INIT -> {
        var fields =
            new RequestFields(body.length > 0 ? body : NO_FIELDS, "autoCreateTopics", "adopt");
        boolean autoCreateTopics = fields.flag("autoCreateTopics");
        Optional<Map<String, String>> adopt = fields.texts("adopt");
        if (adopt.isPresent() && !asked.byOperator()) {
          yield done ->
              done.accept(Answer.refusal(FORBIDDEN, "an adoption needs an operator's secret"));
        }
        adopt.ifPresent(AdoptedProperties::requirePublic);
        yield adopt
            .map(
                properties ->
                    change(
                        done -> Adoption.init(properties, operator.adopter(), protocolLoop, done)))
            .orElseGet(() -> change(done -> operator.init(autoCreateTopics, done)));
      }
      case START_MOVE -> {
        var request = MoveRequests.move(body);
        yield change(done -> operator.startMove(request, done));
      }
      case PLAN_MOVE -> {
        var request = MoveRequests.move(body);
        yield AdminApi.<MovePlan>question(
            (done, failed) -> operator.planMove(request, done, failed));
      }
      case LIMIT_MOVE -> {
        var limits = MoveRequests.limits(body);
        yield change(done -> operator.limitMove(limits, done));
      }
      case INSPECT -> {
        var request = MoveRequests.inspection(body, asked.byOperator());
        yield AdminApi.<Inspection>question(
            (done, failed) -> operator.inspect(request, done, failed));
      }
      case ABANDON -> {
        var request = MoveRequests.abandonment(body);
        yield AdminApi.<Losses>question((done, failed) -> operator.abandon(request, done, failed));
      }
      case PLAN_RECOVERY ->
          AdminApi.<RecoveryPlan>question(
              (done, failed) ->
                  operator.recover(new RecoverRequest(false, List.of()), done, failed));
      case RECOVER -> {
        var request = MoveRequests.recovery(body);
        yield AdminApi.<RecoveryPlan>question(
            (done, failed) -> operator.recover(request, done, failed));
      }
      case PAUSE_MOVE -> change(operator::pauseMove);
      case RESUME_MOVE -> change(operator::resumeMove);
      case CANCEL_MOVE -> change(operator::cancelMove);
      case PLAN_MOVE_BACK -> {
        var accept = MoveRequests.acceptance(body);
        yield AdminApi.<MovePlan>question(
            (done, failed) -> operator.planMoveBack(accept, done, failed));
      }
      case MOVE_BACK -> {
        var accept = MoveRequests.acceptance(body);
        yield change(done -> operator.moveBack(accept, done));
      }
      case RELEASE_MOVE -> {
        var accept = MoveRequests.acceptance(body);
        yield change(done -> operator.releaseMove(accept, done));
      }
      case USERS -> users::list;
      case SET_USER -> users.set(body, asked.sender());
      case REMOVE_USER -> users.remove(body, asked.sender());
      case BLOCK_USER, UNBLOCK_USER ->
          Users.block(maintenance, body, route == AdminRoute.BLOCK_USER);
      case DRAIN,
          UNDRAIN,
          CHECK_STOP,
          DECOMMISSION,
          UPGRADE_STATUS,
          START_UPGRADE,
          ADVANCE_UPGRADE,
          HALT_UPGRADE,
          CANCEL_UPGRADE,
          RAISE_LEVEL ->
          MaintenanceApi.action(maintenance, route, body, asked.byOperator())::accept;
      case RETIRE -> {
        Bodies.Retire request = MoveRequests.retirement(body);
        yield change(done -> operator.retire(request.cluster(), request.accept(), done));
      }
      case METRICS,
          USAGE_METRICS,
          OVERVIEW,
          PAGE,
          PAGE_SCRIPT,
          PAGE_MAP_SCRIPT,
          PAGE_FIGURES_SCRIPT,
          PAGE_WARNINGS_SCRIPT,
          PAGE_CLIENTS_SCRIPT,
          PAGE_STYLE ->
          throw new IllegalStateException(route + " is not for the core");
    };
  }

  private static ClientStatus.Query clientQuery(byte[] body) {
    var fields = new RequestFields(body, "cluster", "atRisk", "match", "from");
    return new ClientStatus.Query(
        fields.text("cluster"),
        fields.flag("atRisk"),
        fields.text("match"),
        fields.count("from", ClientStatus.POSITIONS - 1));
  }

  /** A node that does not serve may not have heard of a move, so it cannot say there is none. */
  private Answer report(Optional<MoveStatus> move) {
    return move.isPresent()
        ? new Answer(OK, move.get())
        : unless(whyNotServing.get(), new Answer(NO_CONTENT, null));
  }

  private static Answer unless(Optional<String> obstacle, Answer answer) {
    return obstacle
        .map(reason -> new Answer(SERVICE_UNAVAILABLE, new Bodies.Outcome("NOT_READY", reason)))
        .orElse(answer);
  }

  private static <T extends Record> Action question(BiConsumer<Consumer<T>, Consumer<Reply>> ask) {
    return done ->
        ask.accept(
            answer -> done.accept(new Answer(OK, answer)), reply -> done.accept(Answer.of(reply)));
  }

  private static Action change(Consumer<Consumer<Reply>> operation) {
    return done -> operation.accept(reply -> done.accept(Answer.of(reply)));
  }
}
