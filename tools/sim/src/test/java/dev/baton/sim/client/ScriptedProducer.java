package dev.baton.sim.client;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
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
    while (made.size() <= sequence) {
      made.add(batches.make(1, List.of()));
    }
    Batches.Parcel parcel = made.get(sequence);
    var records = parcel.records().setProducerId(id).setFirstSequence(sequence);
    change.accept(records);
    return scenario.ask(
        through.process(),
        (via, next) ->
            via.call(
                partition,
                parcel.batch(),
                Requests.write(Entry.newBuilder().setRecords(records)),
                reply -> {
                  if (Replies.isOk(reply)) {
                    scenario.clients().checks().placed(parcel.batch(), reply.getOffset());
                  }
                },
                next));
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
