package dev.baton.sim.check;

import dev.baton.core.api.Audit;
import dev.baton.sim.world.Violation;
import java.util.ArrayList;
import java.util.List;

/** A confirmed audit trail has every action that was saved before it was asked for, in order. */
public final class AuditIsKept {
  private final List<String> requests = new ArrayList<>();
  private int actions;

  public int actions() {
    return actions;
  }

  /** A number that no client of this run has used. */
  public int nextAction() {
    return ++actions;
  }

  /** One client saves them, each after the one before has been answered or given up. */
  public void saved(String request) {
    requests.add(request);
  }

  /** To be read when the trail is asked for. */
  public List<String> savedSoFar() {
    return List.copyOf(requests);
  }

  public void listed(List<String> savedWhenAsked, Audit.Trail trail) {
    List<String> shown =
        trail.actions().stream()
            .map(Audit.Action::request)
            .filter(savedWhenAsked::contains)
            .toList();
    Violation.unless(
        !trail.confirmed() || shown.equals(savedWhenAsked),
        this,
        () -> "the trail has " + shown + " of " + savedWhenAsked);
  }
}
