package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Status;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.adopted.PageWriter;
import dev.baton.groups.proto.ImportPage;
import dev.baton.groups.proto.ImportedGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A shard takes a group from an adopted Kafka, whose records another realm has written. */
final class ImportTest extends RealmFixture {
  private static final int PARTITIONS = 50;
  private static final int PARTITION = Math.abs(GROUP.hashCode() % PARTITIONS);

  private final FakeRealm kafka = new FakeRealm();
  private final Connection onKafka = new Connection(kafka.one);

  ImportTest() {
    kafka.topic(Connection.TOPIC, 2);
    realm.kafka.setClusterId("k").putProperties("a", "b").setGroupPartitions(PARTITIONS);
    realm.publish();
  }

  @Test
  void nothingIsSaidOfAGroupThatKafkaStillHas() {
    store(ImportPage.newBuilder().setPartition(PARTITION + 1).setLast(true));
    for (int released : List.of(0, PARTITIONS)) {
      realm.kafka.setGroupPartitions(released);
      realm.publish();

      assertThat(client.await(client.sendFetch(0)).errorCode())
          .isEqualTo(Errors.NOT_COORDINATOR.code());
      assertThat(client.commit(Member.NONE, 1)).isEqualTo(Errors.NOT_COORDINATOR);
      assertThat(client.heartbeat(new Member("m", 1))).isEqualTo(Errors.NOT_COORDINATOR);
      assertThat(client.deleteGroup()).isEqualTo(Errors.NOT_COORDINATOR);
      assertThat(client.listGroups()).isEmpty();
    }
  }

