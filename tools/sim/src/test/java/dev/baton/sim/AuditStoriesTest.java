package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditStoriesTest extends Stories {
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
}
