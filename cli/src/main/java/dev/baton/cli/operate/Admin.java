package dev.baton.cli.operate;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.core.api.Audit;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator.Risk;
import dev.baton.server.AdminAccess;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import dev.baton.server.AdminException.Kind;
import dev.baton.server.admin.AdminRoute;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Admin requests that take more than one try. A refusal ends any of them at once. */
public record Admin(AdminClient client) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

  /**
   * For a move's status the asked node looks at every partition, on the loop that serves its
   * writes. Resting so many times as long as that took keeps a waiting command from filling that
   * loop.
   */
  private static final int REST_PER_SURVEY = 10;

  private static final long LONGEST_REST_MS = 2_000;

  private static final List<String> STARTS =
      List.of(AdminRoute.START_MOVE.path, AdminRoute.MOVE_BACK.path);

  private static final Pattern ACCEPTS_LOSS = Pattern.compile("\"acceptLoss\"\\s*:\\s*true");

  /** A request that is safe to repeat. */
  public interface Request {
    void send(AdminClient client) throws AdminException;
  }

  public static Admin connect(List<String> addresses, AdminAccess access) {
    return new Admin(new AdminClient(addresses, access, REQUEST_TIMEOUT));
  }

  /** A request with an answer, that is safe to repeat. */
  public interface Question<T> {
    T send(AdminClient client) throws AdminException;
  }

  /** Asks again for a while if nodes say to try again, as when a leader changes. */
  public <T> T obtain(Question<T> question) throws AdminException, InterruptedException {
    return obtain(question, RETRY_TIMEOUT);
  }

  private <T> T obtain(Question<T> question, Duration patience)
      throws AdminException, InterruptedException {
    Deadline deadline = Deadline.after(patience);
    while (true) {
      try {
        return question.send(client);
      } catch (AdminException failure) {
        if (failure.kind() != Kind.TRY_AGAIN) {
          throw failure;
        }
        deadline.pauseOrFail(Failure.describe(failure));
      }
    }
  }

  /** The same for a request with no answer. */
  public void insist(Request request) throws AdminException, InterruptedException {
    insist(request, RETRY_TIMEOUT);
  }

  public void insist(Request request, Duration patience)
      throws AdminException, InterruptedException {
    obtain(
        client -> {
          request.send(client);
          return true;
        },
        patience);
  }

  /**
   * Returns once every partition of a move has reached the phase, and fails if another move takes
   * its place. With no id it is the latest move.
   */
  public MoveStatus awaitPhase(
      MovePhase phase, OptionalLong id, Deadline deadline, Consumer<String> onProgress)
      throws AdminException, InterruptedException {
    while (true) {
      String obstacle;
      long askedAtNs = System.nanoTime();
      try {
        MoveStatus move =
            client.moveStatus().orElseThrow(() -> new Failure("there has been no move"));
        if (move.confirmed() && id.isEmpty()) {
          id = OptionalLong.of(move.id());
        } else if (move.confirmed() && id.getAsLong() != move.id()) {
          throw new Failure(
              "the latest is no longer move %d, but move %s"
                  .formatted(id.getAsLong(), MoveText.name(move)));
        }
        onProgress.accept(MoveText.progress(move));
        if (phase.isReachedBy(move)) {
          return move;
        }
        obstacle = phase.obstacleIn(move);
      } catch (AdminException failure) {
        obstacle = Polling.passingObstacle(failure);
        onProgress.accept("Waiting: " + obstacle);
      }
      Duration took = Duration.ofNanos(System.nanoTime() - askedAtNs);
      deadline.pauseOrFail(obstacle);
      Thread.sleep(Math.min(took.toMillis() * REST_PER_SURVEY, LONGEST_REST_MS));
    }
  }

  /**
   * The last thing asked of moves, if it was a start or a way back that did not take place. An
   * abandonment puts a move of its own in the place of any other.
   */
  public Optional<Audit.Action> failedStart() throws AdminException {
    return client.audit().actions().reversed().stream()
        .filter(
            action ->
                action.request().startsWith("/v1/move/")
                    || action.request().equals(AdminRoute.ABANDON.path))
        .filter(action -> !isOnlyAList(action))
        .filter(action -> action.outcome().equals("done") || STARTS.contains(action.request()))
        .findFirst()
        .filter(
            action -> action.outcome().equals("denied") || action.outcome().equals("postponed"));
  }

  private static boolean isOnlyAList(Audit.Action action) {
    return action.request().equals(AdminRoute.ABANDON.path)
        && !ACCEPTS_LOSS.matcher(action.body()).find();
  }

  /** Returns once no partition has standbys, after a release. */
  public void awaitNoneHeld(Deadline deadline) throws AdminException, InterruptedException {
    Polling.await(
        () -> {
          MoveStatus move = client.moveStatus().orElseThrow();
          if (move.confirmed() && move.terms().hold()) {
            throw new Failure("someone has held the move again");
          }
          MoveStatus.WayBack back = move.wayBack();
          return move.confirmed() && back != null && back.heldPartitions() == 0
              ? ""
              : "the release is recorded, but some partitions are still held; see baton move status";
        },
        deadline,
        _ -> {});
  }

  /** Returns once a pause or a cancel has reached every partition, so that none is left sealed. */
  public void awaitStopped(Deadline deadline) throws AdminException, InterruptedException {
    while (true) {
      String obstacle;
      try {
        MoveStatus move = client.moveStatus().orElseThrow();
        if (move.confirmed() && move.state().equals("running")) {
          throw new Failure("someone has started the move again");
        }
        if (move.confirmed() && move.unsettled() == 0) {
          return;
        }
        obstacle = move.unsettled() + " partitions have yet to stop; see baton move status";
      } catch (AdminException failure) {
        obstacle = Polling.passingObstacle(failure);
      }
      deadline.pauseOrFail("the request is recorded, but " + obstacle);
    }
  }

  /** Retires the cluster as soon as nothing depends on it. */
  public void awaitRetired(
      String cluster, List<Risk> accept, Deadline deadline, Consumer<String> onProgress)
      throws AdminException, InterruptedException {
    Polling.await(
        () -> {
          client.retire(cluster, accept);
          return "";
        },
        deadline,
        onProgress);
  }
}
