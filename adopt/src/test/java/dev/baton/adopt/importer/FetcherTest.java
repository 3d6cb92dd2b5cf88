package dev.baton.adopt.importer;

import static dev.baton.core.testing.Samples.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.importer.KafkaSource.Batches;
import dev.baton.adopt.importer.KafkaSource.Wanted;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.testing.ManualScheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class FetcherTest {
  @Test
  void aPartitionThatAFullAnswerLeftOutHasMore() {
    var wanted = new Wanted(new ModelKafka(new ManualScheduler()).partition(PARTITION), 5, 0, 0);
    var batch = KafkaBatch.newBuilder().setBaseOffset(5).setCount(2).build();

    assertThat(Fetcher.leavesSome(wanted, new Batches(List.of(), 0, 7))).isTrue();
    assertThat(Fetcher.leavesSome(wanted, new Batches(List.of(), 0, 5))).isFalse();
    assertThat(Fetcher.leavesSome(wanted, new Batches(List.of(batch), 0, 7))).isFalse();
  }
}
