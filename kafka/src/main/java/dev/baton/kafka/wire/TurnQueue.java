package dev.baton.kafka.wire;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The connections that wait to start one kind of request, in two orders at once.
 *
 * <p>Most turns go to whoever has waited longest, which keeps the worst wait short. It also makes
 * every producer wait a little, so that all gather larger batches and the overload ends. Under fair
 * shares alone, light producers would never notice, and heavy ones would wait until it is over. A
 * connection gets only so much work in each round of that order.
 *
 * <p>An eighth of the work goes to whoever has had least, by start-time fair queueing. So a quiet
 * client still passes those that flood the node. See journal/oldest-first.md.
 */
final class TurnQueue {
  /** A connection's standing in both orders. Its keys never change while it waits. */
  static final class Place {
    final Admission.Flow flow;
    private long ticket;

    /** Its round, times {@link #ROUND_WORK}, and the work that it has had in that round. */
    private long position;

    /** The virtual time at which its next fair turn is due. */
    private double due;

    Place(Admission.Flow flow) {
      this.flow = flow;
    }

    private long round() {
      return position / ROUND_WORK;
    }
  }

  /** Enough for a stock producer's five requests, each with a full batch. */
  private static final int ROUND_WORK = 64;

  /** What a connection can save up by being quiet, and so how far ahead of the others it starts. */
  private static final int CREDIT_WORK = 10;

  private static final int OLDEST_WORK_PER_FAIR_WORK = 7;

  private static final Comparator<Place> BY_AGE =
      (a, b) ->
          a.round() == b.round()
              ? Long.compare(a.ticket, b.ticket)
              : Long.compare(a.round(), b.round());

  private static final Comparator<Place> BY_SHARE =
      (a, b) -> a.due == b.due ? Long.compare(a.ticket, b.ticket) : Double.compare(a.due, b.due);

  private final NavigableSet<Place> byAge = new TreeSet<>(BY_AGE);
  private final NavigableSet<Place> byShare = new TreeSet<>(BY_SHARE);
  private long tickets;
  private long round;

  /** The latest time at which a fair turn that has been given was due. */
  private double virtualTime;

  private long owedToOldest;
  private boolean turnIsFair;

  boolean isEmpty() {
    return byAge.isEmpty();
  }

  /** Counts the place's age from now. It must not be in the queue. */
  void startAge(Place place) {
    place.ticket = ++tickets;
    place.position = Math.max(place.position, (round + 1) * ROUND_WORK);
  }

  /** A connection that carries on with what it has already waited for keeps its age. */
  void add(Place place, boolean carriesOn) {
    if (!carriesOn || place.ticket == 0) {
      startAge(place);
    }
    place.due = Math.max(place.due, virtualTime - CREDIT_WORK);
    byAge.add(place);
    byShare.add(place);
  }

  /** Begins the next turn. The queue must not be empty. */
  Place take() {
    turnIsFair = owedToOldest <= 0;
    Place next = (turnIsFair ? byShare : byAge).removeFirst();
    (turnIsFair ? byAge : byShare).remove(next);
    if (turnIsFair) {
      virtualTime = Math.max(virtualTime, next.due);
    } else {
      round = Math.max(round, next.round());
    }
    return next;
  }

  /** Counts work against the place whose turn it is. */
  void charge(Place place, int work) {
    place.position += work;
    place.due += work;
    owedToOldest += turnIsFair ? (long) OLDEST_WORK_PER_FAIR_WORK * work : -work;
  }
}
