package dev.baton.control.operator;

import dev.baton.control.clients.ClientGate;
import dev.baton.control.clients.MoveClients;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.inquiry.KafkaEnds;
import dev.baton.control.move.KafkaMove;
import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.PlacementTrial;
import dev.baton.control.placement.StrandedNotes;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.Operator.MoveLimits;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Selection;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.MoveOrBuilder;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Plans, starts and steers moves. A realm has one at a time, recorded in its catalog. */
final class Moves {
  private static final int MAX_TOPIC_PATTERNS = 1_000;
  private static final long COUNT_PATIENCE_MS = 1_000;
  private static final Reply CANCELLED = Replies.refused("the move was cancelled; start a new one");
  private static final Reply SPLIT_TOPICS =
      Replies.refused("Kafka's topics are released only whole; first start a move with no --share");
  private static final Reply ONLY_WHOLE =
      Replies.refused(
          "the groups move with the release, so it needs a move of everything; first start one with no --topics");
  private static final Reply NO_WAIT_LIMIT =
      Replies.refused("a move to Kafka takes no --max-wait; limit it with --handoffs-per-second");

  private final Host host;
  private final CatalogCopy catalog;
  private final Calls calls;
  private final Inquiries inquiries;
  private final NodeAdopter adopter;
  private final LinkTerms linkTerms;

  Moves(Host host, CatalogCopy catalog, Calls calls, Inquiries inquiries, NodeAdopter adopter) {
    this.host = host;
    this.catalog = catalog;
    this.calls = calls;
    this.inquiries = inquiries;
    this.adopter = adopter;
    linkTerms = new LinkTerms(host, catalog);
  }

  void plan(MoveRequest request, Consumer<MovePlan> done, Consumer<Reply> failed) {
    propose(
        request, failed, (current, next) -> check(current, next, request.accept(), false, done));
  }

  void start(MoveRequest request, Consumer<Reply> answer) {
    Consumer<Reply> done = unlessOvertaken(answer, () -> start(request, answer));
    propose(request, done, (current, next) -> begin(current, next, request.accept(), done));
  }

  void planBack(List<Risk> accept, Consumer<MovePlan> done, Consumer<Reply> failed) {
    proposeBack(accept, failed, (current, next) -> check(current, next, accept, false, done));
  }

  void back(List<Risk> accept, Consumer<Reply> answer) {
    Consumer<Reply> done = unlessOvertaken(answer, () -> back(accept, answer));
    proposeBack(accept, done, (current, next) -> begin(current, next, accept, done));
  }

  /** A standby may be the copy that a weak partition is about to need. */
  void release(List<Risk> accept, Consumer<Reply> answer) {
    Consumer<Reply> done = unlessOvertaken(answer, () -> release(accept, answer));
    withMove(
        done,
        current -> {
          if (current.getWithKafka() && new KafkaMove(current).splitsTopics()) {
            done.accept(current.getState() == Move.State.CANCELLED ? CANCELLED : SPLIT_TOPICS);
            return;
          }
          if (isFronting()
              && (!Selection.isEverything(current) || current.getState() == Move.State.CANCELLED)) {
            done.accept(ONLY_WHOLE);
            return;
          }
          if (isFronting() && current.getBack() && isKafka(current.getTo())) {
            done.accept(
                Replies.refused(
                    "this release would end every group on Baton, and give it to Kafka; to leave Baton so, first run baton move start --from %s --to kafka"
                        .formatted(current.getFrom())));
            return;
          }
          if (!current.getHold()) {
            reaffirm(current, done);
            return;
          }
          Runnable record =
              () ->
                  write(
                      current,
                      current.toBuilder()
                          .clearHold()
                          .clearFirstHeldWave()
                          .setId(current.getId() + 1),
                      done);
          Runnable release =
              () ->
                  new ClientGate(host, catalog, inquiries)
                      .checkArrivals(
                          "release",
                          Status.REFUSED,
                          current.getFrom(),
                          accept,
                          Replies.then(_ -> record.run(), done));
          Runnable ifKafkaIsRead =
              isKafka(current.getFrom())
                  ? () ->
                      KafkaEnds.read(host, catalog, calls, Replies.then(_ -> release.run(), done))
                  : release;
          Runnable ifKafkaFits =
              isKafka(current.getFrom()) || isFronting()
                  ? () ->
                      check(
                          current,
                          current.toBuilder().clearHold(),
                          Stream.concat(accept.stream(), Stream.of(Risk.DISK, Risk.REPLICATION))
                              .toList(),
                          true,
                          plan ->
                              Replies.then(_ -> ifKafkaIsRead.run(), done)
                                  .accept(KafkaPreflight.verdictOnRelease(plan)))
                  : release;
          if (accept.contains(Risk.HEALTH)) {
            release.run();
          } else if (isKafka(current.getTo()) && isFronting()) {
            ifKafkaFits.run(); // Baton's copies are given up, however weak.
          } else {
            new HeldHealth(host, catalog, inquiries)
                .firstProblem(
                    problem ->
                        problem.map(Moves::tooWeakToRelease).ifPresentOrElse(done, ifKafkaFits));
          }
        });
  }

