package dev.baton.faults.trial;

import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.PartitionStatus;
import dev.baton.core.api.RealmStatus;
import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Node;
import dev.baton.faults.rig.Realm;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;

/** Waits for states of the realm. Every wait fails as soon as a node crashes or a check breaks. */
public final class Watch {
  /** How long a wait may go without getting closer. Only a hang reaches it, even on two cores. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** How far the realm is from a state, which it has reached at zero, and why. */
  public record Gap(long size, String why) {
    public static final Gap NONE = new Gap(0, "");
  }

  /** Measures a gap. */
  public interface Gauge {
    Gap read() throws AdminException, IOException;
  }

  /** One admin request. */
  public interface Request {
    void send() throws AdminException;
  }

  /** One admin request with an answer. */
  public interface Question<T> {
    T ask() throws AdminException;
  }

  private final Realm realm;
  private final BooleanSupplier hasViolation;

  Watch(Realm realm, BooleanSupplier hasViolation) {
    this.realm = realm;
    this.hasViolation = hasViolation;
  }

  public void sleep(Duration time) throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + time.toNanos();
    for (long left = time.toNanos(); left > 0; left = endNanos - System.nanoTime()) {
      requireNothingBroken();
      Thread.sleep(Duration.ofNanos(Math.min(left, POLL_INTERVAL.toNanos())));
    }
  }

  public void await(String what, Gauge gauge) throws IOException, InterruptedException {
    long smallest = Long.MAX_VALUE;
    long closerAtNanos = System.nanoTime();
    for (Gap gap = read(gauge); gap.size() > 0; gap = read(gauge)) {
      if (gap.size() < smallest) {
        smallest = gap.size();
        closerAtNanos = System.nanoTime();
      } else if (System.nanoTime() - closerAtNanos > PATIENCE.toNanos()) {
        throw new Broken(
            "no progress for %d s, waiting until %s: %s"
                .formatted(PATIENCE.toSeconds(), what, gap.why()));
      }
      sleep(POLL_INTERVAL);
    }
  }

  /** Repeats a request until a node accepts it. A refusal for good fails. */
  public void insist(String what, Request request) throws IOException, InterruptedException {
    await(
        what + " is accepted",
        () -> {
          request.send();
          return Gap.NONE;
        });
  }

  /** Repeats a question until a node answers it. */
  public <T> T ask(Question<T> question) throws IOException, InterruptedException {
    List<T> answers = new ArrayList<>();
    insist("a question", () -> answers.add(question.ask()));
    return answers.getFirst();
  }

  /** Waits until every node says that all nodes serve and that every partition has a leader. */
  public void awaitAvailable() throws IOException, InterruptedException {
    await("all is available", () -> inEveryView(RealmStatus::unavailable));
  }

  /** The same, but partitions may refuse writes because disks are full. */
  public void awaitReadable() throws IOException, InterruptedException {
    await("all can be read", () -> inEveryView(it -> it.unavailable() - refusingWrites(it)));
  }

  private static int refusingWrites(RealmStatus status) {
    return (int)
        status.problems().stream().filter(it -> it.cause().startsWith("it refuses writes")).count();
  }

  /**
   * Waits until, besides, no node sees a degraded or moving partition. Only then may a disk be
   * damaged.
   */
  public void awaitClean() throws IOException, InterruptedException {
    await("only copies of history are left", () -> inEveryView(Watch::problemsBesideCopying));
    await("status is clean", this::gapToClean);
  }

  private static int problemsBesideCopying(RealmStatus status) {
    return (int)
        status.problems().stream()
            .filter(problem -> !problem.cause().startsWith("history is being copied"))
            .filter(problem -> !problem.cause().equals("its disk is filling up"))
            .count();
  }

  /** The nodes whose disks status shows as full, as in "node 3". */
  public List<String> fullDisks() throws AdminException {
    return realm.admin(realm.awake()).status().problems().stream()
        .filter(problem -> problem.cause().startsWith("its disk is full"))
        .map(RealmStatus.Problem::partition)
        .toList();
  }

  /**
   * A move takes on ever more partitions before it releases them, so its steps count as progress.
   */
  private Gap gapToClean() throws AdminException {
    Gap unclean = inEveryView(status -> status.unavailable() + status.degraded() + status.moving());
    long steps = unclean.size() == 0 ? 0 : move().map(Watch::stepsLeft).orElse(Gap.NONE).size();
    return new Gap((steps << Integer.SIZE) + unclean.size(), unclean.why());
  }

  /**
   * Waits until the latest move has released every partition or, if cancelled, all that it took.
   */
  public void awaitMoveEnd() throws IOException, InterruptedException {
    await("the move ends", () -> move().map(Watch::stepsLeft).orElse(Gap.NONE));
  }

  /** Waits until the others call the node slow and it leads nothing. Returns their reason. */
  public String awaitRelieved(Node slow) throws IOException, InterruptedException {
    List<Node> others = realm.awake().stream().filter(node -> !node.equals(slow)).toList();
    List<String> reasons = new ArrayList<>();
    await(
        slow + " is found slow and leads nothing",
        () -> {
          RealmStatus.NodeStatus seen =
              realm.admin(others).status().clusters().stream()
                  .flatMap(cluster -> cluster.nodes().stream())
                  .filter(node -> node.id() == slow.id())
                  .findAny()
                  .orElseThrow();
          reasons.add(seen.slow());
          return new Gap(seen.leads() + (seen.slow().isEmpty() ? 1 : 0), seen.toString());
        });
    return reasons.getLast();
  }

  public Optional<MoveStatus> move() throws AdminException {
    return realm.admin(realm.awake()).moveStatus();
  }

  public List<PartitionStatus> partitions() throws AdminException {
    return realm.admin(realm.awake()).partitions();
  }

  /** The latest move's counts, for the log. */
  public String phases() {
    try {
      return move().map(Watch::phases).orElse("no move");
    } catch (AdminException e) {
      return "move unknown";
    }
  }

  private static String phases(MoveStatus move) {
    return "to %s, %s: %d planned, %d shadowing, %d sealed, %d draining, %d released"
        .formatted(
            move.to(),
            move.state(),
            move.planned(),
            move.shadowing(),
            move.sealed(),
            move.draining(),
            move.released());
  }

  private static Gap stepsLeft(MoveStatus move) {
    long taken = 2L * move.sealed() + move.draining();
    long untaken = move.state().equals("cancelled") ? 0 : 3L * (move.planned() + move.shadowing());
    return new Gap(move.confirmed() ? taken + untaken : Integer.MAX_VALUE, phases(move));
  }

  private Gap inEveryView(ToIntFunction<RealmStatus> problems) throws AdminException {
    Gap widest = Gap.NONE;
    for (Node node : realm.nodes()) {
      RealmStatus view = realm.admin(List.of(node)).status();
      long serving =
          view.clusters().stream()
              .flatMap(cluster -> cluster.nodes().stream())
              .filter(each -> each.stage().equals("serving"))
              .count();
      long size = realm.nodes().size() - serving + problems.applyAsInt(view);
      if (size > widest.size()) {
        String why =
            "node %s sees %d nodes serving, %d partitions unavailable, %d degraded and %d moving, such as %s"
                .formatted(
                    node,
                    serving,
                    view.unavailable(),
                    view.degraded(),
                    view.moving(),
                    view.problems().stream().limit(3).toList());
        widest = new Gap(size, why);
      }
    }
    return widest;
  }

  private static Gap read(Gauge gauge) throws IOException {
    try {
      return gauge.read();
    } catch (AdminException e) {
      if (e.kind() == AdminException.Kind.REFUSED) {
        throw new Broken("refused: " + e.getMessage());
      }
      return new Gap(Long.MAX_VALUE, String.valueOf(e.getMessage()));
    }
  }

  private void requireNothingBroken() throws IOException {
    realm.requireNoCrash();
    if (hasViolation.getAsBoolean()) {
      throw new Broken("the bench saw a violation");
    }
  }
}
