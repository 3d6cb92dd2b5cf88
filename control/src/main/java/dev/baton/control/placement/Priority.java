package dev.baton.control.placement;

import dev.baton.core.port.Observer.Event;
import org.jspecify.annotations.Nullable;

/** Why a handoff is wanted, the most urgent first. */
public enum Priority {
  /** A member is dead. */
  REPAIR(Event.MEMBER_REPLACED),
  /** Writes would stop with members that are stopping, drained or slow. */
  RESCUE(Event.RESEATED),
  /** A node is overloaded, or its disk is filling up. */
  RELIEF(Event.REBALANCED),
  /** An upgrade lends a seat, or gives it back. */
  LOAN(Event.RESEATED),
  /** A node gets its share of the leaders, or seats whose history it still holds. */
  RETURN(Event.REBALANCED),
  MOVE(null),
  /** An operator has named the nodes or is removing one, or members share a zone needlessly. */
  REASSIGNMENT(Event.RESEATED),
  /** Seats and bytes are evened out. */
  BALANCE(Event.REBALANCED);

  final @Nullable Event event;

  Priority(@Nullable Event event) {
    this.event = event;
  }

  /** Whether it is better left undone than done at a node that is full. */
  boolean waitsForRoom() {
    return this == MOVE || this == BALANCE;
  }

  /** Whether it can wait for its nodes to finish other copies, which may take hours. */
  boolean waitsForCopies() {
    return compareTo(MOVE) >= 0;
  }
}
