package dev.baton.bench.client;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.check.Payloads;
import dev.baton.bench.check.Reader;
import dev.baton.bench.check.Stamp;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** Reads every partition from offset 0 to its end, outside any group. */
public final class Replay {
  private final Consumer<byte[], byte[]> consumer;
  private final Reader reader;
  private final Recorder recorder;

  /** The name must be new to the run. */
  public Replay(String name, Consumer<byte[], byte[]> consumer, Recorder recorder) {
    this.consumer = consumer;
    this.reader = new Reader(name, 0);
    this.recorder = recorder;
  }

  /** Gives up, leaving the checks to say what is missing, if it gets no nearer for so long. */
  public void run(Duration patience, BooleanSupplier cancelled) {
    consumer.assign(recorder.partitions.stream().map(PartitionLedger::name).toList());
    recorder.partitions.forEach(partition -> consumer.seek(partition.name(), 0));
    Countdown unread = new Countdown(this::lag, patience);
    while (unread.isRunning() && !cancelled.getAsBoolean()) {
      ConsumerRecords<byte[], byte[]> records =
          Member.poll(consumer, Member.POLL, reader, recorder);
      for (TopicPartition name : records.partitions()) {
        PartitionLedger partition = recorder.partition(name);
        for (var record : records.records(name)) {
          Stamp stamp = Payloads.read(record.key(), record.value());
          partition.record(new Event.Read(reader, record.offset(), stamp));
        }
      }
      recorder.readBack.add(records.count());
    }
    recorder.partitions.forEach(partition -> partition.record(new Event.Finished(reader.group())));
  }

  private long lag() {
    return recorder.partitions.stream().mapToLong(each -> each.lag(reader.group())).sum();
  }
}
