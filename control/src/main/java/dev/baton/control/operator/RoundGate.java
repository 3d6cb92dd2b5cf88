package dev.baton.control.operator;

import dev.baton.core.proto.Reply;
import java.util.function.Consumer;

/**
 * Lets a node run one acting {@link RecoveryRound} at a time. A round's claim voids the orders of
 * the one before, so rounds that overlapped would never end.
 */
final class RoundGate {
  /** Carries out a round, and then calls one of the two. */
  interface Command<T> {
    void run(RecoveryRound round, Consumer<T> done, Consumer<Reply> failed);
  }

  private boolean isTaken;

  <T> void run(RecoveryRound round, Consumer<T> done, Consumer<Reply> failed, Command<T> command) {
    if (!round.acts()) {
      command.run(round, done, failed);
    } else if (isTaken) {
      failed.accept(HoldingsPoll.anotherRound());
    } else {
      isTaken = true;
      command.run(round, opening(done), opening(failed));
    }
  }

  private <T> Consumer<T> opening(Consumer<T> next) {
    return result -> {
      isTaken = false;
      next.accept(result);
    };
  }
}
