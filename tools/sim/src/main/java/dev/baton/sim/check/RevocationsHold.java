package dev.baton.sim.check;

import dev.baton.core.api.Access;
import dev.baton.core.proto.Acl;
import dev.baton.sim.world.Violation;
import java.util.ArrayList;
import java.util.List;

/**
 * A node that has confirmed the catalog shows every denial that was acknowledged before it asked.
 * The bound on how long a revocation may take rests on this.
 */
public final class RevocationsHold {
  private final List<Acl> denials = new ArrayList<>();

  public void acknowledged(Acl denial) {
    denials.add(denial);
  }

  /** To be read when a confirmation is asked for. */
  public int acknowledgedSoFar() {
    return denials.size();
  }

  public void confirmed(int acknowledgedWhenAsked, Access copy) {
    var missing = new ArrayList<>(denials.subList(0, acknowledgedWhenAsked));
    missing.removeAll(copy.acls());
    Violation.unless(
        missing.isEmpty(), this, () -> "a confirmed catalog lacks the denials " + missing);
  }
}