  @Test
  void aMemberThatCameEarlyToAnotherNodeCarriesOnInItsGeneration() {
    Member member = onKafka.join();
    Connection early = Connection.ofJava(realm.two);
    var commit = early.sendCommit(member, 41);
    realm.clock.advance(500);

    store(page(40));

    assertThat(early.await(commit)).isEqualTo(Errors.NONE);
    for (int beats = 0; beats < 30; beats++) {
      realm.clock.advance(3_000);
      assertThat(early.heartbeat(member)).isEqualTo(Errors.NONE);
    }
    assertThat(early.committed()).isEqualTo(41);
    realm.kafka.setRetired(true).clearProperties();
    realm.publish();
    assertThat(early.heartbeat(member)).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void aCommitThatLayAtAPausedNodeDoesNotLowerTheImportedOffset() {
    Member member = onKafka.join();
    Connection abandoned = Connection.ofJava(realm.two);

    store(page(500));

    assertThat(abandoned.commit(member, 100)).isNotEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(500);
    assertThat(Connection.ofJava(realm.two).commit(member, 100)).isEqualTo(Errors.NONE);
  }

  @Test
  void aLatePageChangesNothingInAnyTerm() {
    store(page(40));
    assertThat(client.listGroups()).containsExactly(GROUP);
    client.commit(Member.NONE, 50);

    store(page(40));
    shard.handOff(realm.two);
    store(page(40));

    assertThat(client.committed()).isEqualTo(50);
  }

  @Test
  void noPageIsWrittenBesideTheLast() {
    var first = send(page(40));

    assertThat(client.await(send(page(39)))).isEqualTo(Status.OVERLOADED);
    assertThat(client.await(first)).isEqualTo(Status.OK);
    assertThat(client.committed()).isEqualTo(40);
  }

  @Test
  void groupsStayClosedWhileACommitIsUnstoredAndAreNotSweptUp() {
    realm.partitionsFull = true;
    assertThat(client.await(send(page(40)))).isEqualTo(Status.OVERLOADED);
    realm.partitionsFull = false;
    realm.clock.advance(2 * GroupAdmin.SWEEP_INTERVAL_MS);
    assertThat(client.listGroups()).containsExactly(GROUP);
    var fetch = client.sendFetch(0);
    realm.clock.advance(500);
    assertThat(fetch).isNotDone();

    store(page(40));

    var read = client.await(fetch).topics().getFirst().partitions().getFirst();
    assertThat(read.committedOffset()).isEqualTo(40);
    assertThat(read.metadata()).isEqualTo("note");
  }

  @Test
  void anImportGoesOnAfterAFailoverAtEachOfItsSteps() {
    Member member = onKafka.join();
    ImportPage.Builder page = page(40);
    for (int ms = 0; ms < 8; ms++) {
      var fresh = new ImportTest();
      var _ = fresh.send(page);
      fresh.realm.clock.advance(ms);
      fresh.shard.handOff(fresh.realm.two);
      var fetch = fresh.client.sendFetch(0);

      fresh.store(page);

      var read = fresh.client.await(fetch).topics().getFirst().partitions().getFirst();
      assertThat(read.committedOffset()).isEqualTo(40);
      assertThat(fresh.client.heartbeat(member)).isEqualTo(Errors.NONE);
    }
  }

  @Test
  void aClassicMemberThatNeverComesExpires() {
    Member member = onKafka.join();
    store(page(40));

    realm.clock.advance(46_000);

    assertThat(client.heartbeat(member)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void aKip848MemberKeepsItsEpoch() {
    var joined = onKafka.subscribe("m", Connection.TOPIC);
    store(page(40));

    var answer = new Connection(realm.two).beat(Connection.staying(joined));

    assertThat(answer.errorCode()).isZero();
    assertThat(answer.memberEpoch()).isEqualTo(joined.memberEpoch());
  }

  @Test
  void aGroupComesInPartsThatMayBeRepeatedAfterAFailover() {
    var joined = onKafka.subscribe("m", Connection.TOPIC);
    for (var leader : List.of(realm.two, realm.one)) {
      for (ImportedGroup.Record record : page(40).getGroups(0).getRecordsList()) {
        store(
            ImportPage.newBuilder()
                .setPartition(PARTITION)
                .addGroups(ImportedGroup.newBuilder().setName(GROUP).addRecords(record)));
      }
      shard.handOff(leader);
    }
    store(ImportPage.newBuilder().setPartition(PARTITION).setLast(true));

    var answer = new Connection(realm.two).beat(Connection.staying(joined));
    assertThat(answer.errorCode()).isZero();
    assertThat(answer.memberEpoch()).isEqualTo(joined.memberEpoch());
  }

  @Test
  void aKip848MemberThatNeverComesExpires() {
    var joined = onKafka.subscribe("m", Connection.TOPIC);
    store(page(40));

    realm.clock.advance(46_000);

    assertThat(client.beat(Connection.staying(joined)).errorCode())
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
  }

  @Test
  void aRegularExpressionFindsNewTopics() {
    kafka.catalogVersion = 1_000_000;
    kafka.publish();
    var last =
        onKafka.beat(
            Connection.joining("m")
                .setSubscribedTopicNames(List.of())
                .setSubscribedTopicRegex("o.*"));
    kafka.clock.advance(1_000);
    last = onKafka.beat(Connection.staying(last));
    assertThat(last.assignment().topicPartitions()).hasSize(1);
    store(page(40));

    realm.topic("offers", 1);

    int topics = 1;
    for (int beats = 0; beats < 10; beats++) {
      realm.clock.advance(3_000);
      last = client.beat(Connection.staying(last));
      topics = last.assignment() == null ? topics : last.assignment().topicPartitions().size();
    }
    assertThat(topics).isEqualTo(2);
  }

  @Test
  void aStaticMemberJoinsThroughTheNodeThatKafkaNames() {
    store(page(40));
    Connection named = Connection.ofJava(realm.two);
    var join = Connection.joinRequest("").setGroupInstanceId("i");

    assertThat(named.ask(join, JoinGroupResponseData.class).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    assertThat(named.ask(join, JoinGroupResponseData.class).errorCode()).isZero();
  }

  private ImportPage.Builder page(long offset) {
    var group = ImportedGroup.newBuilder().setName(GROUP);
    kafka.shardOf(GROUP).state.entrySet().stream()
        .filter(it -> it.getKey().byteAt(0) >= 0)
        .forEach(it -> group.addRecordsBuilder().setKey(it.getKey()).setValue(it.getValue()));
    group
        .addOffsetsBuilder()
        .setPartition(new PartitionId(orders.getNumber(), 0).packed())
        .setOffset(offset)
        .setMetadata("note");
    return ImportPage.newBuilder().setPartition(PARTITION).addGroups(group).setLast(true);
  }

  private CompletableFuture<Status> send(ImportPage.Builder page) {
    var outcome = new CompletableFuture<Status>();
    realm.three.call(
        PartitionId.shardOf(GROUP),
        PageWriter.request(page.build()),
        reply -> outcome.complete(reply.getStatus()));
    return outcome;
  }

  private void store(ImportPage.Builder page) {
    assertThat(client.await(send(page))).isEqualTo(Status.OK);
  }
}
