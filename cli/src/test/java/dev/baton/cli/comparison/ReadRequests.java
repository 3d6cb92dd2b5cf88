package dev.baton.cli.comparison;

import java.util.List;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Reading records, looking offsets up, and deleting records. */
record ReadRequests(Session session, Topics topics, long startMs) {
  private static final int FUTURE_EPOCH = 1_000;

  void fetch() {
    short version = session.nextVersion(ApiKeys.FETCH);
    String name = topics.any();
    var partition = partition(name, topics.anyPartition());
    partition.setPartitionMaxBytes(session.pick(List.of(0, 1, 400, 1 << 20)));
    var request = request(version, name, List.of(partition));
    request.setIsolationLevel((byte) session.below(2));
    if (session.odd("future epoch")) {
      partition.setCurrentLeaderEpoch(FUTURE_EPOCH);
    } else if (session.odd("unknown session")) {
      request.setSessionId(12_345).setSessionEpoch(3);
    } else if (session.oneIn(3)) {
      var second = partition(name, 2);
      request.topics().getFirst().setPartitions(List.of(partition, second));
      if (session.oneIn(2)) {
        session.mark("full response");
        request.setMaxBytes(session.pick(List.of(1, 500)));
        long end = bound(name, second.partition(), ListOffsetsRequest.LATEST_TIMESTAMP);
        if (second.fetchOffset() > end || session.oneIn(6)) {
          session.mark("no room and past the end");
          second.setFetchOffset(end + 1);
        }
      } else {
        partition.setPartitionMaxBytes(100_000);
      }
    }
    session.compare(request, version, FetchResponseData.class);
  }

  /** Opens a session, goes on in it, and closes it. */
  void fetchInSession() {
    short version = (short) Math.max(7, session.nextVersion(ApiKeys.FETCH));
    String name = topics.lasting();
    var open = request(version, name, List.of(partition(name, 0), partition(name, 1)));
    int id =
        session
            .compare(open.setSessionEpoch(0), version, FetchResponseData.class)
            .orElseThrow()
            .sessionId();
    for (int epoch = 1; epoch <= 3; epoch++) {
      var next = request(version, name, List.of(partition(name, session.below(2))));
      if (session.oneIn(3)) {
        next.setTopics(List.of());
      } else if (session.oneIn(4)) {
        var forgotten = new ForgottenTopic().setTopic(name).setTopicId(topics.id(name));
        next.setTopics(List.of()).forgottenTopicsData().add(forgotten.setPartitions(List.of(0)));
      }
      next.setSessionId(id).setSessionEpoch(session.odd("wrong session epoch") ? 99 : epoch);
      session.compare(next, version, FetchResponseData.class);
    }
    session.compare(open.setSessionId(id).setSessionEpoch(-1), version, FetchResponseData.class);
  }

  void listOffsets() {
    short version = session.nextVersion(ApiKeys.LIST_OFFSETS);
    long timestamp =
        switch (session.below(4)) {
          case 0 -> -1 - session.below(7);
          case 1 -> -1 - session.below(3);
          case 2 -> startMs + session.below(ProduceRequests.TIME_SPAN_MS);
          default -> session.pick(List.of(0L, startMs + 950, Long.MAX_VALUE));
        };
    var partition =
        new ListOffsetsPartition().setPartitionIndex(topics.anyPartition()).setTimestamp(timestamp);
    String name = topics.any();
    var request = lookUp(name, partition);
    if (timestamp == ListOffsetsRequest.MAX_TIMESTAMP
        && bound(name, partition.partitionIndex(), ListOffsetsRequest.EARLIEST_TIMESTAMP) > 0) {
      session.mark("highest timestamp after a deletion");
    }
    request.setIsolationLevel((byte) (version >= 2 ? session.below(2) : 0));
    if (session.odd("future epoch")) {
      partition.setCurrentLeaderEpoch(FUTURE_EPOCH);
    } else if (session.odd("named twice")) {
      request.topics().getFirst().setPartitions(List.of(partition, partition));
    }
    session.compare(request, version, ListOffsetsResponseData.class);
  }

  void epochEnd() {
    short version = session.nextVersion(ApiKeys.OFFSET_FOR_LEADER_EPOCH);
    String name = topics.any();
    var partition =
        new OffsetForLeaderPartition()
            .setPartition(topics.anyPartition())
            .setLeaderEpoch(session.odd("future epoch") ? FUTURE_EPOCH : topics.anyEpoch(name, 0));
    if (topics.isRecreated(name) && !session.isOdd() && session.oneIn(3)) {
      session.mark("earlier epoch");
      partition.setLeaderEpoch(0);
    }
    var request = new OffsetForLeaderEpochRequestData().setReplicaId(version >= 3 ? -1 : -2);
    request
        .topics()
        .add(new OffsetForLeaderTopic().setTopic(name).setPartitions(List.of(partition)));
    session.compare(request, version, OffsetForLeaderEpochResponseData.class);
  }

  void deleteRecords() {
    short version = session.nextVersion(ApiKeys.DELETE_RECORDS);
    String name = topics.any();
    int index = topics.anyPartition();
    long offset = session.oneIn(6) ? -1 - session.below(2) : anyOffset(name, index);
    var partition = new DeleteRecordsPartition().setPartitionIndex(index).setOffset(offset);
    var topic = new DeleteRecordsTopic().setName(name).setPartitions(List.of(partition));
    var request = new DeleteRecordsRequestData().setTimeoutMs(30_000).setTopics(List.of(topic));
    session.compare(request, version, DeleteRecordsResponseData.class);
  }

  private FetchRequestData request(short version, String name, List<FetchPartition> partitions) {
    var topic = new FetchTopic().setPartitions(partitions);
    return new FetchRequestData()
        .setMaxBytes(1 << 20)
        .setTopics(
            List.of(version >= 13 ? topic.setTopicId(topics.id(name)) : topic.setTopic(name)));
  }

  private FetchPartition partition(String name, int index) {
    return new FetchPartition()
        .setPartition(index)
        .setFetchOffset(anyOffset(name, index))
        .setPartitionMaxBytes(1 << 20);
  }

  /** Mostly one that exists, and otherwise one at or just past either end. */
  private long anyOffset(String name, int index) {
    long start = bound(name, index, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    long end = bound(name, index, ListOffsetsRequest.LATEST_TIMESTAMP);
    return session.oneIn(3)
        ? session.pick(List.of(start - 1, start, end, end, end + 1))
        : start + session.below(1_000) * (end - start) / 1_000;
  }

  private long bound(String name, int index, long which) {
    var partition = new ListOffsetsPartition().setPartitionIndex(index).setTimestamp(which);
    var answer = session.ask(lookUp(name, partition), ListOffsetsResponseData.class);
    return Math.max(0, answer.topics().getFirst().partitions().getFirst().offset());
  }

  private static ListOffsetsRequestData lookUp(String name, ListOffsetsPartition partition) {
    return new ListOffsetsRequestData()
        .setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID)
        .setTopics(List.of(new ListOffsetsTopic().setName(name).setPartitions(List.of(partition))));
  }
}
