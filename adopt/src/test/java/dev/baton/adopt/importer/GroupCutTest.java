package dev.baton.adopt.importer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.BothSides;
import dev.baton.adopt.importer.KafkaSource.Role;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaWriter;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.testing.ManualScheduler;
import dev.baton.groups.proto.ImportPage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One cut against a model of Kafka. The test plays the envoy and the shards. */
class GroupCutTest implements GroupCut.Target {
  private static final List<Integer> NODES = List.of(1, 2, 3);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ModelKafka kafka = new ModelKafka(scheduler);
  private final BothSides sides = OffsetRecords.sides(1);
  private final Map<Integer, ImportPage> stored = new HashMap<>();
  private GroupCut cut = start();
  private int downShard = -1;
  private boolean finished;
  private boolean oldCoordinator;
  private boolean full;

  @BeforeEach
  void join() {
    commit(kafka, 1);
    settle();
    assertThat(cut.isReady()).isTrue();
    kafka.replicas = List.of(1, 2, 3, 100, 101, 102);
    settle();
    assertThat(kafka.rolesSeen).contains(Role.FIRST_REPLICA);
    kafka.isr = List.of(100, 101, 102, 1);
  }

  @Test
  void theLastCommitBeforeTheElectionIsImported() {
    commit(kafka, 2);
    kafka.elect(1);

    assertThat(settle()).containsExactly("g=2");
    assertThat(kafka.isr).isEqualTo(NODES);
    assertThat(stored).hasSize(PartitionId.GROUP_SHARDS);
    assertThat(finished).isTrue();
  }

  @Test
  void nothingIsImportedUntilTheOldCoordinatorHasResigned() {
    kafka.slowToResign = true;
    kafka.elect(1);
    assertThat(settle()).isEmpty();

    assertThat(cut.obstacle()).isEmpty();
    scheduler.runFor(5_000);
    assertThat(cut.obstacle().orElseThrow()).contains("have resigned");

    kafka.slowToResign = false;

    assertThat(settle()).containsExactly("g=1");
    assertThat(cut.obstacle()).isEmpty();
  }

  @Test
  void nothingIsImportedUntilEveryBrokerHasHeardOfTheElection() {
    ModelKafka deaf = brokerApart(102);
    kafka.elect(1);
    assertThat(settle()).isEmpty();
    assertThat(kafka.isr).contains(100);

    deaf.heardEpoch = kafka.leaderEpoch;

    assertThat(settle()).containsExactly("g=1");
  }

  @Test
  void nothingIsImportedWithoutTheLockAndACancelledCutIsMadeAgain() {
    kafka.controllerAnswers = false;
    kafka.elect(1);
    assertThat(settle()).isEmpty();

    kafka.elect(100);
    commit(kafka, 2);
    kafka.controllerAnswers = true;
    assertThat(settle()).isEmpty();
    kafka.elect(1);

    assertThat(settle()).containsExactly("g=2");
  }

