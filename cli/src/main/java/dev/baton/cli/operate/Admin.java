package dev.baton.cli.operate;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.core.api.MoveStatus;
import dev.baton.server.AdminAccess;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import dev.baton.server.AdminException.Kind;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Admin requests that take more than one try. A refusal ends any of them at once. */
public record Admin(AdminClient client) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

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
    Deadline deadline = Deadline.after(RETRY_TIMEOUT);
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
    obtain(
        client -> {
          request.send(client);
          return true;
        });
  }

  /** Returns once every partition of the latest move has reached the phase. */
  public MoveStatus awaitPhase(Phase phase, Deadline deadline, Consumer<String> onProgress)
      throws AdminException, InterruptedException {
    while (true) {
      String obstacle;
      try {
        MoveStatus move =
            client.moveStatus().orElseThrow(() -> new Failure("there has been no move"));
        onProgress.accept(MoveText.progress(move));
        if (phase.isReachedBy(move)) {
          return move;
        }
        obstacle = phase.obstacleIn(move);
      } catch (AdminException failure) {
        obstacle = Polling.passingObstacle(failure);
        onProgress.accept("Waiting: " + obstacle);
      }
      deadline.pauseOrFail(obstacle);
    }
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
  public void awaitRetired(String cluster, Deadline deadline, Consumer<String> onProgress)
      throws AdminException, InterruptedException {
    Polling.await(
        () -> {
          client.retire(cluster);
          return "";
        },
        deadline,
        onProgress);
  }
}
