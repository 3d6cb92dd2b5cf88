package dev.baton.sim;

import static dev.baton.core.testing.SampleTransactions.batch;
import static dev.baton.core.testing.SampleTransactions.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.BatchHeaders.Kind;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Stability;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A data partition's part in transactions. The story plays the port and the coordinator. */
class MarkerStoriesTest extends MarkerStories {
  @ParameterizedTest
  @EnumSource(Change.class)
  void openAndAbortedTransactionsOutlastAChangeOfLeader(Change change) {
    begin(3, 3);
    write(FIRST, 0, "aborted");
    end(FIRST, false);
    write(SECOND, 0, "before");

    changeLeader(change);
    write(SECOND, 1, "after");
    assertThat(call(Requests.BARRIER).getStableOffset()).isEqualTo(2);
    assertThat(consume(leader(), 0)).isEmpty();
    end(SECOND, true);

    assertThat(consume(leader(), 0)).containsExactly("before", "after");
  }

  @Test
  void aBatchThatOvertakesAMarkerIsHeldForIt() {
    begin(3, 0);
    write(FIRST, 0, "a");
    assertThat(call(produce(SECOND, 0, "b")).getStatus()).isEqualTo(Status.AWAITS_MARKER);

    List<Reply> held =
        send(leader(), (broker, done) -> broker.call(partition, produce(SECOND, 0, "b"), done));
    scenario.runFor(500);
    assertThat(held).isEmpty();
    end(FIRST, true);
    scenario.runUntil("an answer", () -> !held.isEmpty());
    end(SECOND, true);

    assertThat(consume(leader(), 0)).containsExactly("a", "b");
  }

  @Test
  void everyNodeFindsTheAbortsThatTheStateNoLongerLists() {
    begin(4, 0);
    configure("retention.bytes", 8 << 20);
    var random = new Random(1);
    var committed = new ArrayList<String>();
    var open = new ArrayList<List<String>>();
    int[] epochs = new int[4];
    for (int producer = 0; producer < epochs.length; producer++) {
      open.add(new ArrayList<>());
    }
    for (int step = 0; step < 1_000 || open.stream().anyMatch(it -> !it.isEmpty()); step++) {
      int producer = random.nextInt(epochs.length);
      Transaction name = name(producer, epochs[producer], 0);
      List<String> written = open.get(producer);
      if (step < 1_000) {
        written.add("@" + leader().process().broker().endOffset(partition));
        write(name, written.size() - 1, written.getLast() + "]" + ".".repeat(3_000));
      }
      if (random.nextInt(producer == 0 ? 100 : 2) == 0) {
        boolean commit = random.nextInt(3) == 0;
        end(name, commit);
        committed.addAll(commit ? written : List.of());
        written.clear();
        epochs[producer]++;
      }
    }
    scenario.runFor(1_000);

    assertThat(realm.allBut(members())).hasSize(1);
    for (Machine machine : realm.machines()) {
      for (long from : List.of(machine.id() * 41L, 700L, 0L)) {
        assertThat(consume(machine, from))
            .containsExactlyInAnyOrderElementsOf(
                committed.stream().filter(it -> Long.parseLong(it.substring(1)) >= from).toList());
      }
    }
    assertThat(count(Event.ABORTS_SEARCHED)).isPositive();
  }

  @Test
  void aWatcherNeverTakesAnOpenOrAbortedBatchForCommitted() {
    begin(3, 0);
    scenario.runFor(1_000); // The follower folds all earlier entries.
    var heard = new ArrayList<Object>();
    follower(0)
        .process()
        .broker()
        .watch(
            partition,
            new Broker.Watcher() {
              @Override
              public void onBounds(long start, long end) {}

              @Override
              public void onBatch(Batch batch) {
                heard.add(BatchHeaders.kindOf(batch.getPayload()));
              }

              @Override
              public void onStability(Stability stability) {
                heard.add(stability);
              }
            });

    write(FIRST, 0, "a");
    end(FIRST, false);
    scenario.runFor(1_000);

    assertThat(heard)
        .containsExactly(
            new Stability(0, 0), Kind.TRANSACTIONAL, Kind.ABORT, new Stability(Long.MAX_VALUE, 2));
  }

