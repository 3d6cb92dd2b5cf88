package dev.baton.sim.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives storms and operators their steps: drawn at random, or from a list. A run that is given the
 * steps that it once took repeats exactly, as each actor draws only from dice of its own.
 */
public final class Script {
  private static final int MAX_STEP_SEED = 99_999;

  private final Timeline timeline;
  private final Map<String, Integer> roles = new HashMap<>();
  private final Map<String, Actor> actors = new HashMap<>();
  private final List<Step> taken = new ArrayList<>();
  private @Nullable List<Step> given;

  Script(Timeline timeline) {
    this.timeline = timeline;
  }

  /** Before the run: it takes these steps, and no others. */
  public void follow(List<Step> steps) {
    given = steps;
  }

  public List<Step> taken() {
    return taken;
  }

  /** The names of the actors that have begun. */
  public Set<String> actors() {
    return actors.keySet();
  }

  /** Begins an actor, whose name is its role and a count. */
  public Actor begin(String role, Dice dice) {
    var actor = new Actor(role + roles.merge(role, 1, Integer::sum), dice);
    actors.put(actor.name, actor);
    return actor;
  }

  /** One storm, or one operator. */
  public final class Actor {
    private final String name;
    private final Dice dice;
    private final long beganMicros = timeline.nowMicros();
    private final Queue<Step> timed = new ArrayDeque<>();
    private final Map<String, Step> triggered = new HashMap<>();
    private final Map<String, Integer> occurrences = new HashMap<>();

    private Actor(String name, Dice dice) {
      this.name = name;
      this.dice = dice;
      for (Step step : given == null ? List.<Step>of() : given) {
        if (step.actor().equals(name) && step.trigger().isEmpty()) {
          timed.add(step);
        } else if (step.actor().equals(name)) {
          triggered.put(step.trigger(), step);
        }
      }
    }

    /** Whether it takes part, which it does by this chance or if steps are listed for it. */
    public boolean joins(double chance) {
      return dice.chance(chance) || !timed.isEmpty();
    }

    public boolean awaitsTriggers() {
      return !triggered.isEmpty();
    }

    /** Takes its next step after a pause, if it has one and that is still wanted then. */
    public void next(
        long meanPauseMs,
        Function<Dice, String> choice,
        BooleanSupplier wanted,
        Consumer<Step> perform) {
      long sinceMicros = timeline.nowMicros() - beganMicros;
      Step step =
          given != null
              ? timed.poll()
              : draw(sinceMicros + dice.nextLong(2_000 * meanPauseMs + 1), "", choice.apply(dice));
      if (step != null) {
        take(step, Math.max(step.micros() - sinceMicros, 0), wanted, perform);
      }
    }

    /** Notes that something has happened, and may take a step within moments of it. */
    public void react(
        String event,
        int maxMicros,
        Function<Dice, Optional<String>> choice,
        BooleanSupplier wanted,
        Consumer<Step> perform) {
      String trigger = event + " #" + occurrences.merge(event, 1, Integer::sum);
      Optional<Step> step =
          given != null
              ? Optional.ofNullable(triggered.get(trigger))
              : choice.apply(dice).map(it -> draw(dice.spread(1, maxMicros), trigger, it));
      step.ifPresent(it -> take(it, it.micros(), wanted, perform));
    }

    private Step draw(long micros, String trigger, String action) {
      return new Step(name, micros, trigger, action, dice.between(0, MAX_STEP_SEED));
    }

    private void take(Step step, long delayMicros, BooleanSupplier wanted, Consumer<Step> perform) {
      timeline.afterMicros(
          delayMicros,
          () -> {
            if (wanted.getAsBoolean()) {
              taken.add(step);
              perform.accept(step);
            }
          });
    }
  }
}
