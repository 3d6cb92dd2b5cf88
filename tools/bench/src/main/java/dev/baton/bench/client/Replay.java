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
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.common.TopicPartition;

/** Reads every partition from offset 0 to its end, outside any group. */
public final class Replay {
  private final Consumer<byte[], byte[]> consumer;
  private final Group group;
  private final Reader reader;
  private final Recorder recorder;

  /** The name must be new to the run. */
  public Replay(String name, Consumer<byte[], byte[]> consumer, Recorder recorder) {
    this.consumer = consumer;
    this.group = new Group(name, recorder.topics, 1, GroupProtocol.CLASSIC, false, 0, true);
    this.reader = new Reader(name, 0);
    this.recorder = recorder;
  }

  /** Gives up, leaving the checks to say what is missing, if it gets no nearer for so long. */
  public void run(Duration patience, BooleanSupplier cancelled) {
    consumer.assign(recorder.partitions.stream().map(PartitionLedger::name).toList());
    recorder.partitions.forEach(partition -> consumer.seek(partition.name(), 0));
    Countdown unread = new Countdown(group::lag, patience);
    while (unread.isRunning() && !cancelled.getAsBoolean()) {
      ConsumerRecords<byte[], byte[]> records =
          Member.poll(consumer, Member.POLL, reader, recorder);
      for (TopicPartition name : records.partitions()) {
        PartitionLedger partition = recorder.partition(name);
        Member.explainJump(consumer, group, reader, partition, records.records(name), recorder);
        for (var record : records.records(name)) {
          Stamp stamp = Payloads.read(record);
          partition.record(new Event.Read(reader, record.offset(), stamp));
        }
      }
      recorder.readBack.add(records.count());
    }
    recorder.finished(group, recorder.clock.nowNanos());
  }
}
