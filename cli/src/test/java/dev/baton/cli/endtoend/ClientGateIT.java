package dev.baton.cli.endtoend;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.core.api.ClientStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Planned steps, beside a member that follows only by rejoining its group, as kafkajs does. */
class ClientGateIT {
  private static final String TOPIC = "parcels";
  private static final String GROUP = "tracking";
  private static final String NAMED = "\"kafkajs\" on 127.0.0.1 in group \"tracking\"";

  @RegisterExtension final TestRealm realm = new TestRealm();

  @AutoClose("shutdownNow")
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  private RawClient member;
  private JoinGroupResponseData joined;

  @Test
  void onlyAStepThatWouldMakeItSkipIsRefused() throws Exception {
    realm.up("old", 1);
    realm.up("new", 1, "--link", "old");
    String old = realm.bootstrap("old");
    try (Admin client = Admin.create(Map.of("bootstrap.servers", old))) {
      client.createTopics(List.of(new NewTopic(TOPIC, 2, (short) 1))).all().get();
    }
    var text = new StringSerializer();
    Map<String, Object> config = Map.of("bootstrap.servers", old, "client.id", "scan\033[2J");
    try (var producer = new KafkaProducer<>(config, text, text)) {
      producer.send(new ProducerRecord<>(TOPIC, 0, "key", "early")).get();
    }
    try (var connection = new RawClient(old)) {
      member = connection;
      join();
      // Commands can take long, and an emptied node closes a connection that is silent for 6 s.
      Future<?> beating = timer.scheduleWithFixedDelay(this::assertStillAMember, 1, 1, SECONDS);

      assertRefused(() -> realm.baton("drain", 1001, "--no-wait"));
      assertRefused(() -> realm.local("upgrade", "--cluster", "old"));
      assertThat(clients("--at-risk"))
          .singleElement()
          .satisfies(it -> assertThat(it.risks().toString()).contains("skips"))
          .satisfies(it -> assertThat(it.groups()).containsExactly(GROUP));
      assertThat(clients("--cluster", "old", "--match", TOPIC))
          .singleElement()
          .satisfies(it -> assertThat(it.clientId()).isEqualTo("scan?[2J"))
          .satisfies(it -> assertThat(it.library()).startsWith("apache-kafka-java"))
          .satisfies(it -> assertThat(it.connections()).isZero());

      realm.baton("move", "start", "--from", "old", "--to", "new");
      realm.baton("move", "wait");
      assertRefused(() -> realm.baton("retire", "old", "--wait"));

      assertThat(beating).isNotDone();
      beating.cancel(false);

      // The other partition is empty, so it needs no commit.
      commitOnFirstPartition();
      assertThat(clients("--at-risk")).isEmpty();
      assertThatThrownBy(() -> realm.baton("retire", "old")).hasMessageContaining("depend");
    }
    realm.baton("retire", "old", "--wait");
  }

  /** The refused step must not have begun to send the member away. */
  private void assertRefused(ThrowingCallable step) {
    assertStillAMember();
    assertThatThrownBy(step).hasMessageContainingAll(NAMED, "--accept clients");
    assertStillAMember();
  }

  private List<ClientStatus> clients(Object... options) throws Exception {
    Object[] words = Stream.concat(Stream.of("clients", "--json"), Stream.of(options)).toArray();
    return List.of(new ObjectMapper().readValue(realm.baton(words), ClientStatus[].class));
  }

  private void join() throws Exception {
    var join =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setProtocolType("consumer")
            .setSessionTimeoutMs(300_000)
            .setRebalanceTimeoutMs(60_000);
    byte[] topics =
        Utils.toArray(
            ConsumerProtocol.serializeSubscription(new Subscription(List.of(TOPIC)), (short) 0));
    join.protocols().add(new JoinGroupRequestProtocol().setName("range").setMetadata(topics));
    Program.await(
        "the member has joined",
        () -> {
          joined = (JoinGroupResponseData) call(join, 5);
          join.setMemberId(joined.memberId());
          return joined.errorCode() == Errors.NONE.code();
        });
    var both = new Assignment(List.of(new TopicPartition(TOPIC, 0), new TopicPartition(TOPIC, 1)));
    var own =
        new SyncGroupRequestAssignment()
            .setMemberId(joined.memberId())
            .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(both, (short) 0)));
    call(
        new SyncGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId())
            .setAssignments(List.of(own)),
        3);
    var asked = new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0, 1));
    call(new OffsetFetchRequestData().setGroupId(GROUP).setTopics(List.of(asked)), 4);
  }

  private void assertStillAMember() {
    var beat =
        new HeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId());
    try {
      assertThat(Errors.forCode(((HeartbeatResponseData) call(beat, 3)).errorCode()))
          .isEqualTo(Errors.NONE);
    } catch (IOException closed) {
      throw new UncheckedIOException(closed);
    }
  }

  private void commitOnFirstPartition() throws IOException {
    var topic =
        new OffsetCommitRequestTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(1)));
    call(
        new OffsetCommitRequestData()
            .setGroupId(GROUP)
            .setMemberId(joined.memberId())
            .setGenerationIdOrMemberEpoch(joined.generationId())
            .setTopics(List.of(topic)),
        5);
  }

  private synchronized ApiMessage call(ApiMessage request, int version) throws IOException {
    member.send(RawClient.Request.of(request, version), "kafkajs");
    return member.receive();
  }
}
