package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.model.StaleReads;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.sim.world.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A deletion is acknowledged once no other node may serve the records. */
class DeletedRecordsStoriesTest extends Stories {
  @BeforeEach
  void begin() {
    start(3, 0);
    scenario.write(partition, 5);
    scenario.runFor(3_000);
  }

  @Test
  void itWaitsForNobodyWhileOnlyTheLeaderServes() {
    long sinceMs = realm.wallClockMs();

    assertThat(deletedAtMs() - sinceMs).isLessThan(100);
  }

  @Test
  void itOutlastsTheLeaseOfAFollowerThatHearsNothingOfIt() {
    Machine reader = follower(0);
    long askedAtMs = realm.wallClockMs();
    var question = Request.Barrier.newBuilder().setReadReplica(reader.id());
    callLeader(Request.newBuilder().setBarrier(question).build());
    isolate(reader);

    assertThat(deletedAtMs() - askedAtMs).isGreaterThanOrEqualTo(StaleReads.FOLLOWER_MS);
  }

  @Test
  void itOutlastsAnyLeaseThatAFormerLeaderGave() {
    depose(Machine::kill);
    long sinceMs = realm.wallClockMs();

    assertThat(deletedAtMs() - sinceMs).isGreaterThanOrEqualTo(StaleReads.FOLLOWER_MS);
  }

  private long deletedAtMs() {
    assertThat(
            scenario.<Reply>ask(
                leader().process(), (via, next) -> errands.trim(via, partition, 1, next)))
        .get()
        .matches(Replies::isOk);
    return realm.wallClockMs();
  }
}
