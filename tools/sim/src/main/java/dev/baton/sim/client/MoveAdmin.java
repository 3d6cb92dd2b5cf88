package dev.baton.sim.client;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;

import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Step;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** An operator who never looks before acting, so any command may come in any phase of a move. */
public final class MoveAdmin {
  /** One command to a node's {@link Operator}. */
  public interface Command extends BiConsumer<Operator, Consumer<Reply>> {}

  /** A simulated cluster may be too small to keep every replica. */
  private static final List<Operator.Risk> FEWER_REPLICAS = List.of(Operator.Risk.REPLICATION);

  public static final Command BACK = (operator, done) -> operator.moveBack(FEWER_REPLICAS, done);
  public static final Command RELEASE =
      (operator, done) -> operator.releaseMove(List.of(Operator.Risk.HEALTH), done);

  private final Clients clients;

  public MoveAdmin(Clients clients) {
    this.clients = clients;
  }

  /** A move of everything, even to a cluster that is too small to keep every replica. */
  public static MoveRequest everything(String from, String to) {
    return new MoveRequest(from, to, List.of(), List.of(), 0, 0, 0, false, false, FEWER_REPLICAS);
  }

  public void order(
      Connection through, String name, Command command, Consumer<Optional<Reply>> next) {
    through.<Reply>ask(
        name,
        (server, done) -> command.accept(server.operator(), done),
        reply -> {
          if (Replies.isOk(reply)) {
            clients.realm().trace().count("operator: " + name);
          }
        },
        next);
  }

  /** Takes "yes" at its word: the cluster is destroyed at once. */
  public void retire(Connection through, String cluster, Consumer<Optional<Reply>> next) {
    order(
        through,
        "retire",
        (operator, done) ->
            operator.retire(
                cluster,
                FEWER_REPLICAS,
                reply -> {
                  if (Replies.isOk(reply)) {
                    clients.realm().retired(cluster);
                  }
                  done.accept(reply);
                }),
        next);
  }

  static String choose(Dice dice, boolean mayRetire) {
    return switch (dice.nextInt(mayRetire ? 13 : 11)) {
      case 0 -> "pause";
      case 1 -> "resume";
      case 2 -> "limit";
      case 3 -> "cancel";
      case 4, 5 -> "back";
      case 6 -> "start new old";
      case 7, 8, 9 -> "start old new";
      case 10 -> "release";
      default -> "retire " + (dice.chance(0.8) ? OLD : NEW);
    };
  }

  void perform(Step step, Connection through, Consumer<Optional<Reply>> next) {
    Dice dice = step.dice();
    switch (step.word(0)) {
      case "pause" -> order(through, "pause move", Operator::pauseMove, next);
      case "resume" -> order(through, "resume move", Operator::resumeMove, next);
      case "limit" -> {
        var limits =
            new Operator.MoveLimits(
                dice.spread(10, 1_000),
                dice.spread(100_000, 10_000_000),
                dice.between(0, 3) * 200,
                linkRate(dice));
        order(through, "limit move", (operator, done) -> operator.limitMove(limits, done), next);
      }
      case "cancel" -> order(through, "cancel move", Operator::cancelMove, next);
      case "back" -> order(through, "move back", BACK, next);
      case "start" -> start(through, step.word(1), step.word(2), dice, next);
      case "release" -> order(through, "release move", RELEASE, next);
      case "retire" -> retire(through, step.word(1), next);
      default -> throw new IllegalArgumentException("no such action: " + step.action());
    }
  }

  private static int linkRate(Dice dice) {
    return dice.chance(0.15) ? dice.spread(300_000, 3_000_000) : 0;
  }

  private void start(
      Connection through, String from, String to, Dice dice, Consumer<Optional<Reply>> next) {
    List<String> topics = dice.chance(0.6) ? List.of() : List.of(dice.pick(List.of("a", "b", "*")));
    List<String> excluded = dice.chance(0.9) ? List.of() : List.of(dice.pick(List.of("a", "b")));
    int handoffsPerSecond = dice.nextBoolean() ? 0 : dice.spread(10, 1_000);
    int copyRate = dice.nextBoolean() ? 0 : dice.spread(100_000, 10_000_000);
    int percent = dice.chance(0.8) ? 0 : dice.between(20, 100);
    boolean copyFirst = dice.chance(0.3);
    var request =
        new MoveRequest(
            from,
            to,
            topics,
            excluded,
            handoffsPerSecond,
            copyRate,
            percent,
            copyFirst,
            dice.chance(0.3),
            dice.chance(0.8) ? FEWER_REPLICAS : List.of(Operator.Risk.HEALTH),
            0,
            linkRate(dice),
            !copyFirst && dice.chance(0.7));
    clients.realm().trace().headline("ask " + through.server() + " for " + request);
    order(through, "start move", (operator, done) -> operator.startMove(request, done), next);
  }
}
