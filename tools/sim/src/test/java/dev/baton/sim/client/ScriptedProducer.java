package dev.baton.sim.client;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.sim.Scenario;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** An idempotent producer of one-record batches, each sent when and where a story says. */
public final class ScriptedProducer {
  private final Scenario scenario;
  private PartitionId partition;
  private Batches batches;
  private final List<Batches.Parcel> made = new ArrayList<>();
  private final long id;

  public ScriptedProducer(Scenario scenario, PartitionId partition) {
    this.scenario = scenario;
    this.partition = partition;
    batches = new Batches(scenario.clients(), partition, true);
    id = scenario.leader(partition).process().broker().nextProducerId().orElseThrow();
  }

  public long id() {
    return id;
  }

  /** For the batches that it has yet to make. */
  public void setClockAhead(long ms) {
    batches.setClockAhead(ms);
  }

  /** Keeps its id, as a client does whose topic was deleted and created again. */
  public void turnTo(PartitionId successor) {
    partition = successor;
    batches = new Batches(scenario.clients(), successor, true);
    made.clear();
  }

  /** Empty if the client timed out. */
  public Optional<Reply> send(int sequence, Machine through) {
    return send(sequence, through, _ -> {});
  }

  public Optional<Reply> send(int sequence, Machine through, Consumer<Records.Builder> change) {
    return scenario.ask(through.process(), sending(sequence, change));
  }

  /** Sends to the leader, and does not wait for the answer. */
  public void post(int sequence) {
    post(sequence, _ -> {});
  }

  public void post(int sequence, Consumer<Records.Builder> change) {
    Connection leader = scenario.clients().connectTo(scenario.leader(partition).process());
    sending(sequence, change).accept(leader, _ -> {});
  }

  /** Hands the batch to that node without its id, behind those that it was handed before. */
  public void postPlain(int sequence, Machine to, Consumer<Reply> done) {
    Request write = plain(sequence);
    to.process().run(() -> to.process().broker().call(partition, write, done));
  }

  public Request plain(int sequence) {
    return Requests.write(Entry.newBuilder().setRecords(recordsOf(sequence).clearProducerId()));
  }

  /** Asks the leader whether the batch is stored, as a port does that would refuse it. */
  public Optional<Reply> findRetry(int sequence) {
    var find = Request.newBuilder().setFindRetry(recordsOf(sequence).clearPayload()).build();
    return scenario.ask(
        scenario.leader(partition).process(),
        (via, next) -> via.call(partition, "find a retry", find, _ -> {}, next));
  }

  private Records.Builder recordsOf(int sequence) {
    while (made.size() <= sequence) {
      made.add(batches.make(1, List.of()));
    }
    return made.get(sequence).records().setProducerId(id).setFirstSequence(sequence);
  }

  private Scenario.Errand<Reply> sending(int sequence, Consumer<Records.Builder> change) {
    Records.Builder records = recordsOf(sequence);
    Batches.Parcel parcel = made.get(sequence);
    change.accept(records);
    return (via, next) ->
        via.call(
            partition,
            parcel.batch(),
            Requests.write(Entry.newBuilder().setRecords(records)),
            reply -> {
              if (Replies.isOk(reply)
                  && (records.getScheduledCount() == 0 || reply.getOffset() >= 0)) {
                scenario.clients().checks().placed(parcel.batch(), reply.getOffset());
              }
            },
            next);
  }

  /** Sends to the leader, which must acknowledge, and gives the offset. */
  public long store(int sequence) {
    Optional<Reply> reply = send(sequence, scenario.leader(partition));
    return reply
        .filter(Replies::isOk)
        .orElseThrow(() -> new AssertionError("batch " + sequence + " got " + reply))
        .getOffset();
  }
}