  /** A problem with no remedy passes by itself. */
  private static Reply tooWeakToRelease(RealmStatus.Problem problem) {
    return Replies.of(
        problem.remedy().isEmpty() ? Status.NOT_YET : Status.REFUSED,
        "%s is below full strength: %s; to release anyway, add --accept health"
            .formatted(problem.partition(), problem.cause()));
  }

  void limit(MoveLimits limits, Consumer<Reply> answer) {
    Consumer<Reply> done = unlessOvertaken(answer, () -> limit(limits, answer));
    withMove(
        done,
        current -> {
          Move.Builder next = current.toBuilder();
          if (limits.maxWaitMs() > 0 && isKafka(current.getTo())) {
            done.accept(NO_WAIT_LIMIT);
            return;
          }
          if (limits.handoffsPerSecond() > 0) {
            next.setHandoffsPerSecond(limits.handoffsPerSecond());
          }
          if (limits.maxWaitMs() > 0) {
            next.setMaxWaitMs(limits.maxWaitMs());
          }
          if (limits.copyBytesPerSecond() > 0) {
            next.setCopyBytesPerSecond(limits.copyBytesPerSecond());
          }
          if (limits.linkBytesPerSecond() > 0) {
            next.setLinkBytesPerSecond(limits.linkBytesPerSecond());
          }
          Replies.then(_ -> write(current, next, done), done).accept(linkTerms.check(next));
        });
  }

