package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Loads that would fill a small heap or disk, and must wait their turn instead. */
class BudgetStoriesTest extends Stories {
  private static final int MIB = 1 << 20;

  /** Each of its budgets for writes has 4 MiB. */
  private static final long HEAP_BYTES = 64 * MIB;

  @Test
  void writesToManyPartitionsWaitForRoomAndKeepTheirOrder() {
    startSmall(30);
    scenario.clients().padBatches(200_000);
    var uncommitted = new Uncommitted();
    realm.machines().forEach(machine -> machine.drive().slowDownEvenly(100));
    List<Producer> producers = producerForEachPartition();

    producers.forEach(producer -> producer.produce(5));
    scenario.drain(producers);

    assertThat(uncommitted.peakBytes).isBetween(2L * MIB, 3 * 4L * MIB);
    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @Test
  void messagesThatFallDueTogetherAreDeliveredInTurn() {
    startSmall(30);
    scenario.clients().padBatches(200_000);
    long dueMs = realm.wallClockMs() + 20_000;
    for (PartitionId each : scenario.clients().partitions()) {
      scenario.schedule(each, Collections.nCopies(5, dueMs - realm.wallClockMs()));
    }
    var uncommitted = new Uncommitted();
    realm.machines().forEach(machine -> machine.drive().slowDownEvenly(100));

    scenario.runFor(dueMs - realm.wallClockMs());
    new Recovery(scenario).demandDeliveries();

    assertThat(uncommitted.peakBytes).isBetween(2L * MIB, 3 * 4L * MIB);
    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @Test
  void largeMessagesThatFallDueBehindSmallOnesAreNotAllReadAtOnce() {
    start(Layout.roomy(3, 0), 1);
    long dueMs = realm.wallClockMs() + 30_000;
    for (int i = 0; i < 40; i++) {
      scenario.clients().padBatches(i < 24 ? 1 : 600_000);
      long delayMs = dueMs - realm.wallClockMs();
      scenario.schedule(partition, List.of(delayMs, delayMs + 1_000));
    }
    var rounds = new ArrayList<>(List.of(0L));
    realm.addWitness(
        new Witness() {
          @Override
          public void read(Member by, PartitionId key, List<Batch> batches) {
            if (!key.equals(key.owner())) {
              long bytes = batches.stream().mapToLong(it -> it.getPayload().size()).sum();
              rounds.add(rounds.removeLast() + bytes);
            }
          }

          @Override
          public void firing(Member leader, PartitionId partition, long wallClockMs, long trueMs) {
            rounds.add(0L);
          }
        });

    scenario.runFor(dueMs + 5_000 - realm.wallClockMs());

    assertThat(Collections.max(rounds)).isBetween(2L * MIB, 5L * MIB);
    assertThat(scenario.readAll(partition)).hasSize(80);
  }

  @Test
  void aMessageThatIsLargerThanARoundIsDelivered() {
    start(Layout.roomy(3, 0), 1);
    scenario.clients().padBatches(5 * MIB);
    scenario.schedule(partition, List.of(2_000L));

    scenario.runFor(3_000);

    assertThat(scenario.readAll(partition)).hasSize(1);
  }

  @Test
  void aBatchIsRefusedIfAnyNodeThatFollowsTheLogHasTooSmallAHeap() {
    start(Layout.roomy(3, 3), 1);
    configure("max.message.bytes", 3 * MIB);
    scenario.clients().padBatches(2 * MIB);
    var producer = new ScriptedProducer(scenario, partition);
    assertThat(producer.store(0)).isZero();
    Machine small = follower(0);
    realm.limitHeap(HEAP_BYTES);
    small.kill();
    small.start();
    scenario.runFor(5_000);

    assertThat(producer.send(0, leader())).as("a retry").map(Reply::getStatus).contains(Status.OK);
    assertThat(producer.send(1, leader())).map(Reply::getTooLarge).contains(true);

    Wires.Mend copying = drop(PeerMessage::hasHistoryHeld);
    changeLeader(Change.HANDOFF);
    Reply refusal = producer.send(1, leader()).orElseThrow();
    assertThat(refusal.getTooLarge()).isTrue();

    copying.mend();
    small.kill();
    awaitRelease();
    assertThat(producer.send(1, leader(), it -> it.setSentAfterIndex(refusal.getRefusedAtIndex())))
        .map(Reply::getOffset)
        .contains(1L);
  }

  @Test
  void aBatchIsRefusedWhileSeveralLikeItWouldRunThroughAMembersReserve() {
    start(Layout.roomy(3, 0), 1);
    scenario.runFor(1_000);
    configure("max.message.bytes", 3 * MIB);
    scenario.clients().padBatches(2 * MIB);
    follower(0).drive().shrink(64 * MIB, 8 * MIB);
    scenario.runFor(1_000);
    var producer = new ScriptedProducer(scenario, partition);

    assertThat(producer.send(0, leader())).map(Reply::getStatus).contains(Status.DISK_FULL);

    realm.heal();
    scenario.runFor(1_000);
    assertThat(producer.store(0)).isZero();
  }

  @Test
  void entriesAreKeptForALaggingMemberOnlyAsFarAsTheHeapAllows() {
    startSmall(6);
    scenario.clients().padBatches(200_000);
    Machine lagging = follower(0);
    lagging.drive().slowDownEvenly(2_000);
    List<PartitionId> ledElsewhere =
        scenario.clients().partitions().stream()
            .filter(it -> !scenario.leader(it).equals(lagging))
            .toList();
    long snapshots = count(Event.SNAPSHOT_INSTALLED);

    var producers = ledElsewhere.stream().map(it -> new ScriptedProducer(scenario, it)).toList();
    for (int sequence = 0; sequence < 50; sequence++) {
      for (ScriptedProducer producer : producers) {
        producer.store(sequence);
      }
    }
    realm.heal();
    scenario.runFor(10_000);

    assertThat(count(Event.SNAPSHOT_INSTALLED)).isGreaterThan(snapshots);
    assertThat(readFrom(lagging)).hasSize(50);
  }

  @Test
  void scheduledMessagesAreRefusedBeforeTheirIndexFillsTheHeap() {
    start(Layout.roomy(1, 0), 1, realm -> realm.limitHeap(8 * MIB));
    scenario.clients().padBatches(1);
    List<Long> tomorrow = Collections.nCopies(33_000, 86_400_000L);
    scenario.schedule(partition, tomorrow);
    scenario.schedule(partition, tomorrow);
    var producer = new Producer(scenario.clients(), partition);

    producer.schedule(0, List.of(86_400_000L));
    scenario.runFor(2_000);

    assertThat(producer.toString()).contains("OVERLOADED");
    scenario.write(partition, 1);
  }

  @Test
  void partitionsAreRefusedBeforeTheyFillTheHeap() {
    start(Layout.roomy(1, 0), 1, realm -> realm.limitHeap(HEAP_BYTES));
    var replies = new ArrayList<Reply>();
    Incarnation node = leader().process();

    node.run(() -> node.broker().topics().create("wide", 7_000, 1, Map.of(), replies::add));
    scenario.runUntil("an answer", () -> !replies.isEmpty());

    assertThat(replies.getFirst().getReason()).contains("room for 6553 partitions");
    scenario.write(scenario.createTopic("narrow", 1), 1);
  }

  @Test
  void andBeforeTheyFillThatOfANodeWhichDoesNotLeadTheCatalog() {
    start(Layout.roomy(3, 0), 1);
    Machine small = scenario.followers(PartitionId.CATALOG).getFirst();
    realm.limitHeap(HEAP_BYTES);
    small.kill();
    small.start();
    scenario.runFor(2_000);
    var replies = new ArrayList<Reply>();
    Incarnation node = small.process();

    node.run(() -> node.broker().topics().create("wide", 7_000, 1, Map.of(), replies::add));
    scenario.runUntil("an answer", () -> !replies.isEmpty());

    assertThat(scenario.leader(PartitionId.CATALOG)).isNotEqualTo(small);
    assertThat(replies.getFirst().getReason()).contains("room for 6553 partitions");
  }

  private void startSmall(int partitions) {
    start(Layout.roomy(3, 0), partitions, realm -> realm.limitHeap(HEAP_BYTES));
    scenario.runFor(1_000);
  }

  private List<Producer> producerForEachPartition() {
    return scenario.clients().partitions().stream()
        .map(it -> new Producer(scenario.clients(), it))
        .toList();
  }

  /** The entries of data partitions that some leader has sent, and that no node has folded in. */
  private final class Uncommitted implements Witness {
    private record Slot(long partition, long index) {}

    private final Map<Slot, Integer> sizes = new HashMap<>();
    long peakBytes;

    Uncommitted() {
      realm.addWitness(this);
    }

    @Override
    public void sent(Envelope envelope) {
      for (PeerMessage message : Wires.messagesIn(envelope)) {
        long index = message.getAppend().getPreviousIndex();
        for (Entry entry : message.getAppend().getEntriesList()) {
          sizes.putIfAbsent(new Slot(message.getPartition(), ++index), entry.getSerializedSize());
        }
      }
      peakBytes = Math.max(peakBytes, sizes.values().stream().mapToLong(it -> it).sum());
    }

    @Override
    public void applied(Member by, PartitionId partition, long index, Entry entry) {
      sizes.put(new Slot(partition.packed(), index), 0);
    }
  }
}
