package dev.baton.adopt.importer;

import static java.util.Comparator.comparingInt;

import dev.baton.adopt.importer.KafkaSource.Batches;
import dev.baton.adopt.importer.KafkaSource.Bound;
import dev.baton.adopt.importer.KafkaSource.Fetched;
import dev.baton.adopt.importer.KafkaSource.Refusal;
import dev.baton.adopt.importer.KafkaSource.Role;
import dev.baton.adopt.importer.KafkaSource.Wanted;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.model.Gather;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Where the log of a Kafka broker ends. It answers only in the leader epoch that it is asked in, so
 * while one of Baton's nodes leads, that end is final.
 *
 * @param epoch of its last batch, or -1 if it has none
 */
record LogEnd(int broker, int epoch, long offset) {
  /**
   * Finds the longest log of the latest epoch, which has all that Kafka has committed. It gives
   * nothing unless so many brokers answer.
   */
  static void ofBest(
      KafkaSource kafka,
      KafkaPartition seen,
      List<Integer> brokers,
      int needed,
      Consumer<Optional<LogEnd>> done) {
    var ends = new ArrayList<LogEnd>();
    var gather = new Gather();
    brokers.forEach(it -> ask(kafka, seen, it, gather.part(end -> end.ifPresent(ends::add))));
    gather.then(
        () ->
            done.accept(
                ends.stream()
                    .max(comparingInt(LogEnd::epoch).thenComparingLong(LogEnd::offset))
                    .filter(_ -> ends.size() >= needed)));
  }

  private static void ask(
      KafkaSource kafka, KafkaPartition seen, int broker, Consumer<Optional<LogEnd>> done) {
    kafka.offset(
        broker,
        seen,
        Bound.END,
        end -> {
          long offset = end.orElse(0L);
          if (offset == 0) {
            done.accept(end.map(_ -> new LogEnd(broker, -1, 0)));
          } else {
            kafka.fetch(
                broker,
                Role.LOCAL_COPY,
                List.of(new Wanted(seen, offset - 1, -1, 0)),
                0,
                last ->
                    done.accept(
                        epochOf(last.getFirst()).map(it -> new LogEnd(broker, it, offset))));
          }
        });
  }

  /** The last offset is out of range if all records have expired. */
  private static Optional<Integer> epochOf(Fetched last) {
    return last instanceof Batches got && !got.batches().isEmpty()
        ? Optional.of(got.batches().getLast().getLeaderEpoch())
        : Optional.of(-1).filter(_ -> last == Refusal.OUT_OF_RANGE);
  }
}