  void setState(Move.State state, Consumer<Reply> answer) {
    Consumer<Reply> done = unlessOvertaken(answer, () -> setState(state, answer));
    withMove(
        done,
        current -> {
          if (current.getState() == state) {
            reaffirm(current, done);
          } else if (current.getState() == Move.State.CANCELLED) {
            done.accept(CANCELLED);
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
          int percent = request.percent() == 100 ? 0 : request.percent();
          boolean partial = percent > 0 || !request.exclude().isEmpty();
          Move.Builder next =
              Move.newBuilder()
                  .setFrom(request.from())
                  .setTo(request.to())
                  .setWithKafka(isKafka(request.from()) || isKafka(request.to()))
                  .addAllTopics(
                      partial && request.topics().isEmpty() ? List.of("*") : request.topics())
                  .addAllExcluded(request.exclude())
                  .setPercent(percent)
                  .setHold(request.hold() || current.getHold() || isFronting())
                  .setWritersStopped(isFronting() && request.accept().contains(Risk.CLIENTS))
                  .setIgnoresHealth(request.accept().contains(Risk.HEALTH))
                  .setKeepsReplicas(!request.accept().contains(Risk.REPLICATION))
                  .setIgnoresStranded(acceptsStranded(request.from(), request.accept()))
                  .setMaxWaitMs(request.maxWaitMs())
                  .setHandoffsPerSecond(request.handoffsPerSecond())
                  .setCopyBytesPerSecond(request.copyBytesPerSecond());
          linkTerms.choose(request, current, isSame(current, next), next);
          numbered(current, next).setWave(isSame(current, next) ? current.getWave() : next.getId());
          if (next.getHold()) {
            next.setFirstHeldWave(
                current.getHold() ? MoveScope.firstHeldWave(current) : next.getWave());
          }
          Reply verdict =
              request.copyFirst() && request.copyAfter()
                  ? Replies.refused("give only one of --copy-first and --copy-after")
                  : validate(next.build());
          if (!Replies.isOk(verdict)) {
            failed.accept(verdict);
          } else if (isSame(current, next)) {
            action.accept(current, withinLimitsOf(current, next));
          } else {
            checkSelection(next.build(), Replies.then(_ -> action.accept(current, next), failed));
          }
        });
  }

  /** What was accepted for the way out was accepted of the other cluster. */
  private void proposeBack(
      List<Risk> accept, Consumer<Reply> failed, BiConsumer<Move, Move.Builder> action) {
    withMove(
        failed,
        current -> {
          Move.Builder next =
              MoveScope.wayBack(current).setIgnoresHealth(accept.contains(Risk.HEALTH));
          if (isFronting()) {
            next.setHold(true).setWritersStopped(accept.contains(Risk.CLIENTS));
          }
          next.setKeepsReplicas(!accept.contains(Risk.REPLICATION));
          next.setIgnoresStranded(acceptsStranded(next.getFrom(), accept));
          Reply ends = catalog.content().checkEnds(next.build());
          if (Replies.isOk(ends)) {
            action.accept(current, numbered(current, next));
          } else {
            failed.accept(ends);
          }
        });
  }

  /** An operator who has accepted some other harm has not agreed to strand clients later. */
  private boolean acceptsStranded(String source, List<Risk> accept) {
    return accept.contains(Risk.CLIENTS) && StrandedNotes.of(host.directory(), source).isPresent();
  }

  /** Groups that are still on Kafka need its records, so only a release may end such a move. */
  private boolean isFronting() {
    return Adoptions.isUnderWay(catalog.adoptedKafka())
        && Adoptions.isAsClient(catalog.adoptedKafka());
  }

  private boolean isKafka(String cluster) {
    return Adoptions.isNamedBy(catalog.adoptedKafka(), cluster);
  }

  private Reply validate(Move move) {
    if (move.getFrom().equals(move.getTo())) {
      return Replies.refused("a move needs two different clusters");
    }
    if (move.getHandoffsPerSecond() < 0
        || move.getCopyBytesPerSecond() < 0
        || move.getMaxWaitMs() < 0) {
      return Replies.refused("a move's limits cannot be negative");
    }
    if (move.getMaxWaitMs() > 0 && isKafka(move.getTo())) {
      return NO_WAIT_LIMIT;
    }
    if (move.getPercent() < 0 || move.getPercent() > 100) {
      return Replies.refused("a share is from 1 to 100 percent");
    }
    if (move.getTopicsCount() + move.getExcludedCount() > MAX_TOPIC_PATTERNS) {
      return Replies.refused(
          "a move selects by at most " + MAX_TOPIC_PATTERNS + " names or patterns");
    }
    Reply link = linkTerms.check(move);
    return Replies.isOk(link) ? catalog.content().checkEnds(move) : link;
  }

  private void checkSelection(Move move, Consumer<Reply> done) {
    List<String> globs =
        Stream.concat(move.getTopicsList().stream(), move.getExcludedList().stream()).toList();
    if (globs.isEmpty()) {
      done.accept(Replies.OK);
      return;
    }
    Consumer<List<Survey.Item>> judge =
        selected ->
            done.accept(
                selected.isEmpty()
                    ? Replies.refused("that selection has no partition")
                    : Replies.OK);
    Survey.checkMatched(
        host,
        globs,
        catalog.topics(),
        Replies.then(
            _ -> Survey.take(host, catalog.content(), new MoveScope(move)::selects, judge), done));
  }

  /** A start may be repeated after the move was slowed down, so it raises no limit. */
  private static Move.Builder withinLimitsOf(Move current, Move.Builder next) {
    return next.setHandoffsPerSecond(
            (int) lower(current.getHandoffsPerSecond(), next.getHandoffsPerSecond()))
        .setMaxWaitMs((int) lower(current.getMaxWaitMs(), next.getMaxWaitMs()))
        .setLinkBytesPerSecond(lower(current.getLinkBytesPerSecond(), next.getLinkBytesPerSecond()))
        .setCopyBytesPerSecond(
            lower(current.getCopyBytesPerSecond(), next.getCopyBytesPerSecond()));
  }

  /** Zero is a limit that was not given. */
  private static long lower(long one, long other) {
    return one == 0 || other == 0 ? Math.max(one, other) : Math.min(one, other);
  }

  private void begin(Move current, Move.Builder next, List<Risk> accept, Consumer<Reply> done) {
    if (isSame(current, next)) {
      // A repeat is not checked, so it must not take back what the first was let through on.
      write(
          current,
          next.setKeepsReplicas(current.getKeepsReplicas() && next.getKeepsReplicas())
              .setWritersStopped(current.getWritersStopped() || next.getWritersStopped()),
          done);
      return;
    }
    check(
        current,
        next,
        accept,
        true,
        plan ->
            plan.blocker()
                .ifPresentOrElse(
                    check -> done.accept(Replies.refused(check.detail())),
                    () -> write(current, next.setStartedMs(host.scheduler().wallClockMs()), done)));
  }

  private void check(
      Move current,
      Move.Builder next,
      List<Risk> accept,
      boolean toStart,
      Consumer<MovePlan> done) {
    Move move = next.build();
    if (move.getWithKafka()) {
      inquiries.count(
          move,
          true,
          COUNT_PATIENCE_MS,
          counts ->
              new KafkaPreflight(host, catalog.content(), adopter, move, accept, counts)
                  .plan(conflict(current, move), done));
      return;
    }
    countAndTry(
        move,
        toStart,
        counts ->
            tryPlacement(
                move,
                List.copyOf(counts.keySet()),
                misfit -> {
                  var preflight =
                      new Preflight(host, catalog.access(), move, accept, counts, misfit);
                  Consumer<RealmStatus> plan =
                      status ->
                          MoveClients.find(
                              host,
                              inquiries,
                              move,
                              preflight.topicNumbers(),
                              List.copyOf(counts.keySet()),
                              clients ->
                                  done.accept(
                                      preflight.plan(conflict(current, move), status, clients)));
                  Slices.run(
                      host.scheduler(),
                      Survey.lazily(catalog.content(), host.routes()),
                      preflight::add,
                      () -> new StatusReport(host, catalog).build(plan));
                }));
  }

  /** The way back may be urgent, so it goes by the trials of the way out. */
  private void countAndTry(Move move, boolean toStart, Consumer<Map<Integer, NodeCount>> done) {
    inquiries.count(
        move,
        true,
        COUNT_PATIENCE_MS,
        move.getBack()
            ? done
            : counts -> new MoveTrial(host, inquiries, move).run(counts, toStart, done));
  }

  private void tryPlacement(Move move, List<Integer> nodes, Consumer<Optional<String>> misfit) {
    inquiries.disks(
        nodes,
        reports ->
            new PlacementTrial(host, catalog.content(), move.getTo(), reports, List.of())
                .move(new MoveScope(move)::isToTake, misfit));
  }

  /** The same move again resumes it, and changes its terms. Any other starts afresh. */
  private Move.Builder numbered(Move current, Move.Builder next) {
    long id = current.getId() + 1;
    if (!isSame(current, next)) {
      return next.setId(id).setFirstId(id);
    }
    boolean plansStand =
        current.getState() == Move.State.RUNNING
            && current.getCopyFirst() == next.getCopyFirst()
            && current.getHold() == next.getHold();
    return next.setId(plansStand ? current.getId() : id)
        .setFirstId(current.getFirstId())
        .setStartedMs(current.getStartedMs());
  }

  private static boolean isSame(Move current, MoveOrBuilder next) {
    return isLive(current)
        && current.getFrom().equals(next.getFrom())
        && current.getTo().equals(next.getTo())
        && current.getTopicsList().equals(next.getTopicsList())
        && current.getBack() == next.getBack()
        && current.getExcludedList().equals(next.getExcludedList())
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
    boolean sameWay =
        current.getFrom().equals(next.getFrom()) && current.getTo().equals(next.getTo());
    if (current.getHold() && !sameWay && !otherWay) {
      return Optional.of(
          "the move from %s to %s is held; first run baton move release"
              .formatted(current.getFrom(), current.getTo()));
    }
    if (otherWay || isSame(current, next)) {
      return Optional.empty();
    }
    boolean cuttingOver =
        isLive(current)
            && !catalog.content().isRetired(current.getFrom())
            && routes(scope).anyMatch(it -> scope.phase(it).compareTo(MoveScope.Phase.SEALED) < 0);
    return cuttingOver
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

  /** A command that changes nothing must still shut out an earlier one that is on its way. */
  private void reaffirm(Move current, Consumer<Reply> done) {
    if (Replies.isOk(catalog.content().checkEnds(current))) {
      write(current, current.toBuilder(), done);
    } else {
      done.accept(Replies.OK);
    }
  }

  private void write(Move current, Move.Builder next, Consumer<Reply> done) {
    var change =
        CatalogChange.SetMove.newBuilder()
            .setReplacesId(current.getId())
            .setMove(next.setNonce(host.random().nextLong()));
    catalog.changeWhile(
        () -> catalog.content().move().equals(current),
        CatalogChange.newBuilder().setSetMove(change),
        done);
  }

  /** A command writes the whole move, so it starts again if another has changed any part of it. */
  private static Consumer<Reply> unlessOvertaken(Consumer<Reply> done, Runnable again) {
    return reply -> {
      if (reply.getOvertaken()) {
        again.run();
      } else {
        done.accept(reply);
      }
    };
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
