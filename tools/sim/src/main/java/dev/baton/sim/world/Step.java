package dev.baton.sim.world;

/**
 * One fault, or one command of an operator.
 *
 * @param actor who takes it, such as "storm2" for a run's second storm
 * @param micros how long after the trigger, or else after the actor began
 * @param trigger such as "SEALED of catalog #2", or empty
 * @param action words that the actor knows, such as "KILL n3"
 * @param seed decides the details, such as how long a fault lasts
 */
public record Step(String actor, long micros, String trigger, String action, long seed) {
  public Dice dice() {
    return new Dice(seed);
  }

  /** The action's word at this place. */
  public String word(int index) {
    return action.split(" ", -1)[index];
  }
}
