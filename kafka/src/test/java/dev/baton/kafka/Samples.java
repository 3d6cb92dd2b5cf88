package dev.baton.kafka;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;

/** Requests for tests. They are all about the topic {@link #TOPIC}. */
final class Samples {
  static final String TOPIC = "orders";

  /** The last version of Produce and of Fetch that names topics. */
  static final int BY_NAME = 12;

  private Samples() {}

  static AlterReplicaLogDirsRequestData moveToFolder(String path, String topic) {
    var folder = new AlterReplicaLogDirsRequestData.AlterReplicaLogDir().setPath(path);
    folder
        .topics()
        .add(
            new AlterReplicaLogDirsRequestData.AlterReplicaLogDirTopic()
                .setName(topic)
                .setPartitions(List.of(0, 99)));
    var request = new AlterReplicaLogDirsRequestData();
    request.dirs().add(folder);
    return request;
  }

  static ApiVersionsRequestData hello(String software) {
    return new ApiVersionsRequestData()
        .setClientSoftwareName(software)
        .setClientSoftwareVersion("1");
  }

  static MemoryRecords batch(int valueBytes) {
    return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[valueBytes]));
  }

  static MemoryRecords idempotentBatch(int sequence) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(new byte[10]));
  }

  static ProduceRequestData produce(int partition, MemoryRecords records) {
    var request = new ProduceRequestData().setAcks((short) -1);
    var data =
        new ProduceRequestData.PartitionProduceData().setIndex(partition).setRecords(records);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(TOPIC)
                .setPartitionData(List.of(data)));
    return request;
  }

  static PartitionProduceResponse write(RawClient client, int partition, MemoryRecords records)
      throws IOException {
    return only(client.call(produce(partition, records), BY_NAME, ProduceResponseData.class));
  }

  static PartitionProduceResponse only(ProduceResponseData response) {
    return response.responses().iterator().next().partitionResponses().getFirst();
  }

  /** Fetches partition i from {@code offsets[i]}. It waits longer than any test does. */
  static FetchRequestData fetch(long... offsets) {
    var topic = new FetchRequestData.FetchTopic().setTopic(TOPIC);
    for (int index = 0; index < offsets.length; index++) {
      topic
          .partitions()
          .add(
              new FetchRequestData.FetchPartition()
                  .setPartition(index)
                  .setFetchOffset(offsets[index])
                  .setPartitionMaxBytes(1 << 20));
    }
    return new FetchRequestData().setMinBytes(1).setMaxWaitMs(30_000).setTopics(List.of(topic));
  }

  static List<FetchResponseData.PartitionData> partitions(FetchResponseData response) {
    return response.responses().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }

  /** Each record as "partition@offset". */
  static List<String> records(FetchResponseData response) {
    List<String> found = new ArrayList<>();
    for (var partition : partitions(response)) {
      for (var batch : FetchResponse.recordsOrFail(partition).batches()) {
        batch.ensureValid();
        batch.forEach(record -> found.add(partition.partitionIndex() + "@" + record.offset()));
      }
    }
    return found;
  }

  static ListOffsetsRequestData listOffsets(int partition, long timestamp) {
    var asked =
        new ListOffsetsRequestData.ListOffsetsPartition()
            .setPartitionIndex(partition)
            .setTimestamp(timestamp);
    return new ListOffsetsRequestData()
        .setReplicaId(-1)
        .setTopics(
            List.of(
                new ListOffsetsRequestData.ListOffsetsTopic()
                    .setName(TOPIC)
                    .setPartitions(List.of(asked))));
  }

  static OffsetForLeaderEpochRequestData epochEnd(int partition, int epoch) {
    var asked =
        new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()
            .setPartition(partition)
            .setLeaderEpoch(epoch);
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(
            new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                .setTopic(TOPIC)
                .setPartitions(List.of(asked)));
    return request;
  }

  static MetadataRequestData metadata(String... topics) {
    return new MetadataRequestData()
        .setTopics(
            Arrays.stream(topics)
                .map(name -> new MetadataRequestData.MetadataRequestTopic().setName(name))
                .toList());
  }
}
