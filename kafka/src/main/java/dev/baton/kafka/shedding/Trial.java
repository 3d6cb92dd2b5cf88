package dev.baton.kafka.shedding;

import dev.baton.kafka.wire.Exchange;

/**
 * Temporary: the other sides of two trade-offs, for {@code scripts/compare-sides}. With {@code
 * -Dbaton.trial=true} a client picks one by its id, so that they can alternate on the same nodes.
 */
public enum Trial {
  NONE,
  /** Refuses a producer from the seal on, with a hint if it takes one. */
  REDIRECT,
  /** Forwards until the new leader is open, and then sheds every producer. */
  AT_ONCE,
  /** Forwards until the producer refreshes by itself. */
  NEVER,
  /** Sends a lagging consumer to the source, as its preferred read replica. */
  SOURCE;

  public static final boolean ENABLED = Boolean.getBoolean("baton.trial");

  public static Trial of(Exchange exchange) {
    return switch (ENABLED ? exchange.header().clientId() : "") {
      case "redirect" -> REDIRECT;
      case "at-once" -> AT_ONCE;
      case "never" -> NEVER;
      case "source" -> SOURCE;
      default -> NONE;
    };
  }
}
