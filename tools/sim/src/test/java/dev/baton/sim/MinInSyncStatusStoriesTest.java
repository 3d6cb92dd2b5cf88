package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A topic needs all three members, and the link between two of them is down. */
class MinInSyncStatusStoriesTest extends MaintenanceStories {
  private ScriptedProducer producer;
  private Machine third;

  @BeforeEach
  void cutALink() {
    start(3, 0);
    requireInSync(3);
    producer = new ScriptedProducer(scenario, partition);
    third = leader();
    wires.cut(List.of(follower(0)), List.of(follower(1)));
    scenario.runFor(8_000);
  }

  @Test
  void noNodeCallsItUnavailableWhileItsLeaderReachesBoth() {
    assertThat(producer.send(0, leader()).filter(Replies::isOk)).isPresent();
    assertThat(realm.serving()).map(node -> node.status().unavailable()).containsOnly(0);
  }

  @Test
  void everyNodeCallsItUnavailableWhileAnEndOfTheLinkMustLead() {
    drain(third);
    scenario.runFor(8_000);

    assertThat(producer.send(0, leader()).orElseThrow().getStatus()).isEqualTo(Status.OVERLOADED);
    assertThat(realm.serving()).map(node -> node.status().unavailable()).containsOnly(1);
  }
}
