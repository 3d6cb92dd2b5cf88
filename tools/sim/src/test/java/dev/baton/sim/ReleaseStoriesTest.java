package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Member;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Earlier members are let go only on a check of every chunk that still stands. */
class ReleaseStoriesTest extends MaintenanceStories {
  private static final int CHUNKS = 7;

  /** The node of each check of our partition, in order, and each copy as a negative. */
  private final List<Integer> steps = new ArrayList<>();

  @Test
  void whenAMemberIsReplacedEveryMemberReadsTheHistoryBack() {
    start(4, 0);
    seat(1, 2, 3);
    writeChunks(2);
    Machine successor = realm.machine(4);
    successor.drive().garbleNext(partition::equals);

    seat(2, 3, successor.id());

    assertThat(count(Event.DIGEST_MISMATCH)).isPositive();
    assertThat(steps.stream().filter(it -> it > 0)).containsOnly(2, 3, successor.id());
  }

  @Test
  void aMemberThatStaysMendsItsCopyBeforeAReplacedOneGoes() {
    start(4, 0);
    seat(1, 2, 3);
    realm.machine(leader().id() == 2 ? 3 : 2).drive().garbleNext(partition::equals);
    writeChunks(2);
    assertThat(count(Event.DIGEST_MISMATCH)).isZero();

    seat(2, 3, 4);

    assertThat(count(Event.DIGEST_MISMATCH)).isPositive();
  }

  @Test
  void theOnlyGoodCopyOfABatchGoesOnlyOnceItsSuccessorHasIt() {
    start(4, 0);
    seat(1, 2, 3);
    List<Machine> staying =
        members().stream().filter(it -> it.id() != route().getLeader()).toList();
    staying.forEach(it -> it.drive().garbleNext(partition::equals));
    writeChunks(2);
    Machine leaving = leader();
    long digest = digestOn(leaving);
    staying.forEach(it -> assertThat(digestOn(it)).isNotEqualTo(digest));

    seat(staying.getFirst().id(), staying.getLast().id(), 4);

    assertThat(Routes.names(route(), leaving.id())).isFalse();
    assertThat(digestOn(realm.machine(4))).isEqualTo(digest);
  }

  @Test
  void theMembersThatStayReadItBackIfMoreLeaveThanCome() {
    start(4, 0);
    seat(1, 2, 3, 4);
    writeChunks(2);

    seat(1, 2, 3);

    assertThat(steps).contains(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongCopyIsCheckedAsItGoesAndEachChunkOnce(boolean copyFirst) {
    start(3, 3);
    writeChunks(CHUNKS);
    long bytes = readFrom(leader()).stream().mapToLong(it -> it.getPayload().size()).sum();
    var request =
        new MoveRequest(
            OLD, NEW, List.of("orders"), List.of(), 0, bytes / 8, 0, copyFirst, false, List.of());
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    awaitOpenOn(NEW);
    awaitRelease();

    for (Machine member : members()) {
      assertThat(steps.indexOf(member.id())).isBetween(0, steps.lastIndexOf(-member.id()));
      // The last chunk is still open for a copy that comes first.
      assertThat(Collections.frequency(steps, member.id())).isEqualTo(CHUNKS + (copyFirst ? 1 : 0));
      assertThat(steps.indexOf(-member.id()))
          .as("the first copy of a node, against the last of its leader")
          .isLessThan(copyFirst ? steps.size() : steps.lastIndexOf(-leader().id()));
    }
  }

  @Test
  void aMemberThatFindsAHoleTakesItsReportBack() {
    start(3, 3);
    scenario.write(partition, 10);
    Wires.Mend slow =
        wires.alter(
            (from, _, it) -> isOurs(it) && it.hasHistoryHeld() && from == follower(0).id(),
            it -> it.toBuilder().clearKind().build());
    scenario.startMove(OLD, NEW);
    awaitOpenOn(NEW);
    scenario.runFor(3_000);
    Incarnation damaged = follower(1).process();
    forbidCopies(follower(1));

    damaged.run(() -> damaged.store().remove(partition, 0, route().getSealOffset()));
    resetLinkToLeader(follower(1));
    scenario.runFor(1_000);
    slow.mend();
    resetLinkToLeader(follower(0));
    scenario.runFor(2_000);

    assertThat(route().getUnreleased()).isTrue();
    allowCopies(follower(1));
    awaitRelease();
  }

  /** A chunk is closed once it has lasted an eighth of the retention. */
  private void writeChunks(int chunks) {
    limitRetention(TopicSetting.RETENTION_MS, 24_000);
    for (int i = 0; i < chunks; i++) {
      scenario.write(partition, 3);
      scenario.runFor(i < chunks - 1 ? 3_100 : 0);
    }
    limitRetention(TopicSetting.RETENTION_MS, 3_600_000);
    realm.addWitness(
        new Witness() {
          @Override
          public void on(Member at, Event event, PartitionId which) {
            if (which.equals(partition) && event == Event.COPY_CHECKED) {
              steps.add(at.getNode());
            } else if (which.equals(partition) && event == Event.HISTORY_COPIED) {
              steps.add(-at.getNode());
            }
          }
        });
  }

  private long digestOn(Machine machine) {
    long end = bounds(leader()).orElseThrow().getOffset();
    var digests = new ArrayList<Long>();
    Incarnation process = machine.process();
    process.run(() -> process.store().digest(partition, 0, end, digests::add));
    scenario.runUntil("it is read", () -> !digests.isEmpty());
    return digests.getFirst();
  }

  private void seat(Integer... nodes) {
    reassign(IntStream.of(0), List.of(nodes));
    scenario.runUntil(
        "they are seated", () -> Set.copyOf(Routes.nodes(route().getLeg())).equals(Set.of(nodes)));
    awaitRelease();
  }

  /** The member then looks at its history again, and reports. */
  private void resetLinkToLeader(Machine member) {
    wires.reset(member, member.process().member(), leader());
  }
}
