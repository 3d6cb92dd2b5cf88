package dev.baton.control.operator;

import dev.baton.control.controller.MoveScope;
import dev.baton.control.controller.Survey;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveLimits;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Selection;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.MoveOrBuilder;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Plans, starts and steers moves. A realm has one at a time, recorded in its catalog. */
final class Moves {
  private static final int MAX_TOPIC_PATTERNS = 1_000;
  private static final long COUNT_PATIENCE_MS = 1_000;

  private final Host host;
  private final CatalogCopy catalog;
  private final Inquiries inquiries;

  Moves(Host host, CatalogCopy catalog, Inquiries inquiries) {
    this.host = host;
    this.catalog = catalog;
    this.inquiries = inquiries;
  }

  void plan(MoveRequest request, Consumer<MovePlan> done, Consumer<Reply> failed) {
    propose(request, failed, (current, next) -> check(request, current, next, done));
  }

  void start(MoveRequest request, Consumer<Reply> done) {
    propose(
        request,
        done,
        (current, next) -> {
          if (isSame(current, next)) {
            write(current, next, done);
          } else {
            check(request, current, next, plan -> startUnlessBlocked(plan, current, next, done));
          }
        });
  }

  /** Going back needs no checks, since it is what an operator does when something is wrong. */
  void back(Consumer<Reply> done) {
    withMove(
        done,
        current -> {
          Move.Builder next = current.toBuilder().setState(Move.State.RUNNING).clearCopyFirst();
          // Repeating the command must not turn the move round again.
          if (!current.getBack()) {
            next.setBack(true).setFrom(current.getTo()).setTo(current.getFrom());
          }
          write(current, numbered(current, next), done);
        });
  }

  void limit(MoveLimits limits, Consumer<Reply> done) {
    withMove(
        done,
        current -> {
          Move.Builder next = current.toBuilder();
          if (limits.handoffsPerSecond() > 0) {
            next.setHandoffsPerSecond(limits.handoffsPerSecond());
          }
          if (limits.copyBytesPerSecond() > 0) {
            next.setCopyBytesPerSecond(limits.copyBytesPerSecond());
          }
          write(current, next, done);
        });
  }

  void setState(Move.State state, Consumer<Reply> done) {
    withMove(
        done,
        current -> {
          if (current.getState() == state) {
            done.accept(Replies.OK);
          } else if (current.getState() == Move.State.CANCELLED) {
            done.accept(Replies.refused("the move was cancelled; start a new one"));
          } else {
            write(current, current.toBuilder().setState(state).setId(current.getId() + 1), done);
          }
        });
  }

  /** Gives the latest move and the one that would follow it, if the request makes sense. */
  private void propose(
      MoveRequest request, Consumer<Reply> failed, BiConsumer<Move, Move.Builder> action) {
    confirmed(
        failed,
        current -> {
          List<String> topics = request.topics();
          int percent = request.percent() == 100 ? 0 : request.percent();
          Move.Builder next =
              Move.newBuilder()
                  .setFrom(request.from())
                  .setTo(request.to())
                  .addAllTopics(percent > 0 && topics.isEmpty() ? List.of("*") : topics)
                  .setPercent(percent)
                  .setCopyFirst(request.copyFirst())
                  .setIgnoresHealth(request.accept().contains(Operator.Risk.HEALTH))
                  .setHandoffsPerSecond(request.handoffsPerSecond())
                  .setCopyBytesPerSecond(request.copyBytesPerSecond());
          Reply verdict = validate(numbered(current, next).build());
          if (Replies.isOk(verdict)) {
            action.accept(current, next);
          } else {
            failed.accept(verdict);
          }
        });
  }

  private Reply validate(Move move) {
    if (move.getFrom().equals(move.getTo())) {
      return Replies.refused("a move needs two different clusters");
    }
    if (move.getHandoffsPerSecond() < 0 || move.getCopyBytesPerSecond() < 0) {
      return Replies.refused("a move's limits cannot be negative");
    }
    if (move.getPercent() < 0 || move.getPercent() > 100) {
      return Replies.refused("a share is from 1 to 100 percent");
    }
    if (move.getTopicsCount() > MAX_TOPIC_PATTERNS) {
      return Replies.refused(
          "a move selects by at most " + MAX_TOPIC_PATTERNS + " names or patterns");
    }
    if (!Selection.isEverything(move) && routes(new MoveScope(move)).findAny().isEmpty()) {
      return Replies.refused(
          move.getPercent() == 0
              ? "no topic matches " + move.getTopicsList()
              : "no partition is in that share of those topics");
    }
    return catalog.content().checkEnds(move);
  }

