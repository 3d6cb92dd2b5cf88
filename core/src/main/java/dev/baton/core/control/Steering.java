package dev.baton.core.control;

import static java.util.Objects.requireNonNull;

import dev.baton.core.call.Calls;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Seats;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends partitions the controller's wishes. Each names the placement version that it was made for,
 * so one based on an old route, or made by a deposed controller, is refused by the partition.
 */
final class Steering {
  private static final int MAX_IN_FLIGHT = 1_000;

  private record Sent(long routeVersion, @Nullable Seats target) {}

  private final Calls calls;
  private final Runnable lookAgain;
  private final Map<PartitionId, Sent> sent = new HashMap<>();
  private int inFlight;

  Steering(Calls calls, Runnable lookAgain) {
    this.calls = calls;
    this.lookAgain = lookAgain;
  }

  boolean isFull() {
    return inFlight >= MAX_IN_FLIGHT;
  }

  /** Whether a wish has been sent that this route does not answer yet. */
  boolean awaits(Survey.Item item) {
    Sent wish = sent.get(item.id());
    if (wish != null && wish.routeVersion() < item.route().getVersion()) {
      sent.remove(item.id());
      return false;
    }
    return wish != null;
  }

  /** The route as it will be if the wish on its way is granted. */
  Route expected(Survey.Item item) {
    Seats target = awaits(item) ? requireNonNull(sent.get(item.id())).target() : null;
    return target == null ? item.route() : item.route().toBuilder().setPlanned(target).build();
  }

  void plan(Survey.Item item, long moveId, @Nullable Seats target) {
    plan(item, Plan.newBuilder().setMoveId(moveId), target);
  }

  void plan(Survey.Item item, Plan.Builder plan, @Nullable Seats target) {
    plan.setPlacementVersion(item.route().getPlacementVersion());
    send(item, target, Entry.newBuilder().setPlan(target == null ? plan : plan.setTarget(target)));
  }

  void delete(Survey.Item item) {
    send(item, null, Entry.newBuilder().setSeal(Seal.getDefaultInstance()));
  }

  private void send(Survey.Item item, @Nullable Seats target, Entry.Builder entry) {
    var wish = new Sent(item.route().getVersion(), target);
    sent.put(item.id(), wish);
    inFlight++;
    calls.call(
        item.id(),
        Requests.write(entry),
        reply -> {
          inFlight--;
          if (!Replies.isOk(reply) || entry.hasSeal()) {
            sent.remove(item.id(), wish);
            lookAgain.run();
          }
        });
  }
}
