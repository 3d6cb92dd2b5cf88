package dev.baton.sim.hardware;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A quantity, such as time or bytes, for each {@link Purpose}. */
@SuppressWarnings("EnumOrdinal") // Arrays, as every message passes here.
public final class Amounts {
  private static final Purpose[] PURPOSES = Purpose.values();
  private static final double LEAST_SHOWN_SHARE = 0.03;

  private final double[] amounts = new double[PURPOSES.length];
  private double total;

  static Amounts of(Purpose purpose, double amount) {
    var one = new Amounts();
    one.add(purpose, amount);
    return one;
  }

  void add(Purpose purpose, double amount) {
    amounts[purpose.ordinal()] += amount;
    total += amount;
  }

  /** Divides the amount in the proportions of the others. */
  public void add(Amounts proportions, double amount) {
    if (proportions.total == 0) {
      add(Purpose.CONTROL, amount);
      return;
    }
    for (int i = 0; i < amounts.length; i++) {
      amounts[i] += amount * proportions.amounts[i] / proportions.total;
    }
    total += amount;
  }

  public double total() {
    return total;
  }

  public double shareOf(Predicate<Purpose> such) {
    double sum = Arrays.stream(PURPOSES).filter(such).mapToDouble(this::amountFor).sum();
    return total == 0 ? 0 : sum / total;
  }

  /** The larger purposes, as percentages of the total. */
  @Override
  public String toString() {
    return Arrays.stream(PURPOSES)
        .filter(it -> amountFor(it) > LEAST_SHOWN_SHARE * total)
        .sorted(Comparator.comparingDouble(this::amountFor).reversed())
        .map(it -> it + " " + Math.round(100 * amountFor(it) / total))
        .collect(Collectors.joining(", "));
  }

  private double amountFor(Purpose purpose) {
    return amounts[purpose.ordinal()];
  }
}