  @Test
  void aBrokerThatIsOnlyEligibleMustBeLockedOutToo() {
    kafka.controllerAnswers = false;
    kafka.isr = List.of(1);
    kafka.elr = List.of(100);
    kafka.elect(1);

    assertThat(settle()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theLogOfTheLatestLeaderReplacesWhatWasReadFromAnEarlierOne(int lostCommits) {
    for (int lost = 0; lost < lostCommits; lost++) {
      commit(kafka, 2 + lost);
    }
    settle();
    ModelKafka successor = brokerApart(101);
    successor.log.subList(1, 1 + lostCommits).clear();
    kafka.elect(101);
    successor.heardEpoch = kafka.leaderEpoch;
    commit(successor, 9);
    kafka.elect(1);
    successor.heardEpoch = kafka.leaderEpoch;

    assertThat(settle()).containsExactly("g=9");
  }

  @Test
  void aSuccessorGoesOnAfterTheLockAndKafkaKeepsItsLogsUntilEveryShardHasItsPages() {
    downShard = PartitionId.shardOf("g").index();
    kafka.elect(1);
    assertThat(settle()).isEmpty();
    assertThat(finished).isFalse();

    cut.stop();
    kafka.elect(2);
    cut = start();
    settle();
    downShard = -1;

    assertThat(settle()).containsExactly("g=1");
    assertThat(finished).isTrue();
  }

  @Test
  void aSuccessorGoesOnAfterTheLockWithMostOfKafkasReplicas() {
    cut.stop();
    brokerApart(100);
    ModelKafka late = brokerApart(101);
    kafka.elect(1);
    kafka.isr = NODES;
    cut = start();
    assertThat(settle()).isEmpty();

    late.heardEpoch = kafka.leaderEpoch;

    assertThat(settle()).containsExactly("g=1");
  }

  @Test
  void nothingIsLockedOnceAReplicaHasLeftTheIsr() {
    kafka.isr = List.of(100, 101, 1);
    kafka.elect(1);

    assertThat(settle()).isEmpty();
    assertThat(kafka.isr).contains(100);
  }

  @Test
  void groupsStayOnKafkaUntilTheirOffsetsHaveRoom() {
    cut.stop();
    full = true;
    cut = start();
    scheduler.runFor(6_000);
    assertThat(cut.isReady()).isFalse();
    assertThat(cut.obstacle().orElseThrow()).contains("no room");

    full = false;
    settle();

    assertThat(cut.isReady()).isTrue();
  }

  @Test
  void blockedCutsLetOthersPass() {
    full = true;
    var started = new HashSet<Integer>();
    var queue =
        new GroupCutQueue(
            partition -> {
              started.add(partition);
              return start();
            });
    List<Integer> all = IntStream.rangeClosed(0, 2 * GroupCutQueue.AT_ONCE).boxed().toList();

    for (int second = 0; second < 20; second++) {
      queue.advance(all, _ -> false);
      assertThat(all).filteredOn(it -> queue.running(it) != null).hasSize(GroupCutQueue.AT_ONCE);
      scheduler.runFor(1_000);
    }

    assertThat(started).containsAll(all);
    assertThat(queue.obstacle().orElseThrow()).contains("no room");
  }

  @Test
  void onKafka39NoRebalanceEndsJustBeforeTheElection() {
    oldCoordinator = true;
    endRebalance();
    kafka.commit();
    scheduler.runFor(100);
    assertThat(cut.allowsElection()).isFalse();

    endRebalance();
    scheduler.runFor(RebalanceHold.QUIET_MS);
    assertThat(kafka.followedTo).as("the next cannot commit").isEqualTo(kafka.highWatermark);
    assertThat(cut.allowsElection()).isTrue();

    kafka.elect(1);
    assertThat(settle()).containsExactly("g=1");
  }

  @Test
  void anOpenTransactionKeepsTheGroupsOnKafka() {
    kafka.log.addAll(
        KafkaBatches.of(
            MemoryRecords.withTransactionalRecords(
                1, Compression.NONE, 7, (short) 0, 0, 0, OffsetRecords.commit("g", 2))));
    kafka.elect(1);

    assertThat(settle()).isEmpty();
    assertThat(kafka.isr).contains(100);
  }

  @Test
  void aProducerBetweenTwoTransactionsKeepsThemThereAndIsTheNamedCause() {
    var commit = new EndTransactionMarker(ControlRecordType.COMMIT, 0);
    kafka.log.addAll(
        KafkaBatches.of(
            MemoryRecords.withEndTransactionMarker(
                1, scheduler.wallClockMs(), 0, 7, (short) 0, commit)));
    kafka.commit();
    cut.stop();
    cut = start();

    scheduler.runFor(6_000);
    assertThat(cut.isReady()).isFalse();
    assertThat(cut.obstacle().orElseThrow()).contains("transactional producer");

    scheduler.runFor(KafkaWriter.CUT_IDLE_MS);
    assertThat(cut.isReady()).isTrue();
  }

  @Test
  void anUnreadableRecordKeepsThemThereToo() {
    kafka.log.add(OffsetRecords.batch(1, 0, new SimpleRecord(new byte[] {0, 1}, new byte[] {9})));
    kafka.elect(1);

    assertThat(settle()).isEmpty();
    assertThat(cut.isReady()).isFalse();
  }

  @Override
  public KafkaPartition partition() {
    return kafka.partition(PartitionId.CATALOG);
  }

  @Override
  public List<List<ImportPage>> sort(OffsetsLog log) {
    return ImportPages.of(log, 0, sides.view(), sides);
  }

  @Override
  public boolean hasOldCoordinator() {
    return oldCoordinator;
  }

  @Override
  public void reserve(ImportPage page, Consumer<Reply> done) {
    done.accept(full ? Replies.refused("no room") : Replies.OK);
  }

  @Override
  public void store(int shard, ImportPage page, Consumer<Reply> done) {
    if (shard != downShard) {
      stored.put(shard, page);
    }
    done.accept(shard == downShard ? Replies.of(Status.NO_LEADER) : Replies.OK);
  }

  @Override
  public void finish(Consumer<Reply> done) {
    finished = true;
    done.accept(Replies.OK);
  }

  private GroupCut start() {
    var rules = new IsrRules(new Context(1, scheduler, null, kafka, null), PartitionId.CATALOG);
    return new GroupCut(scheduler, kafka, rules, this);
  }

  private ModelKafka brokerApart(int id) {
    var broker = new ModelKafka(scheduler);
    broker.log.addAll(kafka.log);
    kafka.apart.put(id, broker);
    return broker;
  }

  private static void commit(ModelKafka broker, long offset) {
    broker.log.add(
        OffsetRecords.batch(
            broker.log.size(), broker.heardEpoch, OffsetRecords.commit("g", offset)));
    broker.commit();
  }

  private void endRebalance() {
    var group =
        OffsetRecords.record(new GroupMetadataKey().setGroup("g"), new GroupMetadataValue());
    kafka.log.add(OffsetRecords.batch(kafka.log.size(), kafka.heardEpoch, group));
  }

  private List<String> settle() {
    scheduler.runFor(2_000);
    return OffsetRecords.offsetsIn(stored.values().stream());
  }
}