  private void check(
      MoveRequest request, Move current, Move.Builder next, Consumer<MovePlan> done) {
    Move move = next.build();
    inquiries.count(
        move,
        true,
        COUNT_PATIENCE_MS,
        counts ->
            new StatusReport(host, catalog)
                .build(
                    status ->
                        done.accept(
                            new Preflight(host, catalog, move, request.accept(), counts)
                                .plan(conflict(current, move), status))));
  }

  private void startUnlessBlocked(
      MovePlan plan, Move current, Move.Builder next, Consumer<Reply> done) {
    plan.checks().stream()
        .filter(check -> check.result() == MovePlan.Result.BLOCKED)
        .findFirst()
        .ifPresentOrElse(
            check -> done.accept(Replies.refused(check.detail())),
            () -> write(current, next, done));
  }

  /** The same move again resumes it, and changes its terms. Any other starts afresh. */
  private Move.Builder numbered(Move current, Move.Builder next) {
    long id = current.getId() + 1;
    if (!isSame(current, next)) {
      return next.setId(id).setFirstId(id).setStartedMs(host.scheduler().wallClockMs());
    }
    boolean plansHold =
        current.getState() == Move.State.RUNNING && current.getCopyFirst() == next.getCopyFirst();
    return next.setId(plansHold ? current.getId() : id)
        .setFirstId(current.getFirstId())
        .setStartedMs(current.getStartedMs());
  }

  private static boolean isSame(Move current, MoveOrBuilder next) {
    return isLive(current)
        && current.getFrom().equals(next.getFrom())
        && current.getTo().equals(next.getTo())
        && current.getTopicsList().equals(next.getTopicsList())
        && current.getPercent() == next.getPercent();
  }

  private static boolean isLive(Move move) {
    return move.getId() != 0 && move.getState() != Move.State.CANCELLED;
  }

  /** A move the other way takes over. Any other waits until the writes have all changed sides. */
  private Optional<String> conflict(Move current, Move next) {
    if (catalog.content().maintenance().isUpgrading()) {
      return Optional.of(catalog.content().maintenance().busyUpgrading().getReason());
    }
    var scope = new MoveScope(current);
    boolean otherWay =
        current.getFrom().equals(next.getTo()) && current.getTo().equals(next.getFrom());
    boolean cuttingOver =
        isLive(current)
            && !catalog.content().isRetired(current.getFrom())
            && routes(scope).anyMatch(it -> scope.phase(it).compareTo(MoveScope.Phase.SEALED) < 0);
    return cuttingOver && !otherWay && !isSame(current, next)
        ? Optional.of(
            "a move from %s to %s is under way; wait for it, or cancel it"
                .formatted(current.getFrom(), current.getTo()))
        : Optional.empty();
  }

  private Stream<Route> routes(MoveScope scope) {
    return Survey.of(catalog.content(), host.routes()).stream()
        .filter(scope::selects)
        .map(Survey.Item::route);
  }

  private void write(Move current, Move.Builder next, Consumer<Reply> done) {
    var change =
        CatalogChange.SetMove.newBuilder()
            .setReplacesId(current.getId())
            .setMove(next.setNonce(host.random().nextLong()));
    catalog.change(CatalogChange.newBuilder().setSetMove(change), done);
  }

  private void withMove(Consumer<Reply> done, Consumer<Move> action) {
    confirmed(
        done,
        current -> {
          if (current.getId() == 0) {
            done.accept(Replies.refused("there has been no move"));
          } else {
            action.accept(current);
          }
        });
  }

  private void confirmed(Consumer<Reply> failed, Consumer<Move> action) {
    catalog.confirm(Replies.then(_ -> action.accept(catalog.content().move()), failed));
  }
}
