package dev.baton.core.stripe;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Steps with their partitions and arguments, in arrays, as a batch takes eight of them. */
final class StepList {
  private static final int FIRST_CAPACITY = 32;

  private Step[] steps = new Step[FIRST_CAPACITY];
  private long[] numbers = new long[2 * FIRST_CAPACITY];
  private int size;

  int size() {
    return size;
  }

  void add(long partition, Step step, long argument) {
    if (size == steps.length) {
      steps = Arrays.copyOf(steps, 2 * size);
      numbers = Arrays.copyOf(numbers, 4 * size);
    }
    numbers[2 * size] = partition;
    numbers[2 * size + 1] = argument;
    steps[size++] = step;
  }

  long partition(int index) {
    return numbers[2 * index];
  }

  Stream<Step> of(long partition) {
    return IntStream.range(0, size).filter(i -> partition(i) == partition).mapToObj(i -> steps[i]);
  }

  boolean tryRun(int index) {
    return steps[index].tryRun(numbers[2 * index + 1]);
  }

  void copy(int index, StepList to) {
    to.add(partition(index), steps[index], numbers[2 * index + 1]);
  }

  void clear() {
    Arrays.fill(steps, 0, size, null);
    size = 0;
  }
}
