package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Bound;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaProducer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The producers that Kafka's last leader remembered at a moment when its log ended between two
 * offsets. The log alone would give others: it keeps the batches of producers that Kafka has long
 * forgotten, and may have lost those of producers that are still running.
 *
 * @param endAfter the producers' sequences are facts only once all before this offset has committed
 */
record ProducerSurvey(long endBefore, List<KafkaProducer> producers, Set<Long> ids, long endAfter) {
  static final ProducerSurvey NONE = new ProducerSurvey(0, List.of(), Set.of(), 0);

  static void take(
      KafkaSource kafka, int broker, KafkaPartition seen, Consumer<Optional<ProducerSurvey>> done) {
    Runnable failed = () -> done.accept(Optional.empty());
    askEnd(
        kafka,
        broker,
        seen,
        failed,
        before ->
            kafka.producers(
                broker,
                seen,
                listed ->
                    listed.ifPresentOrElse(
                        producers ->
                            askEnd(
                                kafka,
                                broker,
                                seen,
                                failed,
                                after -> done.accept(Optional.of(of(before, producers, after)))),
                        failed)));
  }

  KafkaBatch withoutForgottenProducer(KafkaBatch batch) {
    return batch.hasProducerId()
            && !batch.getTransactional()
            && batch.getBaseOffset() < endBefore
            && !ids.contains(batch.getProducerId())
        ? batch.toBuilder().clearProducerId().build()
        : batch;
  }

  private static ProducerSurvey of(long before, List<KafkaProducer> producers, long after) {
    Set<Long> ids = producers.stream().map(KafkaProducer::getId).collect(Collectors.toSet());
    return new ProducerSurvey(before, producers, ids, after);
  }

  private static void askEnd(
      KafkaSource kafka, int broker, KafkaPartition seen, Runnable failed, Consumer<Long> done) {
    kafka.offset(broker, seen, Bound.END, end -> end.ifPresentOrElse(done, failed));
  }
}
