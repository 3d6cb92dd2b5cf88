package dev.baton.core.call;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Takes commits round a slow link. A quorum hides one from producers, but a commit needs the very
 * link between its coordinator and its partition's leader.
 *
 * <p>So an overdue commit is sent again through another member, which its token makes harmless. If
 * that way is answered first, the leader's other commits take it for a while. One copy is tried for
 * a leader in each sweep, and none where load is the cause of the wait.
 */
public final class HedgedCommits {
  private static final long OVERDUE_MS = 200;
  private static final long SWEEP_MS = 50;
  private static final long KEEP_DETOUR_MS = 2_000;

  /** The calls to one leader. */
  private static final class Destination {
    final int leader;

    /** Those that have no copy yet, the oldest first. */
    final List<Trip> trips = new ArrayList<>();

    long detourUntilMs = Long.MIN_VALUE;

    Destination(int leader) {
      this.leader = leader;
    }
  }

  private static final class Trip implements Consumer<Reply> {
    final PartitionId partition;
    final Request request;
    final Consumer<Reply> done;
    final long sentAtMs;
    final boolean detoured;
    boolean copied;
    boolean answered;

    Trip(
        PartitionId partition,
        Request request,
        Consumer<Reply> done,
        long nowMs,
        boolean detoured) {
      this.partition = partition;
      this.request = request;
      this.done = done;
      this.sentAtMs = nowMs;
      this.detoured = detoured;
    }

    @Override
    public void accept(Reply reply) {
      if (!answered) {
        answered = true;
        done.accept(
            copied && Replies.hadNoEffect(reply) ? Replies.of(Status.OUTCOME_UNKNOWN) : reply);
      }
    }
  }

  private final Host host;
  private final Calls calls;
  private final Int2ObjectHashMap<Destination> byLeader = new Int2ObjectHashMap<>();
  private final List<Destination> destinations = new ArrayList<>();
  private boolean sweepDue;

  public HedgedCommits(Host host, Calls calls) {
    this.host = host;
    this.calls = calls;
  }

  public static boolean takes(Request request) {
    return request.getWrite().hasCommit() || request.hasReadCommit();
  }

  public void call(PartitionId partition, Request request, Consumer<Reply> done) {
    Route route = host.routes().get(partition);
    if (route == null || route.getLeader() == host.node()) {
      calls.call(partition, request, done);
      return;
    }
    Destination destination = destination(route.getLeader());
    long nowMs = host.scheduler().nowMs();
    var trip = new Trip(partition, request, done, nowMs, nowMs < destination.detourUntilMs);
    destination.trips.add(trip);
    sweepLater();
    if (!trip.detoured || !sendRound(trip, trip)) {
      calls.call(partition, request, trip);
    }
  }

  private Destination destination(int leader) {
    Destination destination = byLeader.get(leader);
    if (destination == null) {
      destination = new Destination(leader);
      byLeader.put(leader, destination);
      destinations.add(destination);
    }
    return destination;
  }

  private void sweepLater() {
    if (!sweepDue) {
      sweepDue = true;
      host.scheduler().after(SWEEP_MS, this::sweep);
    }
  }

  private void sweep() {
    sweepDue = false;
    long dueMs = host.scheduler().nowMs() - OVERDUE_MS;
    for (int i = 0; i < destinations.size(); i++) {
      List<Trip> trips = destinations.get(i).trips;
      trips.removeIf(trip -> trip.answered);
      if (!trips.isEmpty()) {
        sweepLater();
        if (trips.getFirst().sentAtMs <= dueMs
            && !host.directory().room(host.node()).isShort()
            && host.directory().room(destinations.get(i).leader).loop() > 0) {
          sendCopy(destinations.get(i), trips.removeFirst());
        }
      }
    }
  }

  /**
   * Sends the call the other way. Only its success counts, as the first is still to be answered.
   */
  private void sendCopy(Destination destination, Trip trip) {
    Consumer<Reply> done =
        reply -> {
          if (Replies.isOk(reply) && !trip.answered) {
            changeWay(destination, !trip.detoured);
            trip.accept(reply);
          }
        };
    if (trip.detoured) {
      trip.copied = true;
      calls.call(trip.partition, trip.request, done);
    } else {
      trip.copied = sendRound(trip, done);
    }
  }

  private void changeWay(Destination destination, boolean detour) {
    destination.detourUntilMs = detour ? host.scheduler().nowMs() + KEEP_DETOUR_MS : Long.MIN_VALUE;
    List<Trip> behind =
        destination.trips.stream().filter(it -> it.detoured != detour && !it.answered).toList();
    destination.trips.removeIf(it -> it.detoured != detour);
    behind.forEach(trip -> sendCopy(destination, trip));
  }

  /** Returns false if no other member is up. */
  private boolean sendRound(Trip trip, Consumer<Reply> done) {
    Route route = host.routes().get(trip.partition);
    if (route == null) {
      return false;
    }
    for (Member member : route.getLeg().getMembersList()) {
      int node = member.getNode();
      if (node != route.getLeader() && node != host.node() && host.directory().isUp(node)) {
        host.observer().on(Observer.Event.CALL_DETOURED, trip.partition);
        calls.callThrough(node, route, trip.request, done);
        return true;
      }
    }
    return false;
  }
}
