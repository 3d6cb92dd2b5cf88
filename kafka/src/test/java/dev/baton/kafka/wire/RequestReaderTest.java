package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.kafka.memory.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicCollection;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.api.Test;

class RequestReaderTest {
  @Test
  void aStringIsRefusedOnlyIfItCouldNotBeWrittenAgain() {
    assertThat(groupOf(Short.MAX_VALUE, 'g')).hasSize(Short.MAX_VALUE);
    assertThat(groupOf(10_922, 0xE9)).hasSize(10_922);
    assertThatThrownBy(() -> groupOf(10_923, 0xE9))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("not UTF-8");
  }

  @Test
  void anArrayThatKafkaKeepsInATableMayRepeatItselfOnlySoOften() {
    assertThat(creationOf(10_000, i -> "topic-" + i).topics()).hasSize(10_000);
    assertThat(creationOf(Limits.REPEATED_KEYS, _ -> "same").topics())
        .hasSize(Limits.REPEATED_KEYS);
    assertThatThrownBy(() -> creationOf(500, _ -> "same")).hasMessageContaining("repeats");
  }

  @Test
  void differentNamesMayShareTheirHashesUnlessThatMakesALongRun() {
    assertThat(creationOf(36 * 36, i -> "cell-" + Integer.toString(i, 36)).topics())
        .hasSize(36 * 36);
    IntFunction<String> ofOneHash =
        i -> Integer.toBinaryString(512 + i).replace("0", "Aa").replace("1", "BB");
    assertThatThrownBy(() -> creationOf(500, ofOneHash)).hasMessageContaining("hashes");
  }

  @Test
  void aTransactionsOffsetsAreToldApartByTheirPartitions() {
    var topic = new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic().setName("orders");
    for (int index = 0; index < 1_000; index++) {
      topic
          .partitions()
          .add(
              new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()
                  .setPartitionIndex(index));
    }
    var request = new TxnOffsetCommitRequestData().setTopics(List.of(topic));
    ByteBuffer body = MessageUtil.toByteBufferAccessor(request, (short) 3).buffer();

    assertThatCode(() -> RepeatedKeys.check(ApiKeys.TXN_OFFSET_COMMIT, (short) 3, true, body))
        .doesNotThrowAnyException();
  }

  private static CreateTopicsRequestData creationOf(int topics, IntFunction<String> name) {
    var asked = new CreatableTopicCollection(topics + 1);
    IntStream.range(0, topics).forEach(i -> asked.add(new CreatableTopic().setName(name.apply(i))));
    var body =
        MessageUtil.toByteBufferAccessor(new CreateTopicsRequestData().setTopics(asked), (short) 7);
    var reader = RequestReader.of(body.buffer(), ApiKeys.CREATE_TOPICS, true);
    return (CreateTopicsRequestData) reader.readGenerated((short) 7);
  }

  private static String groupOf(int length, int filler) {
    byte[] group = new byte[length];
    Arrays.fill(group, (byte) filler);
    var body = ByteBuffer.allocate(length + 8).putShort((short) length).put(group).rewind();
    var reader = RequestReader.of(body, ApiKeys.HEARTBEAT, false);
    return ((HeartbeatRequestData) reader.readGenerated((short) 0)).groupId();
  }
}
