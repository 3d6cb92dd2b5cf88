package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.endtoend.RawClient.Request;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that cannot be answered yet, for their own client's sake, take no room from others. */
class FairRoomIT {
  private static final String FULL = "full";
  private static final String IDLE = "idle";

  /** Less than the longest poll. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @RegisterExtension final TestRealm realm = new TestRealm();
  private final List<RawClient> clients = new ArrayList<>();
  private String address;

  @BeforeEach
  void start() throws Exception {
    realm.up("main", 1, "--heap", "256m");
    address = realm.bootstrap("main");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
      var topics = Stream.of(FULL, IDLE).map(it -> new NewTopic(it, 1, (short) 1));
      admin.createTopics(topics.toList()).all().get();
    }
  }

  @AfterEach
  void disconnect() throws Exception {
    realm.kill(1001);
    for (RawClient client : clients) {
      client.close();
    }
  }

  @Test
  void behindAJoin() throws Exception {
    Request join = joinThatWaits("stuck", 0);
    var listing = Request.of(new DescribeLogDirsRequestData().setTopics(null), 1);
    pipeline(join, Collections.nCopies(5, listing));
    for (int i = 0; i < 6; i++) {
      pipeline(join, Collections.nCopies(10, produce(1)));
    }

    assertOthersAreServed();
  }

  @Test
  void behindALongPoll() throws Exception {
    for (int i = 0; i < 4; i++) {
      pipeline(fetch(IDLE, 1, 30_000), List.of(fetch(IDLE, 30_000, 0)));
    }

    assertOthersAreServed();
  }

  /** The Produce has room for its partitions, and gets its turn while an answer lies unread. */
  @Test
  void whileItsClientDoesNotRead() throws Exception {
    connect().call(produce(8));
    var halfSent = new ArrayList<RawClient>();
    for (int i = 0; i < 4; i++) {
      halfSent.add(connect());
      halfSent.getLast().announce(8 << 20);
    }
    Thread.sleep(100);

    pipeline(fetch(FULL, 1, 0), List.of(produce(12)));
    Thread.sleep(300);
    for (RawClient client : halfSent) {
      client.close();
    }

    assertOthersAreServed();
  }

  @Test
  @ExpectedToFail(
      value = "Nothing says that these connections and groups are one client's",
      withExceptions = SocketTimeoutException.class)
  void norDoLargeJoinsOnManyConnections() throws Exception {
    for (int i = 0; i < 12; i++) {
      pipeline(joinThatWaits("stuck-" + i, 4_000_000), List.of());
    }

    assertOthersAreServed();
  }

  /** The group gets a first member, which will not join again. */
  private Request joinThatWaits(String group, int metadataBytes) throws Exception {
    var protocol = new JoinGroupRequestProtocol().setName("any");
    var join =
        new JoinGroupRequestData()
            .setGroupId(group)
            .setProtocolType("test")
            .setSessionTimeoutMs(300_000)
            .setRebalanceTimeoutMs(300_000);
    join.protocols().add(protocol);
    RawClient silent = connect();
    Program.await(
        "a first member",
        () -> ((JoinGroupResponseData) silent.call(Request.of(join, 1))).errorCode() == 0);
    protocol.setMetadata(new byte[metadataBytes]);
    return Request.of(join, 1);
  }

  private void assertOthersAreServed() throws Exception {
    Thread.sleep(2_000);
    RawClient other = connect();
    for (Request request : List.of(fetch(IDLE, 30, 0), produce(1))) {
      send(other, List.of(request));
      assertThat(other.receiveWithin(PATIENCE)).isNotNull();
    }
  }

  private void pipeline(Request first, List<Request> rest) throws IOException {
    send(connect(), Stream.concat(Stream.of(first), rest.stream()).toList());
  }

  private static void send(RawClient client, List<Request> requests) {
    Thread.startVirtualThread(
        () -> {
          try {
            for (Request request : requests) {
              client.send(request, "raw");
            }
          } catch (IOException closed) {
            // The test is over.
          }
        });
  }

  private RawClient connect() throws IOException {
    clients.add(new RawClient(address));
    return clients.getLast();
  }

  private static Request produce(int megabytes) {
    var record = new SimpleRecord(new byte[1_000_000]);
    var batch =
        new PartitionProduceData().setRecords(MemoryRecords.withRecords(Compression.NONE, record));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(FULL)
                .setPartitionData(Collections.nCopies(megabytes, batch)));
    return Request.of(request, 7);
  }

  private static Request fetch(String topic, int repeats, int waitMs) {
    var partition = new FetchPartition().setPartitionMaxBytes(8 << 20);
    var asked = new FetchTopic().setTopic(topic);
    asked.setPartitions(Collections.nCopies(repeats, partition));
    return Request.of(
        new FetchRequestData().setMinBytes(1).setMaxWaitMs(waitMs).setTopics(List.of(asked)), 5);
  }
}
