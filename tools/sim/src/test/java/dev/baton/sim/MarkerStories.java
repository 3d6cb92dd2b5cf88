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
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.core.state.Chunks;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The stage of stories that play a transaction's port and its coordinator. */
abstract class MarkerStories extends Stories {
  static final Transaction FIRST = name(1, 0, 0);
  static final Transaction SECOND = name(1, 1, 0);
  static final Transaction OTHER = name(2, 0, 0);

  /** The usual checks know only the batches of simulated clients. */
  void begin(int oldNodes, int newNodes) {
    start(oldNodes, newNodes);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
  }

  /** The realm's own coordinator has never heard of it, and would abort it if it were asked. */
  static Transaction withoutCoordinator(Transaction name) {
    return name.toBuilder().clearId().build();
  }

  static Request produce(Transaction name, int sequence, String key) {
    return produce(batch(withoutCoordinator(name), sequence, "[" + key + "]"));
  }

  static Request produce(Records.Builder batch) {
    return Requests.write(Entry.newBuilder().setRecords(batch));
  }

  void write(Transaction name, int sequence, String key) {
    assertThat(call(produce(name, sequence, key)).getStatus()).isEqualTo(Status.OK);
  }

  void end(Transaction name, boolean commit) {
    assertThat(call(Requests.marker(marker(withoutCoordinator(name), commit))).getStatus())
        .isEqualTo(Status.OK);
  }

  /** The keys that Kafka's Java consumer would give its application. */
  List<String> consume(Machine through, long from) {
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

  Broker.Reading read(Machine through, long offset) {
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

  Reply call(Request request) {
    return await(leader(), (broker, done) -> broker.call(partition, request, done));
  }

  <T> T await(Machine through, BiConsumer<Broker, Consumer<T>> request) {
    List<T> answers = send(through, request);
    scenario.runUntil("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  static <T> List<T> send(Machine through, BiConsumer<Broker, Consumer<T>> request) {
    var answers = new ArrayList<T>();
    through.process().run(() -> request.accept(through.process().broker(), answers::add));
    return answers;
  }
}
