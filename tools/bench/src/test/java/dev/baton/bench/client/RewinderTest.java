package dev.baton.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.Violations.Violation;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RewinderTest {
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);
  private static final long END = 100;

  enum Flaw {
    NONE,
    IGNORES_A_LOWER_RESET,
    IGNORES_A_LOWER_COMMIT,
    RESUMES_AT_THE_END
  }

  @Test
  void passesASoundBroker() throws Exception {
    assertThat(violationsOfOneRound(Flaw.NONE)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void failsABrokerThat(Flaw flaw) throws Exception {
    assertThat(violationsOfOneRound(flaw))
        .extracting(Violation::check)
        .containsExactly(Rewinder.CHECK);
  }

  private static List<Violation> violationsOfOneRound(Flaw flaw) throws InterruptedException {
    Recorder recorder = new Recorder(Map.of(PARTITION.topic(), 1));
    recorder.partition(PARTITION).record(new Event.EndAudited(END));
    Group group = new Group("g", recorder.topics, 1, GroupProtocol.CLASSIC, false, 1, true);
    Broker broker = new Broker(flaw);
    Rewinder rewinder = new Rewinder(group, broker, broker, recorder);
    rewinder.stop();
    rewinder.start().join();
    return recorder.violations.list();
  }

  /** One partition and one commit, as both the member and the operator see them. */
  private static final class Broker extends MockConsumer<byte[], byte[]>
      implements Rewinder.Operator {
    private final Flaw flaw;
    private long commit = END;
    private long position;

    Broker(Flaw flaw) {
      super("earliest");
      this.flaw = flaw;
    }

    @Override
    public void reset(TopicPartition partition, long offset) {
      commit = flaw == Flaw.IGNORES_A_LOWER_RESET ? commit : offset;
    }

    @Override
    public long committed(TopicPartition partition) {
      return commit;
    }

    @Override
    public void subscribe(Collection<String> topics, ConsumerRebalanceListener listener) {
      position = flaw == Flaw.RESUMES_AT_THE_END ? END : commit;
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
      var record = new ConsumerRecord<>(PARTITION.topic(), 0, position++, new byte[0], new byte[0]);
      return new ConsumerRecords<>(Map.of(PARTITION, List.of(record)), Map.of());
    }

    @Override
    public synchronized void seek(TopicPartition partition, long offset) {
      position = offset;
    }

    @Override
    public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
      if (flaw != Flaw.IGNORES_A_LOWER_COMMIT) {
        offsets.values().forEach(each -> commit = each.offset());
      }
    }
  }
}
