package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Garbling;
import dev.baton.sim.world.Machine;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Payloads that go wrong in a node's memory, where no link's checksum can tell. */
class BadMemoryStoriesTest extends Stories {
  @Test
  void aLeaderRefusesABatchThatReachedItDamaged() {
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);

    assertThat(producer.send(0, follower(0), BadMemoryStoriesTest::garble))
        .map(Reply::getStatus)
        .contains(Status.OVERLOADED);

    assertThat(producer.store(0)).isZero();
    assertEveryMemberHasIntact(1);
  }

  @Test
  void aFollowerThatAQuorumNeedsIsSentADamagedEntryAgain() {
    start(3, 0);
    Machine absent = follower(0);
    Machine victim = follower(1);
    absent.kill();
    var left = new AtomicInteger(3);
    wires.alter(
        (_, to, message) -> to == victim.id() && hasRecords(message) && left.getAndDecrement() > 0,
        BadMemoryStoriesTest::garble);

    scenario.write(partition, 1);

    assertThat(count(Event.DAMAGE_REFUSED)).isEqualTo(3);
    assertThat(readFrom(victim)).hasSize(1).noneMatch(Garbling::isGarbled);
  }

  @Test
  void aScheduledMessageThatKeepsReachingAFollowerDamagedDoesNotSpreadOnceItLeads() {
    start(3, 0);
    // The leader and its heir succeed each other, so the third member never leads.
    deposeAndResume();
    Machine victim = leader();
    deposeAndResume();
    wires.alter(
        (_, to, message) -> to == victim.id() && hasRecords(message), BadMemoryStoriesTest::garble);
    scenario.schedule(partition, List.of(20_000L));
    scenario.runFor(1_000);
    deposeAndResume();
    assertThat(leader()).isSameAs(victim);

    scenario.runFor(20_000);

    assertThat(count(Event.DAMAGE_REFUSED)).isPositive();
    assertEveryMemberHasIntact(1);
  }

  private void deposeAndResume() {
    depose(Machine::pause).resume();
    scenario.runFor(500);
  }

  private void assertEveryMemberHasIntact(int batches) {
    scenario.runFor(1_000);
    assertThat(members())
        .allSatisfy(it -> assertThat(readFrom(it)).hasSize(batches).noneMatch(Garbling::isGarbled));
  }

  private boolean hasRecords(PeerMessage message) {
    return isOurs(message) && appending(Entry::hasRecords).test(message);
  }

  private static PeerMessage garble(PeerMessage message) {
    PeerMessage.Builder damaged = message.toBuilder();
    damaged.getAppendBuilder().getEntriesBuilderList().stream()
        .filter(Entry.Builder::hasRecords)
        .forEach(entry -> garble(entry.getRecordsBuilder()));
    return damaged.build();
  }

  private static Records.Builder garble(Records.Builder records) {
    records
        .getScheduledBuilderList()
        .forEach(it -> it.setPayload(Garbling.garble(it.getPayload())));
    return records.getPayload().isEmpty()
        ? records
        : records.setPayload(Garbling.garble(records.getPayload()));
  }
}
