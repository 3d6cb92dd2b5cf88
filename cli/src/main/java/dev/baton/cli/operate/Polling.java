package dev.baton.cli.operate;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.server.AdminException;
import java.util.function.Consumer;

/** Asks a realm until nothing is in the way. A refusal ends that at once. */
public final class Polling {
  /** One try. */
  public interface Check {
    /** What is still in the way, or an empty string. */
    String obstacle() throws AdminException;
  }

  private Polling() {}

  public static void await(Check check, Deadline deadline, Consumer<String> onProgress)
      throws AdminException, InterruptedException {
    for (String obstacle = attempt(check); !obstacle.isEmpty(); obstacle = attempt(check)) {
      onProgress.accept("Waiting: " + obstacle);
      deadline.pauseOrFail(obstacle);
    }
  }

  /** Returns the cause of a failure that may pass by itself, and throws any other. */
  public static String passingObstacle(AdminException failure) throws AdminException {
    if (failure.kind() == AdminException.Kind.REFUSED) {
      throw failure;
    }
    return Failure.describe(failure);
  }

  private static String attempt(Check check) throws AdminException {
    try {
      return check.obstacle();
    } catch (AdminException failure) {
      return passingObstacle(failure);
    }
  }
}
