package dev.baton.bench.check;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Counts every breach of each check, and keeps the first few. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES = 5;

  /** For each check, so many partitions' first breaches are announced and have evidence kept. */
  private static final int MAX_EVIDENCE = 10;

  /**
   * All the breaches of one check.
   *
   * @param partitions how many have had one
   * @param worstMissMs the most by which one missed a time, or zero
   */
  public record Violation(
      String check,
      long count,
      long partitions,
      long worstMissMs,
      List<Example> examples,
      List<Evidence> evidence) {
    public Violation withEvidence(UnaryOperator<Evidence> change) {
      return new Violation(
          check, count, partitions, worstMissMs, examples, evidence.stream().map(change).toList());
    }

    private Violation plus(Violation other) {
      return new Violation(
          check,
          count + other.count,
          partitions + other.partitions,
          Math.max(worstMissMs, other.worstMissMs),
          earliest(examples, other.examples, Example::atEpochMs, MAX_EXAMPLES),
          earliest(evidence, other.evidence, each -> each.breach().atEpochMs(), MAX_EVIDENCE));
    }
  }

  public record Example(long atEpochMs, String detail) {}

  /** What the brokers answered when they were asked again about a partition's first breach. */
  public record Evidence(String topic, int partition, Example breach, List<String> answers) {
    public Evidence and(String answer) {
      return new Evidence(
          topic, partition, breach, Stream.concat(answers.stream(), Stream.of(answer)).toList());
    }
  }

  /** What to ask the brokers about. The group is null if none is concerned. */
  public record Dispute(TopicPartition partition, @Nullable String group, List<Long> offsets) {}

  /** It is called under the partition's lock, so it must not wait. */
  public interface Listener {
    /**
     * Hears of a partition's first breach of a check, and of each check's 1st, 10th, 100th and so
     * on.
     *
     * @param dispute null unless this is a partition's first
     */
    void found(String check, long count, Example breach, @Nullable Dispute dispute);
  }

  private record Breached(String check, TopicPartition partition) {}

  private final Map<String, Violation> byCheck = new LinkedHashMap<>();
  private final Set<Breached> breached = new HashSet<>();
  private Listener listener = (_, _, _, _) -> {};

  /** Joins the breaches of each check, as found by several processes. */
  public static List<Violation> merge(List<Violation> found) {
    Violations all = new Violations();
    found.forEach(all::add);
    return all.list();
  }

  public synchronized void listen(Listener listener) {
    this.listener = listener;
  }

  public void add(String check, String detail) {
    add(check, detail, null);
  }

  public void add(String check, String detail, @Nullable Dispute dispute) {
    add(check, detail, dispute, 0);
  }

  public synchronized void add(
      String check, String detail, @Nullable Dispute dispute, long missMs) {
    Example breach = new Example(System.currentTimeMillis(), detail);
    boolean first = dispute != null && breached.add(new Breached(check, dispute.partition()));
    Violation all = add(new Violation(check, 1, first ? 1 : 0, missMs, List.of(breach), List.of()));
    if (first && all.partitions() <= MAX_EVIDENCE) {
      listener.found(check, all.count(), breach, dispute);
    } else if (Math.log10((double) all.count()) % 1 == 0) {
      listener.found(check, all.count(), breach, null);
    }
  }

  /** For a breach that the listener has heard of. */
  public void addEvidence(String check, Evidence evidence) {
    add(new Violation(check, 0, 0, 0, List.of(), List.of(evidence)));
  }

  public synchronized List<Violation> list() {
    return List.copyOf(byCheck.values());
  }

  public long count() {
    return list().stream().mapToLong(Violation::count).sum();
  }

  private synchronized Violation add(Violation found) {
    return byCheck.merge(found.check(), found, Violation::plus);
  }

  private static <T> List<T> earliest(
      List<T> some, List<T> more, ToLongFunction<T> time, int most) {
    return Stream.concat(some.stream(), more.stream())
        .sorted(Comparator.comparingLong(time))
        .limit(most)
        .toList();
  }
}
