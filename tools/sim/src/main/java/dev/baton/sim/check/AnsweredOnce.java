package dev.baton.sim.check;

import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Violation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A process answers each request exactly once, unless it dies first. */
public final class AnsweredOnce {
  /** A request. Its number tells it from its retries. */
  public record Ticket(long number, Incarnation server, Object request) {}

  private final Set<Ticket> open = new LinkedHashSet<>();
  private long issued;

  public Ticket asked(Incarnation server, Object request) {
    var ticket = new Ticket(++issued, server, request);
    open.add(ticket);
    return ticket;
  }

  public void answered(Ticket ticket) {
    Violation.unless(open.remove(ticket), this, () -> ticket + " was answered twice");
  }

  /** The requests that living processes still owe an answer. */
  public List<Ticket> owed() {
    return open.stream().filter(ticket -> ticket.server.isAlive()).toList();
  }
}
