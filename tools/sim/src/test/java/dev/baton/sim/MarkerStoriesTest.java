package dev.baton.sim;

import static dev.baton.core.testing.SampleTransactions.batch;
import static dev.baton.core.testing.SampleTransactions.marker;
import static dev.baton.core.testing.SampleTransactions.name;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.BatchHeaders.Kind;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Stability;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.core.state.Chunks;
import dev.baton.core.testing.Samples;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A data partition's part in transactions. The story plays the port and the coordinator. */
class MarkerStoriesTest extends Stories {
  private static final Transaction FIRST = name(1, 0, 0);
  private static final Transaction SECOND = name(1, 1, 0);
  private static final Transaction OTHER = name(2, 0, 0);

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
  void retentionWaitsForAnOpenTransaction() {
    begin(3, 0);
    write(FIRST, 0, "a");
    configure("retention.ms", 1_000);
    scenario.runFor(5_000);
    assertThat(call(Requests.BARRIER).getStartOffset()).isZero();

    end(FIRST, true);

    scenario.runUntil("all expires", () -> leader().process().broker().startOffset(partition) == 2);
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
  void aScheduledMessageIsDeliveredOnceItsTransactionCommits() {
    begin(3, 0);
    for (Transaction name : List.of(FIRST, OTHER)) {
      var message =
          Scheduled.newBuilder()
              .setDueMs(realm.wallClockMs() + 100)
              .setPayload(ByteString.copyFromUtf8("[" + name.getId() + "]"));
      call(
          produce(
              batch(withoutCoordinator(name), 0)
                  .clearPayload()
                  .clearChecksum()
                  .addScheduled(message)));
    }
    scenario.runFor(1_000);
    assertThat(call(Requests.BARRIER).getOffset()).isZero();

    end(OTHER, false);
    end(FIRST, true);
    scenario.runFor(500);

    assertThat(consume(leader(), 0)).containsExactly(FIRST.getId());
  }

  @Test
  void compactionLetsNoOpenOrAbortedRecordSupersedeACommittedOne() {
    begin(3, 0);
    call(produce(Samples.records("[b]", 1)));
    write(FIRST, 0, "a");
    write(FIRST, 1, "b");
    end(FIRST, true);
    write(SECOND, 0, "a");
    end(SECOND, false);
    write(OTHER, 0, "b");
    new KeyedTopics(scenario).compact(partition, Map.of());
    scenario.runFor(10_000);

    end(OTHER, false);
    scenario.runUntil("all is cleaned", () -> count(Event.COMPACTED) > 0);
    scenario.runFor(20_000);

    for (Machine member : members()) {
      assertThat(consume(member, 0)).containsExactly("a", "b");
      assertThat(read(member, 0).batches()).map(Chunks::end).containsExactly(2L, 3L, 8L);
    }
    assertThat(count(Event.COMPACTION_DISPUTED)).isZero();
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

  /** The usual checks know only the batches of simulated clients. */
  private void begin(int oldNodes, int newNodes) {
    start(oldNodes, newNodes);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
  }

  /** The realm's own coordinator has never heard of it, and would abort it if it were asked. */
  private static Transaction withoutCoordinator(Transaction name) {
    return name.toBuilder().clearId().build();
  }

  private static Request produce(Transaction name, int sequence, String key) {
    return produce(batch(withoutCoordinator(name), sequence, "[" + key + "]"));
  }

  private static Request produce(Records.Builder batch) {
    return Requests.write(Entry.newBuilder().setRecords(batch));
  }

  private void write(Transaction name, int sequence, String key) {
    assertThat(call(produce(name, sequence, key)).getStatus()).isEqualTo(Status.OK);
  }

  private void end(Transaction name, boolean commit) {
    assertThat(call(Requests.marker(marker(withoutCoordinator(name), commit))).getStatus())
        .isEqualTo(Status.OK);
  }

  /** The keys that Kafka's Java consumer would give its application. */
  private List<String> consume(Machine through, long from) {
    var keys = new ArrayList<String>();
    for (var got = read(through, from);
        !got.batches().isEmpty();
        got = read(through, Chunks.end(got.batches().getLast()))) {
      var ahead = new ArrayList<>(got.aborted());
      var aborting = new HashSet<Long>();
      for (Batch batch : got.batches()) {
        List<AbortedTransaction> begun =
            ahead.stream().filter(it -> it.getFirstOffset() < Chunks.end(batch)).toList();
        ahead.removeAll(begun);
        begun.forEach(it -> assertThat(aborting.add(it.getProducerId())).isTrue());
        ByteString payload = batch.getPayload();
        Kind kind = BatchHeaders.kindOf(payload);
        if (kind == Kind.ABORT) {
          aborting.remove(BatchHeaders.producerId(payload));
        } else if (kind == Kind.PLAIN
            || (kind == Kind.TRANSACTIONAL
                && !aborting.contains(BatchHeaders.producerId(payload)))) {
          String text = payload.toStringUtf8();
          int start = text.lastIndexOf('[');
          keys.add(text.substring(start + 1, text.indexOf(']', start)));
        }
      }
    }
    return keys;
  }

  private Broker.Reading read(Machine through, long offset) {
    Broker.Reading got =
        await(
            through,
            (broker, done) -> {
              if (broker.endOffset(partition) < 0) {
                broker.readCommittedAtLeader(
                    partition, offset, 20_000, ReadMemory.unlimited(), done);
              } else {
                broker.readCommitted(partition, offset, 20_000, ReadMemory.unlimited(), done);
              }
            });
    assertThat(got.status()).isEqualTo(Status.OK);
    return got;
  }

  private Reply call(Request request) {
    return await(leader(), (broker, done) -> broker.call(partition, request, done));
  }

  private <T> T await(Machine through, BiConsumer<Broker, Consumer<T>> request) {
    List<T> answers = send(through, request);
    scenario.runUntil("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  private static <T> List<T> send(Machine through, BiConsumer<Broker, Consumer<T>> request) {
    var answers = new ArrayList<T>();
    through.process().run(() -> request.accept(through.process().broker(), answers::add));
    return answers;
  }
}
