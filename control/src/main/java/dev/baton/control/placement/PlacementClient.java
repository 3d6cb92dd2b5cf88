package dev.baton.control.placement;

import dev.baton.core.call.Calls;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.UpstreamChange;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends partitions the controller's wishes. Each names the placement version that it was made for,
 * so one based on an old route, or made by a deposed controller, is refused by the partition.
 */
public final class PlacementClient {
  private static final int MAX_IN_FLIGHT = 1_000;

  private record Sent(long routeVersion, @Nullable Seats target) {}

  private final Calls calls;
  private final Consumer<PartitionId> onDropped;
  private final Map<PartitionId, Sent> sent = new HashMap<>();

  /** At most one for each partition. */
  private final Queue<Runnable> deletions = new ArrayDeque<>();

  private boolean sendingDeletions;
  private int inFlight;

  /** {@code onDropped} hears of each wish that no route will answer. */
  public PlacementClient(Calls calls, Consumer<PartitionId> onDropped) {
    this.calls = calls;
    this.onDropped = onDropped;
  }

  public boolean isFull() {
    return inFlight >= MAX_IN_FLIGHT;
  }

  /** Whether a wish has been sent that this route does not answer yet. */
  public boolean awaits(Survey.Item item) {
    return wishBeyond(item.id(), item.route()) != null;
  }

  /** The route as it will be if the wish on its way is granted. */
  public Route expected(PartitionId partition, Route route) {
    Sent wish = wishBeyond(partition, route);
    Seats target = wish == null ? null : wish.target();
    return target == null ? route : route.toBuilder().setPlanned(target).build();
  }

  private @Nullable Sent wishBeyond(PartitionId partition, Route route) {
    Sent wish = sent.get(partition);
    if (wish != null && wish.routeVersion() < route.getVersion()) {
      sent.remove(partition);
      return null;
    }
    return wish;
  }

  /** A plan with a target is a handoff, which only the {@link HandoffQueue} sends. */
  void plan(Survey.Item item, Plan.Builder plan) {
    plan.setPlacementVersion(item.route().getPlacementVersion());
    send(item, plan.hasTarget() ? plan.getTarget() : null, Requests.plan(plan));
  }

  public void changeUpstream(Survey.Item item, UpstreamChange change) {
    send(item, null, Entry.newBuilder().setFeatureLevel(FeatureLevel.ADOPTION).setUpstream(change));
  }

  /** A deletion cannot go out of date, so it waits here for room, and not for another round. */
  public void delete(Survey.Item item) {
    var wish = new Sent(item.route().getVersion(), null);
    sent.put(item.id(), wish);
    deletions.add(
        () -> call(item.id(), wish, Entry.newBuilder().setSeal(Seal.getDefaultInstance())));
    sendDeletions();
  }

  /** An answer may come at once, and must not start a loop inside this one. */
  private void sendDeletions() {
    if (!sendingDeletions) {
      sendingDeletions = true;
      while (!isFull() && !deletions.isEmpty()) {
        deletions.remove().run();
      }
      sendingDeletions = false;
    }
  }

  private void send(Survey.Item item, @Nullable Seats target, Entry.Builder entry) {
    var wish = new Sent(item.route().getVersion(), target);
    sent.put(item.id(), wish);
    call(item.id(), wish, entry);
  }

  private void call(PartitionId partition, Sent wish, Entry.Builder entry) {
    inFlight++;
    calls.call(
        partition,
        Requests.write(entry),
        reply -> {
          inFlight--;
          if (!Replies.isOk(reply) || entry.hasSeal()) {
            sent.remove(partition, wish);
            onDropped.accept(partition);
          }
          sendDeletions();
        });
  }
}
