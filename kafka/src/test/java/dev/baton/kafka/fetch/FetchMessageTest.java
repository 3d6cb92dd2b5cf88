package dev.baton.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.wire.Layouts;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.junit.jupiter.api.Test;

class FetchMessageTest {
  private final Random random = new Random(1);

  @Test
  void readsWhatKafkasClassWritesInEveryVersion() {
    for (int round = 0; round < 2_000; round++) {
      short version = (short) random.nextInt(4, 19);
      var request =
          new FetchRequestData()
              .setMaxWaitMs(random.nextInt())
              .setMinBytes(random.nextInt())
              .setMaxBytes(random.nextInt())
              .setRackId("r".repeat(random.nextInt(3)))
              .setClusterId(random.nextBoolean() ? null : "c");
      var positions = new ArrayList<FetchMessage.Position>();
      var forgotten = new ArrayList<Cursor.Key>();
      for (int topics = random.nextInt(4); topics > 0; topics--) {
        addTopic(request, version, positions);
      }
      if (version >= 7) {
        request.setSessionId(random.nextInt()).setSessionEpoch(random.nextInt());
        for (int topics = random.nextInt(3); topics > 0; topics--) {
          Cursor.TopicKey topic = topic(version);
          List<Integer> indexes = random.ints(random.nextInt(3)).boxed().toList();
          request
              .forgottenTopicsData()
              .add(
                  new FetchRequestData.ForgottenTopic()
                      .setTopic(topic.name())
                      .setTopicId(topic.id())
                      .setPartitions(indexes));
          indexes.forEach(index -> forgotten.add(new Cursor.Key(topic, index)));
        }
      }
      var reader = Layouts.reader(request, version);

      var message = new FetchMessage(reader, version);

      assertThat(reader.remaining()).isZero();
      assertThat(
              List.of(
                  message.maxWaitMs,
                  message.minBytes,
                  message.maxBytes,
                  message.sessionId,
                  message.sessionEpoch))
          .containsExactly(
              request.maxWaitMs(),
              request.minBytes(),
              request.maxBytes(),
              request.sessionId(),
              request.sessionEpoch());
      assertThat(message.positions).isEqualTo(positions);
      assertThat(message.forgotten).isEqualTo(forgotten);
    }
  }

  private void addTopic(
      FetchRequestData request, short version, List<FetchMessage.Position> positions) {
    Cursor.TopicKey key = topic(version);
    var topic = new FetchRequestData.FetchTopic().setTopic(key.name()).setTopicId(key.id());
    for (int left = random.nextInt(4); left > 0; left--) {
      var position =
          new FetchMessage.Position(
              new Cursor.Key(key, random.nextInt()),
              version >= 9 ? random.nextInt() : -1,
              random.nextLong(),
              random.nextInt());
      topic
          .partitions()
          .add(
              new FetchRequestData.FetchPartition()
                  .setPartition(position.key().index())
                  .setCurrentLeaderEpoch(position.leaderEpoch())
                  .setFetchOffset(position.offset())
                  .setPartitionMaxBytes(position.maxBytes())
                  .setLogStartOffset(random.nextLong())
                  .setLastFetchedEpoch(version >= 12 ? random.nextInt() : -1)
                  .setHighWatermark(random.nextLong()));
      positions.add(position);
    }
    request.topics().add(topic);
  }

  private Cursor.TopicKey topic(short version) {
    return version >= 13
        ? new Cursor.TopicKey("", new Uuid(random.nextLong(), 1))
        : new Cursor.TopicKey("€".repeat(random.nextInt(1, 100)), Uuid.ZERO_UUID);
  }
}
