package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Audit;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AuditStoriesTest extends Stories {
  private static final String BLOCK = "/v1/users/block";

  @Test
  void aClientsActionIsMarked() {
    start(3, 0);
    List<Entry> entries = new ArrayList<>();
    realm.addWitness(
        new Witness() {
          @Override
          public void sent(Envelope envelope) {
            Wires.messagesIn(envelope)
                .forEach(it -> entries.addAll(it.getAppend().getEntriesList()));
          }
        });
    var action = OperatorAction.newBuilder().setId(7).setOperator("ann").build();

    scenario.<Reply>insist(
        "record",
        (via, next) ->
            via.ask("audit", (server, done) -> server.broker().audit(action, done), _ -> {}, next),
        Replies::isOk);

    assertThat(entries)
        .filteredOn(entry -> entry.getCatalogChange().hasAction())
        .isNotEmpty()
        .allMatch(entry -> entry.getCatalogChange().getAction().getByClient())
        .allMatch(entry -> entry.getFeatureLevel() == FeatureLevel.FENCES);
  }

  @Test
  void whatWasDoneWhileTheCatalogHadNoQuorumIsRecordedOnceItHas() {
    blockWithNoQuorum();

    assertThat(trailOnceAllAreUp()).containsExactly(BLOCK);
  }

  @Test
  @ExpectedToFail(
      value = "It waits only in the node's memory",
      withExceptions = AssertionError.class)
  void andThoughItsNodeHasRestartedMeanwhile() {
    blockWithNoQuorum().kill();

    assertThat(trailOnceAllAreUp()).containsExactly(BLOCK);
  }

  /** Gives the one node that is up. */
  private Machine blockWithNoQuorum() {
    start(3, 0);
    Machine asked = realm.machines().getFirst();
    realm.allBut(List.of(asked)).forEach(Machine::kill);
    scenario.runFor(5_000);
    var action =
        OperatorAction.newBuilder()
            .setId(7)
            .setRequest(BLOCK)
            .setOutcome(OperatorAction.Outcome.DONE);
    var replies = new ArrayList<Reply>();
    asked.process().run(() -> asked.process().audit().save(action.build(), replies::add));
    scenario.runUntil("the catalog is given up", () -> !replies.isEmpty());
    scenario.runFor(30_000);
    return asked;
  }

  private List<String> trailOnceAllAreUp() {
    realm.machines().forEach(Machine::start);
    scenario.runFor(20_000);
    var trails = new ArrayList<Audit.Trail>();
    Incarnation server = scenario.anyServer();
    server.run(() -> server.audit().list(trails::add));
    scenario.runUntil("the trail is listed", () -> !trails.isEmpty());
    return trails.getFirst().actions().stream().map(Audit.Action::request).toList();
  }
}