  @Test
  void aNodeHoldsItsOpenTransactionsToTheirPartOfTheHeap() {
    int heapBytes = 1 << 20;
    start(Layout.roomy(3, 0), 1, it -> it.limitHeap(heapBytes));
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    List<Transaction> opened =
        IntStream.range(0, 500)
            .mapToObj(producer -> name(producer, 0, 0))
            .filter(it -> call(produce(it, 0, "a")).getStatus() == Status.OK)
            .toList();
    assertThat(opened).hasSizeBetween(70, 100);
    write(opened.getFirst(), 1, "goes on");

    opened.forEach(it -> end(it, false));
    write(name(1_000, 0, 0), 0, "room again");
    end(name(1_000, 0, 0), true);
    assertThat(consume(leader(), 0)).containsExactly("room again");
  }

  @Test
  void endedTransactionsOfIdlePartitionsTakeNoRoomFromOpenOnes() {
    start(Layout.roomy(3, 0), 10, it -> it.limitHeap(1 << 20));
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    for (PartitionId each : scenario.clients().partitions()) {
      partition = each;
      IntStream.range(0, 200).forEach(producer -> end(name(producer, 0, 0), true));
    }
    scenario.runFor(3_000);

    assertThat(IntStream.range(1_000, 1_040).mapToObj(it -> call(produce(name(it, 0, 0), 0, "a"))))
        .allMatch(reply -> reply.getStatus() == Status.OK);
  }

  @Test
  void aLeaderThatMayHaveMissedAnAbortAcknowledgesNoRetry() {
    begin(3, 0);
    write(FIRST, 0, "a");
    isolate(leader());

    assertThat(call(produce(FIRST, 0, "a")).getStatus()).isNotEqualTo(Status.OK);
  }

  @Test
  void aNodeWithNoReplicaAsksTheLeaderForTheProducers() {
    begin(4, 0);
    write(FIRST, 0, "a");
    Machine outsider = realm.allBut(members()).getFirst();

    Optional<List<ProducerPosition>> producers =
        await(outsider, (broker, done) -> broker.producers(partition, done));

    assertThat(producers)
        .hasValue(List.of(new ProducerPosition(1, 0, 0, withoutCoordinator(FIRST), 0)));
  }

  @Test
  void aTransactionThatItsCoordinatorNeverLoggedIsAborted() {
    begin(3, 0);
    call(produce(batch(FIRST, 0, "[orphan]")));
    write(OTHER, 0, "behind it");
    end(OTHER, true);
    scenario.runFor(6_000);

    assertThat(consume(leader(), 0)).containsExactly("behind it");
  }

  @Test
  void aMarkerPassesFullDisks() {
    begin(3, 0);
    write(FIRST, 0, "a");
    members().forEach(it -> it.drive().shrink(1 << 30, -1));
    scenario.runFor(3_000);
    assertThat(call(produce(OTHER, 0, "b")).getStatus()).isEqualTo(Status.DISK_FULL);

    end(FIRST, true);

    assertThat(consume(leader(), 0)).containsExactly("a");
  }

  @Test
  void aLeaderAsksAboutWhatItHasInheritedOpenAndStopsAtItsEnd() {
    begin(3, 0);
    call(produce(batch(FIRST, 0, "[orphan]")));
    depose(Machine::kill);
    assertThat(count(Event.COORDINATOR_ASKED)).isZero();

    scenario.runUntil("a question", () -> count(Event.COORDINATOR_ASKED) > 0);
    end(FIRST, false);
    scenario.runFor(20_000);

    assertThat(count(Event.COORDINATOR_ASKED)).isOne();
  }
}
