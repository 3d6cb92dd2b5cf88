package dev.baton.core.operator;

import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.control.MoveScope;
import dev.baton.core.control.Survey;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Starts, steers and reports on moves. A realm has one at a time, recorded in its catalog. */
final class Moves {

  private static final int MAX_TOPIC_PATTERNS = 1_000;

  private final Host host;
  private final CatalogCopy catalog;

  Moves(Host host, CatalogCopy catalog) {
    this.host = host;
    this.catalog = catalog;
  }

  void start(Operator.MoveRequest request, Consumer<Reply> done) {
    if (request.from().equals(request.to())) {
      done.accept(Replies.refused("a move needs two different clusters"));
    } else if (request.handoffsPerSecond() < 0 || request.copyBytesPerSecond() < 0) {
      done.accept(Replies.refused("a move's limits cannot be negative"));
    } else if (request.topics().size() > MAX_TOPIC_PATTERNS) {
      done.accept(
          Replies.refused(
              "a move selects by at most " + MAX_TOPIC_PATTERNS + " names or patterns"));
    } else {
      Move.Builder next =
          Move.newBuilder()
              .setFrom(request.from())
              .setTo(request.to())
              .addAllTopics(request.topics())
              .setHandoffsPerSecond(request.handoffsPerSecond())
              .setCopyBytesPerSecond(request.copyBytesPerSecond());
      confirmed(done, current -> replace(current, next, done));
    }
  }

  void back(Consumer<Reply> done) {
    withMove(
        done,
        current -> {
          // Repeating the command must not turn the move round again.
          Move.Builder next = current.toBuilder().setState(Move.State.RUNNING);
          replace(
              current,
              current.getBack()
                  ? next
                  : next.setBack(true).setFrom(current.getTo()).setTo(current.getFrom()),
              done);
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

  void status(Consumer<Optional<MoveStatus>> done) {
    catalog.confirm(
        reply -> {
          Move move = catalog.content().move();
          done.accept(
              move.getId() == 0
                  ? Optional.empty()
                  : Optional.of(status(move, Replies.isOk(reply))));
        });
  }

  private MoveStatus status(Move move, boolean confirmed) {
    Map<MoveScope.Phase, Integer> counts = countPhases(move);
    return new MoveStatus(
        move.getFirstId(),
        move.getFrom(),
        move.getTo(),
        move.getState().name().toLowerCase(Locale.ROOT),
        confirmed,
        move.getStartedMs(),
        counts.getOrDefault(MoveScope.Phase.PLANNED, 0),
        counts.getOrDefault(MoveScope.Phase.SHADOWING, 0),
        counts.getOrDefault(MoveScope.Phase.SEALED, 0),
        counts.getOrDefault(MoveScope.Phase.DRAINING, 0),
        counts.getOrDefault(MoveScope.Phase.RELEASED, 0),
        Stream.of(move.getFrom(), move.getTo())
            .filter(cluster -> !catalog.content().isRetired(cluster))
            .flatMap(cluster -> host.directory().nodesOf(cluster).stream())
            .map(NodeInfo::getId)
            .filter(node -> !host.directory().isUp(node))
            .toList());
  }

  private Map<MoveScope.Phase, Integer> countPhases(Move move) {
    var scope = new MoveScope(move);
    var counts = new EnumMap<MoveScope.Phase, Integer>(MoveScope.Phase.class);
    for (Survey.Item item : Survey.of(catalog.content(), host.routes())) {
      if (scope.selects(item)) {
        counts.merge(scope.phase(item.route()), 1, Integer::sum);
      }
    }
    return counts;
  }

  private void replace(Move current, Move.Builder next, Consumer<Reply> done) {
    boolean live = current.getId() != 0 && current.getState() != Move.State.CANCELLED;
    boolean sameWay =
        current.getFrom().equals(next.getFrom()) && current.getTo().equals(next.getTo());
    boolean otherWay =
        current.getFrom().equals(next.getTo()) && current.getTo().equals(next.getFrom());
    if (live && sameWay && current.getTopicsList().equals(next.getTopicsList())) {
      // The same move again: at most its limits change, or it resumes.
      long id = current.getId() + (current.getState() == Move.State.RUNNING ? 0 : 1);
      write(
          current,
          next.setId(id).setFirstId(current.getFirstId()).setStartedMs(current.getStartedMs()),
          done);
    } else if (live && !otherWay && isCuttingOver(current)) {
      done.accept(
          Replies.refused(
              "a move from "
                  + current.getFrom()
                  + " to "
                  + current.getTo()
                  + " is under way; wait for it, or cancel it"));
    } else if (next.getTopicsCount() > 0 && countPhases(next.setId(1).build()).isEmpty()) {
      done.accept(Replies.refused("no topic matches " + next.getTopicsList()));
    } else {
      long id = current.getId() + 1;
      write(
          current,
          next.setId(id).setFirstId(id).setStartedMs(host.scheduler().wallClockMs()),
          done);
    }
  }

  private boolean isCuttingOver(Move move) {
    Set<MoveScope.Phase> phases = countPhases(move).keySet();
    return !catalog.content().isRetired(move.getFrom())
        && (phases.contains(MoveScope.Phase.PLANNED) || phases.contains(MoveScope.Phase.SHADOWING));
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
    catalog.confirm(
        reply -> {
          if (Replies.isOk(reply)) {
            action.accept(catalog.content().move());
          } else {
            failed.accept(reply);
          }
        });
  }
}
