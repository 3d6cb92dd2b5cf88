package dev.baton.sim.check;

import dev.baton.sim.world.Violation;
import java.util.HashSet;
import java.util.Set;

/**
 * A batch never appears if its only attempt was answered with "this had no effect", or if it was
 * refused for good after all its attempts.
 */
final class RefusedMeansAbsent {
  private final Set<Sent> refused = new HashSet<>();
  private final Set<Sent> placed = new HashSet<>();

  void refused(Sent batch) {
    refused.add(batch);
    check(batch);
  }

  void placed(Sent batch) {
    if (!batch.ordered()) {
      placed.add(batch);
      check(batch);
    }
  }

  private void check(Sent batch) {
    Violation.unless(
        !(refused.contains(batch) && placed.contains(batch)),
        this,
        () -> "%s holds %s, which it refused".formatted(batch.partition(), batch));
  }
}
