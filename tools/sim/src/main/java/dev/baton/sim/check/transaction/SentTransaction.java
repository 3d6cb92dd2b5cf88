package dev.baton.sim.check.transaction;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One transaction as its application sees it, whatever ids and epochs carry it. */
public final class SentTransaction {
  /** How a transaction ends. */
  public enum Outcome {
    COMMIT,
    ABORT
  }

  /** The input that a transaction processes. It commits the end as its group's offset. */
  public record Input(String group, TopicPartition partition, long from, long to) {}

  final int number;
  final long timesOutAtMs;
  final BooleanSupplier mayBeFenced;
  final List<SentRecord> records = new ArrayList<>();
  final List<Input> inputs = new ArrayList<>();
  final Set<Outcome> asked = EnumSet.noneOf(Outcome.class);
  private final String name;
  @Nullable Outcome outcome;

  /** How the outcome first showed. */
  String evidence = "";

  SentTransaction(int number, String name, long timesOutAtMs, BooleanSupplier mayBeFenced) {
    this.number = number;
    this.name = name;
    this.timesOutAtMs = timesOutAtMs;
    this.mayBeFenced = mayBeFenced;
  }

  /** Its offsets carry this as their metadata. */
  public String tag() {
    return Integer.toString(number);
  }

  public void processes(Input input) {
    inputs.add(input);
  }

  public void ask(Outcome wanted) {
    asked.add(wanted);
  }

  boolean hasEndedIn(Outcome end) {
    return outcome == end;
  }

  @Override
  public String toString() {
    return "transaction " + number + " (" + name + ")";
  }
}
