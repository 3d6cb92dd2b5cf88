package dev.baton.core.service;

import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.BarrierRequest.TrackConsumerStart;
import dev.baton.core.model.ConsumerStarts;
import dev.baton.core.proto.ConsumerStart;
import dev.baton.core.proto.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works out where a group member with no commit has started on a partition. Every node asks the
 * leader for a partition's bounds, so only it sees all look-ups.
 *
 * <p>A look-up names no group, so they are counted by client id. A <b>round</b> begins when a
 * member is told its commit, and ends once there have been as many look-ups as members were told.
 * If every consumer of a round started at the end, each of its members did. A member that has yet
 * to ask keeps its round open, and one that asks and does not fetch keeps it in doubt.
 *
 * <p>A consumer outside any group can take a slow member's place, if it starts just then. That
 * member's own look-up then falls into no round, and casts doubt on the earlier ones.
 */
public final class BoundLookups {
  private static final long KEPT_MS = 60_000;
  private static final long SWEEP_MS = 1_000;

  /** A member takes two, and they must last until its coordinator has asked. */
  private static final int MAX_EVENTS = 4_096;

  /** A later look-up may as well be another consumer's, while the member has yet to begin. */
  private static final long PROMPT_MS = 5_000;

  /** A member was told, or a connection looked bounds up and then perhaps fetched. */
  private static final class Event {
    final int client;
    final long sender;
    final boolean isTold;
    final long atMs;
    boolean askedForStart;
    long end = -1;
    long fetchedFrom = -1;

    Event(ConsumerStart step, long atMs) {
      client = step.getClient();
      sender = step.getSender();
      isTold = step.getStep() == ConsumerStart.Step.TOLD;
      this.atMs = atMs;
    }

    boolean startsAtEnd(boolean asksForOneBound) {
      return end >= 0 && (fetchedFrom >= end || (asksForOneBound && !askedForStart));
    }
  }

  /** The oldest is first. */
  private final ArrayList<Event> events = new ArrayList<>(0);

  private final LookupBudget budget;
  private long sweptAtMs;

  public BoundLookups(LookupBudget budget, long termSinceMs) {
    this.budget = budget;
    sweptAtMs = termSinceMs;
  }

  /** It then knows as little as a new leader. */
  void forget() {
    events.clear();
    events.trimToSize();
    budget.onRemoved(this, 0);
  }

  /** Notes a barrier's step, and adds to its answer what it asks of earlier ones. */
  public Reply onAnswer(BarrierRequest barrier, Reply answer, long nowMs) {
    if (nowMs - sweptAtMs >= SWEEP_MS) {
      sweptAtMs = nowMs;
      events.removeIf(it -> nowMs - it.atMs > KEPT_MS);
      events.trimToSize();
      budget.onRemoved(this, events.size());
    }
    if (!(barrier instanceof TrackConsumerStart(ConsumerStart step))) {
      return answer;
    }
    switch (step.getStep()) {
      case TOLD -> onTold(step, nowMs);
      case ASKED_FOR_START, ASKED_FOR_END -> onLookup(step, answer, nowMs);
      case FETCHED -> {
        Event lookup = unfetched(step);
        if (lookup != null) {
          lookup.fetchedFrom = step.getOffset();
        }
      }
      case REVIEW -> {
        return review(step, answer);
      }
      case NONE, UNRECOGNIZED -> {}
    }
    return answer;
  }

  /** A member that is told twice in a row makes one look-up. */
  private void onTold(ConsumerStart step, long nowMs) {
    boolean isRepeat =
        eventsOf(step).reversed().stream()
            .takeWhile(it -> it.isTold)
            .anyMatch(it -> it.sender == step.getSender());
    if (!isRepeat) {
      add(new Event(step, nowMs));
    }
  }

  private void onLookup(ConsumerStart step, Reply bounds, long nowMs) {
    if (eventsOf(step).stream().noneMatch(it -> it.isTold)) {
      return;
    }
    boolean forStart = step.getStep() == ConsumerStart.Step.ASKED_FOR_START;
    Event lookup = unfetched(step);
    // kafkajs asks for the same bound at each join, and kafka-go for both twice before it fetches.
    if (lookup == null || (forStart ? lookup.end < 0 : !lookup.askedForStart)) {
      lookup = new Event(step, nowMs);
      add(lookup);
    }
    if (forStart) {
      lookup.askedForStart = true;
    } else if (lookup.end < 0) {
      boolean isStable = step.getReadCommitted() && bounds.hasStableOffset();
      lookup.end = isStable ? bounds.getStableOffset() : bounds.getOffset();
    }
  }

  private Reply review(ConsumerStart step, Reply answer) {
    boolean isKnown = false;
    boolean inOwnRound = false;
    int awaited = 0;
    long toldAtMs = 0;
    long lowest = Long.MAX_VALUE;
    for (Event event : eventsOf(step)) {
      if (event.isTold) {
        awaited++;
        toldAtMs = event.atMs;
        inOwnRound |= event.sender == step.getSender();
        isKnown |= inOwnRound;
        continue;
      }
      // kafkajs cannot be slow to begin, and only its admin client asks for both bounds.
      boolean isKafkajs = step.getAsksForOneBound();
      boolean isAdmin = isKafkajs && event.askedForStart && event.end >= 0 && event.fetchedFrom < 0;
      if (inOwnRound || (isKnown && awaited == 0 && !isAdmin)) {
        boolean isLate = inOwnRound && !isKafkajs && event.atMs - toldAtMs > PROMPT_MS;
        boolean atEnd = !isLate && event.startsAtEnd(isKafkajs);
        lowest = Math.min(lowest, atEnd ? event.end : ConsumerStarts.IN_DOUBT);
      }
      awaited = Math.max(0, awaited - 1);
      inOwnRound &= awaited > 0;
    }
    return isKnown
        ? answer.toBuilder().setStartedAt(inOwnRound ? ConsumerStarts.IN_DOUBT : lowest).build()
        : answer;
  }

  private @Nullable Event unfetched(ConsumerStart step) {
    return eventsOf(step).reversed().stream()
        .filter(it -> !it.isTold && it.sender == step.getSender())
        .findFirst()
        .filter(it -> it.fetchedFrom < 0)
        .orElse(null);
  }

  private List<Event> eventsOf(ConsumerStart step) {
    return events.stream().filter(it -> it.client == step.getClient()).toList();
  }

  /** A round that lacked its first members would end too soon, so all of a client id goes. */
  private void add(Event event) {
    events.add(event);
    if (events.size() > MAX_EVENTS) {
      int oldest = events.getFirst().client;
      events.removeIf(it -> it.client == oldest);
      events.trimToSize();
    }
    budget.onAdded(this, events.size());
  }
}
