package dev.baton.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.wire.Layouts;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.Random;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class ProduceMessageTest {
  private final Random random = new Random(1);

  @Test
  void readsAndWritesWhatKafkasClassesDoInEveryVersion() {
    for (int round = 0; round < 2_000; round++) {
      short version = (short) random.nextInt(3, 14);
      ProduceRequestData request = request(version);
      var reader = Layouts.reader(request, version);

      var message = new ProduceMessage(reader, version);

      assertThat(reader.remaining()).isZero();
      assertThat(message.acks).isEqualTo(request.acks());
      assertThat(message.transactionalId()).isEqualTo(request.transactionalId());
      ProduceResponseData expected = checkAndAnswer(request, message, version);
      assertThat(Layouts.written(ApiKeys.PRODUCE, version, message))
          .as("v%d: %s", version, expected)
          .isEqualTo(Layouts.writtenByKafka(version, expected));
    }
  }

  private ProduceRequestData request(short version) {
    var request =
        new ProduceRequestData()
            .setAcks((short) random.nextInt(-2, 3))
            .setTransactionalId(random.nextBoolean() ? null : "t");
    for (int number = random.nextInt(4); number > 0; number--) {
      var topic = new ProduceRequestData.TopicProduceData();
      if (version >= 13) {
        topic.setTopicId(new Uuid(random.nextLong(), number));
      } else {
        topic.setName("€".repeat(random.nextInt(100)) + number);
      }
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        byte[] batch = new byte[random.nextInt(300)];
        random.nextBytes(batch);
        var partition =
            new ProduceRequestData.PartitionProduceData()
                .setIndex(random.nextInt())
                .setRecords(
                    random.nextInt(9) == 0
                        ? null
                        : MemoryRecords.readableRecords(ByteBuffer.wrap(batch)));
        if (version >= 9 && random.nextBoolean()) {
          partition.unknownTaggedFields().add(new RawTaggedField(random.nextInt(500), batch));
        }
        topic.partitionData().add(partition);
      }
      request.topicData().add(topic);
    }
    return request;
  }

  private ProduceResponseData checkAndAnswer(
      ProduceRequestData request, ProduceMessage message, short version) {
    message.throttleMs = random.nextInt(2_000);
    var response = new ProduceResponseData().setThrottleTimeMs(message.throttleMs);
    Iterator<PartitionWrite> writes = message.writes.iterator();
    for (var topic : request.topicData()) {
      var answers =
          new ProduceResponseData.TopicProduceResponse()
              .setName(topic.name())
              .setTopicId(topic.topicId());
      response.responses().add(answers);
      for (var sent : topic.partitionData()) {
        PartitionWrite write = writes.next();
        assertThat(write.index).isEqualTo(sent.index());
        assertThat(
                write.sent == null
                    ? null
                    : MemoryRecords.readableRecords(
                        ByteBuffer.wrap(write.sent.array(), 0, write.sent.size())))
            .isEqualTo(sent.records());
        answers.partitionResponses().add(answer(write, response, version));
      }
    }
    assertThat(writes.hasNext()).isFalse();
    return response;
  }

  private ProduceResponseData.PartitionProduceResponse answer(
      PartitionWrite write, ProduceResponseData response, short version) {
    write.baseOffset = random.nextLong();
    write.logStartOffset = random.nextLong();
    write.fail(
        Errors.forCode((short) random.nextInt(50)),
        random.nextBoolean() ? null : "€".repeat(random.nextInt(200)));
    var answer =
        new ProduceResponseData.PartitionProduceResponse()
            .setIndex(write.index)
            .setErrorCode(write.error.code())
            .setErrorMessage(write.errorMessage)
            .setBaseOffset(write.baseOffset)
            .setLogStartOffset(write.logStartOffset);
    if (random.nextBoolean()) {
      int id = random.nextInt(3);
      var leader = new Endpoint(id, "host" + id, 9_092, id == 0 ? null : "zone");
      write.redirect = new Redirect(leader, random.nextInt(9));
      if (version >= 10) {
        answer.currentLeader().setLeaderId(id).setLeaderEpoch(write.redirect.leaderEpoch());
        if (response.nodeEndpoints().find(id) == null) {
          response
              .nodeEndpoints()
              .add(
                  new ProduceResponseData.NodeEndpoint()
                      .setNodeId(id)
                      .setHost(leader.host())
                      .setPort(leader.port())
                      .setRack(leader.rack()));
        }
      }
    }
    return answer;
  }
}
