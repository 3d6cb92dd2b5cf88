package dev.baton.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.wire.Layouts;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.junit.jupiter.api.Test;

class FetchSessionTest {
  private static final short VERSION = 12;

  private final FetchSession session = new FetchSession(null, null, 1, /* usesTopicIds= */ false);

  @Test
  void aFetchIsGivenOnlyThePartitionsThatHaveChangedAndEachOnce() {
    session.update(naming(IntStream.range(0, 1_000)));
    List<Cursor> all = changed();
    assertThat(all).hasSize(1_000);

    session.wake(all.get(777));
    session.wake(all.get(777));
    session.update(naming(IntStream.of(5)));

    assertThat(changed()).containsExactly(all.get(777), all.get(5));
  }

  private List<Cursor> changed() {
    return Stream.generate(session::nextChanged).takeWhile(Objects::nonNull).toList();
  }

  private static FetchMessage naming(IntStream indexes) {
    var partitions = indexes.mapToObj(index -> new FetchPartition().setPartition(index)).toList();
    var topic = new FetchTopic().setTopic("orders").setPartitions(partitions);
    var request = new FetchRequestData().setTopics(List.of(topic));
    return new FetchMessage(Layouts.reader(request, VERSION), VERSION);
  }
}
