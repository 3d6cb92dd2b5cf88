package dev.baton.sim;

import static dev.baton.sim.check.transaction.SentTransaction.Outcome.ABORT;
import static dev.baton.sim.check.transaction.SentTransaction.Outcome.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.sim.check.transaction.SentTransaction.Input;
import dev.baton.sim.kafka.GroupMember;
import dev.baton.sim.kafka.Library;
import dev.baton.sim.kafka.TransactionalId;
import dev.baton.sim.kafka.TransactionalProducer;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactional clients at the Kafka ports, with coordinators and partitions behind them. */
class TransactionStoriesTest extends TransactionStories {
  @ParameterizedTest
  @EnumSource(names = {"JAVA_4", "JAVA_2"})
  void anOpenTransactionCommitsWholeAfterItsClusterHasGone(Library library) {
    startWithPorts(3);
    TransactionalProducer producer = begin(library);
    var consumer = new GroupMember(kafka.clients(), "group");
    succeeds(done -> producer.send(LEDGER, List.of(0, 100), done));
    succeeds(done -> producer.sendOffset(new Input("group", LEDGER, 0, 7), consumer, done));

    scenario.startMove(Layout.OLD, Layout.NEW);
    retireTheOldCluster();
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    succeeds(done -> producer.end(COMMIT, done));

    assertThat(committedRecords()).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(kafka.stableOffset("group", LEDGER)).isEqualTo(7);
  }

  /** KAFKA-17754. The first copy's connection still looks open when it arrives. */
  @ParameterizedTest
  @EnumSource(names = {"JAVA_4", "JAVA_2", "LIBRDKAFKA"})
  void aLateCommitDoesNotEndTheNextTransaction(Library library) {
    startWithPorts(0);
    TransactionalProducer producer = begin(library);
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    producer.delayNextRequest(2_000);
    succeeds(done -> producer.end(COMMIT, done));

    producer.begin();
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    scenario.runFor(3_000);
    succeeds(done -> producer.end(ABORT, done));

    assertThat(committedRecords()).containsExactly(0);
  }

  @Test
  void aBatchWhosePortAndProducerDieBeforeItsEnrolmentIsNotStored() {
    startWithPorts(0);
    useIdCoordinatedElsewhere();
    TransactionalProducer producer = begin(Library.JAVA_4);
    long shard = PartitionId.shardOf(id.name()).packed();
    int port = leader().id();
    wires.drop((from, _, it) -> from == port && it.getPartition() == shard && it.hasCall());
    var answers = new ArrayList<Errors>();

    producer.send(LEDGER, ONE_RECORD, answers::add);
    scenario.runFor(500);
    producer.die();
    depose(Machine::kill);

    assertThat(answers).isEmpty();
    scenario.realm().heal();
    assertThat(committedRecords()).isEmpty();
    assertThat(kafka.clients().checks().end(LEDGER)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact", "compact,delete"})
  void aTransactionThatHoldsUpCompactionIsShownAndAbortedOnceDisksNeedTheRoom(String policy) {
    startWithPorts(0);
    var table = new TopicPartition("table", 0);
    partition =
        kafka.createTopic("table", 1, Map.of("cleanup.policy", policy, "segment.ms", "1000"));
    var producer = new TransactionalProducer(kafka.clients(), Library.JAVA_4, id, 900_000);
    succeeds(producer::init);
    producer.begin();
    succeeds(done -> producer.send(table, ONE_RECORD, done));
    scenario.runFor(3_000);
    TransactionalId idle = id;
    id = new TransactionalId("busy");
    TransactionalProducer busy = begin(Library.JAVA_4);
    for (int batch = 0; batch < 400; batch++) {
      succeeds(done -> busy.send(table, Collections.nCopies(20, 0), done));
    }
    succeeds(done -> busy.end(COMMIT, done));
    scenario.runFor(40_000);
    assertThat(leader().process().status().problems().toString())
        .contains("table-0: a transaction is open");
    follower(0).drive().shrink(1 << 30, 40 << 20);
    scenario.runFor(10_000);
    succeeds(done -> producer.send(table, ONE_RECORD, done));

    idle.expectFence();
    members().forEach(it -> it.drive().shrink(1 << 30, 40 << 20));
    scenario.runFor(4_000);

    assertThat(kafka.<Errors>await("its commit", done -> producer.end(COMMIT, done)))
        .isNotEqualTo(Errors.NONE);
    kafka.demandOneRecordForEachKey(partition);
  }

  @ParameterizedTest
  @EnumSource(names = {"JAVA_4", "JAVA_2"})
  void aTransactionThatKeepsExpiredRecordsIsAbortedOnceDisksNeedTheRoom(Library library) {
    startWithPorts(0);
    configure("retention.bytes", 100_000);
    TransactionalProducer producer = begin(library);
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    TransactionalId idle = id;
    id = new TransactionalId("busy");
    TransactionalProducer busy = begin(library);
    for (int batch = 0; batch < 400; batch++) {
      succeeds(done -> busy.send(LEDGER, Collections.nCopies(20, 0), done));
    }
    succeeds(done -> busy.end(COMMIT, done));
    busy.begin();
    succeeds(done -> busy.send(LEDGER, ONE_RECORD, done));
    scenario.runFor(3_000);
    assertThat(leader().process().broker().startOffset(partition)).isZero();

    idle.expectFence();
    members().forEach(it -> it.drive().shrink(1 << 30, 40 << 20));
    scenario.runFor(4_000);

    assertThat(leader().process().broker().startOffset(partition)).isPositive();
    assertThat(kafka.<Errors>await("its commit", done -> producer.end(COMMIT, done)))
        .isNotEqualTo(Errors.NONE);
    succeeds(done -> busy.end(COMMIT, done));
  }
}
