package dev.baton.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.kafka.mirror.OutgoingBatch;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.wire.Layouts;
import dev.baton.kafka.wire.OutgoingRecords;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class FetchReplyTest {
  private final Random random = new Random(1);

  @Test
  void writesWhatKafkasClassesDoInEveryVersion() {
    for (int round = 0; round < 2_000; round++) {
      short version = (short) random.nextInt(4, 19);
      var answer = new FetchAnswer();
      var expected = new FetchResponseData().setSessionId(version >= 7 ? random.nextInt() : 0);
      Map<Cursor.TopicKey, FetchableTopicResponse> topics = new LinkedHashMap<>();
      for (int left = random.nextInt(6); left > 0; left--) {
        int number = random.nextInt(3);
        var topic =
            version >= 13
                ? new Cursor.TopicKey("", new Uuid(9, number))
                : new Cursor.TopicKey("€".repeat(80 * number), Uuid.ZERO_UUID);
        var share = answer.include(new Cursor(null, new Cursor.Key(topic, random.nextInt())));
        topics
            .computeIfAbsent(
                topic,
                _ -> new FetchableTopicResponse().setTopic(topic.name()).setTopicId(topic.id()))
            .partitions()
            .add(random.nextBoolean() ? serve(answer, share) : refuse(share, version));
      }
      expected.setResponses(new ArrayList<>(topics.values()));
      expected.responses().stream()
          .flatMap(topic -> topic.partitions().stream())
          .map(partition -> partition.currentLeader().leaderId())
          .filter(id -> id >= 0)
          .distinct()
          .map(FetchReplyTest::node)
          .forEach(
              node ->
                  expected
                      .nodeEndpoints()
                      .add(
                          new FetchResponseData.NodeEndpoint()
                              .setNodeId(node.id())
                              .setHost(node.host())
                              .setPort(node.port())
                              .setRack(node.rack())));

      assertThat(Layouts.written(ApiKeys.FETCH, version, answer.close(expected.sessionId())))
          .as("v%d: %s", version, expected)
          .isEqualTo(Layouts.writtenByKafka(version, expected));
    }
  }

  private FetchResponseData.PartitionData serve(FetchAnswer answer, FetchAnswer.Share share) {
    share.cursor.leaderEpoch = -1;
    share.cursor.startOffset = random.nextLong(1_000);
    share.cursor.endOffset = random.nextLong(Long.MAX_VALUE);
    share.cursor.stableOffset = random.nextLong(share.cursor.endOffset);
    share.aborted =
        random
            .longs(random.nextInt(20))
            .mapToObj(
                id ->
                    AbortedTransaction.newBuilder()
                        .setProducerId(id)
                        .setFirstOffset(id / 2)
                        .build())
            .toList();
    var records = ByteBuffer.allocate(1_000);
    for (int left = random.nextInt(3); left > 0; left--) {
      byte[] payload = new byte[random.nextInt(61, 300)];
      random.nextBytes(payload);
      Batch batch =
          Batch.newBuilder()
              .setBaseOffset(random.nextLong())
              .setLeaderEpoch(random.nextInt(9))
              .setPayload(ByteString.copyFrom(payload))
              .build();
      answer.add(share, new OutgoingBatch.Stored(batch));
      records.put(OutgoingRecords.copyOf(batch).buffer());
    }
    return new FetchResponseData.PartitionData()
        .setPartitionIndex(share.cursor.key.index())
        .setHighWatermark(share.cursor.endOffset)
        .setLastStableOffset(share.cursor.stableOffset)
        .setAbortedTransactions(
            share.aborted.stream()
                .map(
                    it ->
                        new FetchResponseData.AbortedTransaction()
                            .setProducerId(it.getProducerId())
                            .setFirstOffset(it.getFirstOffset()))
                .toList())
        .setLogStartOffset(share.cursor.startOffset)
        .setRecords(MemoryRecords.readableRecords(records.flip()));
  }

  private FetchResponseData.PartitionData refuse(FetchAnswer.Share share, short version) {
    int id = random.nextInt(3);

    share.error = Errors.NOT_LEADER_OR_FOLLOWER;
    share.redirect = new Redirect(node(id), random.nextInt(9));
    var partition =
        new FetchResponseData.PartitionData()
            .setPartitionIndex(share.cursor.key.index())
            .setErrorCode(share.error.code())
            .setHighWatermark(-1)
            .setRecords(MemoryRecords.EMPTY);
    if (version >= 16) {
      partition.currentLeader().setLeaderId(id).setLeaderEpoch(share.redirect.leaderEpoch());
    }
    return partition;
  }

  private static Endpoint node(int id) {
    return new Endpoint(id, "host" + id, 9_092, id == 0 ? null : "zone");
  }
}
