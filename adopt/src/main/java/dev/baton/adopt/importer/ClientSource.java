package dev.baton.adopt.importer;

import com.google.protobuf.ByteString;
import dev.baton.adopt.importer.KafkaSource.Fetched;
import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.report.LogComparisons;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.Broker;
import dev.baton.core.api.SourceKafka;
import dev.baton.core.api.SourceKafka.Appended;
import dev.baton.core.api.SourceKafka.Measured;
import dev.baton.core.model.PartitionId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Kafka as the leaders of fronted partitions need it, with a client's requests alone. */
public final class ClientSource implements SourceKafka {
  private final KafkaLeaders leaders;
  private final LogBounds bounds;
  private final EpochEnds epochEnds;
  private final Reads reads;
  private final Appends appends;
  private final LogComparisons comparisons;

  private final Executor loop;
  private final long quietMs;

  /** Call it on the protocol loop, which {@code loop} runs tasks on. */
  public ClientSource(Broker broker, KafkaCluster kafka, Executor loop) {

    leaders = new KafkaLeaders(broker, kafka, loop);
    bounds = new LogBounds(broker.scheduler(), leaders, kafka.newLink("bounds"));
    epochEnds = new EpochEnds(broker.scheduler(), leaders, kafka.newLink("epochs"));
    reads = new Reads(broker.scheduler(), leaders, bounds, kafka::newLink);
    appends = new Appends(broker.scheduler(), leaders, kafka.newLink("producer"));
    comparisons = new LogComparisons(broker, kafka, loop);
    this.loop = loop;
    quietMs = kafka.settings().quietMs();
  }

  @Override
  public void append(PartitionId partition, ByteString batch, Consumer<Appended> done) {
    reads.expectRecords(partition);
    leaders.call(
        partition, failed -> failed, done, (it, answer) -> appends.send(it, batch, answer));
  }

  /** Off the protocol loop, as it expands and compresses. */
  @Override
  public void merge(List<ByteString> batches, Consumer<Merged> done) {
    var _ =
        CompletableFuture.supplyAsync(() -> BatchMerger.merge(batches))
            .exceptionally(_ -> new Merged(batches.getFirst(), 1))
            .thenAccept(it -> loop.execute(() -> done.accept(it)));
  }

  @Override
  public void fetch(PartitionId partition, long offset, int lastEpoch, Consumer<Fetched> done) {
    leaders.call(
        partition,
        failed -> failed,
        done,
        (it, answer) -> reads.read(partition, it, offset, lastEpoch, answer));
  }

  @Override
  public void end(PartitionId partition, Consumer<Measured> done) {
    reads.expectRecords(partition);
    leaders.call(
        partition,
        failed -> failed,
        done,
        (it, answer) -> bounds.ask(it, KafkaSource.Bound.END, answer));
  }

  @Override
  public void endOfEpoch(PartitionId partition, int epoch, Consumer<Measured> done) {
    if (leaders.isDeleted(partition)) {
      leaders.soon(() -> done.accept(new Deleted()));
    } else {
      reads.expectRecords(partition);
      leaders.call(
          partition, failed -> failed, done, (it, answer) -> epochEnds.ask(it, epoch, answer));
    }
  }

  @Override
  public void compare(PartitionId partition, BooleanSupplier isWanted, Consumer<Compared> done) {
    comparisons.check(partition, isWanted, it -> leaders.soon(() -> done.accept(it)));
  }

  @Override
  public long quietMs() {
    return quietMs;
  }
}
