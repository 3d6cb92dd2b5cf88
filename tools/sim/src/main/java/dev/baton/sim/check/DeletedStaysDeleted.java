package dev.baton.sim.check;

import dev.baton.sim.world.Violation;
import java.util.HashSet;
import java.util.Set;

/** A topic takes no batch that was made after its deletion was acknowledged. */
public final class DeletedStaysDeleted {
  private final Set<Integer> deletedTopics = new HashSet<>();
  private final Set<Sent> tooLate = new HashSet<>();

  public void deleted(int topic) {
    deletedTopics.add(topic);
  }

  void sent(Sent batch) {
    if (deletedTopics.contains(batch.partition().topic())) {
      tooLate.add(batch);
    }
  }

  void placed(Sent batch) {
    Violation.unless(
        !tooLate.contains(batch),
        this,
        () -> "%s was deleted, and then took %s".formatted(batch.partition(), batch));
  }
}
