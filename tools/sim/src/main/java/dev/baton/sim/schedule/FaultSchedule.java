package dev.baton.sim.schedule;

import dev.baton.sim.world.Step;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * All that it takes to repeat a run. As text:
 *
 * <pre>
 * # A comment.
 * seed 42, kind storms, timing 0
 * move1 0.000000 s: start old new (5120)
 * storm1 1.523412 s: KILL n3 (8123)
 * storm1 0.000120 s after SEALED of catalog #2: POWER_LOSS (991)
 * </pre>
 *
 * @param seed decides the realm's layout, the load, and how long each phase of the run lasts
 * @param timing decides every delay of the network, the disks and the clients
 */
public record FaultSchedule(long seed, String kind, int timing, List<Step> steps) {
  private static final Pattern HEAD =
      Pattern.compile("seed (\\d{1,18}), kind (\\w+), timing (\\d{1,9})");
  private static final Pattern STEP =
      Pattern.compile(
          "(\\w+) (\\d{1,9}(?:\\.\\d{1,6})?) s(?: after (.+))?: (.+) \\((\\d{1,18})\\)");
  private static final int MICRO_DIGITS = 6;

  /** Throws {@link IllegalArgumentException} with the line that is wrong. */
  public static FaultSchedule parse(String text) {
    List<String> lines =
        text.replace("\uFEFF", "")
            .lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty() && !line.startsWith("#"))
            .toList();
    Matcher head = match(HEAD, lines.isEmpty() ? "" : lines.getFirst(), "seed N, kind K, timing N");
    var steps = new ArrayList<Step>();
    for (String line : lines.subList(1, lines.size())) {
      Matcher step = match(STEP, line, "ACTOR SECONDS s [after TRIGGER]: ACTION (SEED)");
      steps.add(
          new Step(
              step.group(1),
              new BigDecimal(step.group(2)).movePointRight(MICRO_DIGITS).longValueExact(),
              Objects.requireNonNullElse(step.group(3), ""),
              step.group(4),
              Long.parseLong(step.group(5))));
    }
    return new FaultSchedule(
        Long.parseLong(head.group(1)), head.group(2), Integer.parseInt(head.group(3)), steps);
  }

  /** Begins with the comment, on one line. */
  public String text(String comment) {
    var text = new StringBuilder("# " + comment.replaceAll("\\s+", " ") + "\n");
    text.append("seed " + seed + ", kind " + kind + ", timing " + timing + "\n");
    for (Step step : steps) {
      text.append(step.actor() + " " + BigDecimal.valueOf(step.micros(), MICRO_DIGITS) + " s")
          .append(step.trigger().isEmpty() ? "" : " after " + step.trigger())
          .append(": " + step.action() + " (" + step.seed() + ")\n");
    }
    return text.toString();
  }

  public FaultSchedule with(List<Step> others) {
    return new FaultSchedule(seed, kind, timing, List.copyOf(others));
  }

  /** Itself, and then the same steps under other timings. */
  public List<FaultSchedule> underTimings(int count) {
    var all = new ArrayList<FaultSchedule>();
    for (int i = 0; i < count; i++) {
      all.add(new FaultSchedule(seed, kind, timing + i, steps));
    }
    return all;
  }

  private static Matcher match(Pattern pattern, String line, String form) {
    Matcher matcher = pattern.matcher(line);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("'%s' is not of the form '%s'".formatted(line, form));
    }
    return matcher;
  }
}
