package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.sim.world.Cpu;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of three nodes goes away and returns, with more partitions than fit in a turn of a loop. */
class OutageStoriesTest extends MaintenanceStories {
  private static final int PARTITIONS = 1_800;

  /** The windows of two nodes, and the internal partitions, which go round them. */
  private static final int MOST_UNDER_WAY = 2 * 128 + PartitionId.GROUP_SHARDS + 2;

  private Machine away;
  private Machine stays;

  @BeforeEach
  void startCrowded() {
    start(Layout.wide(3, 0), PARTITIONS);
    scenario.runFor(2_000);
    away = leader();
    stays = follower(0);
  }

  @Test
  void theBusyPartitionsOfADeadLeaderAreAmongTheFirstToHaveAnother() {
    List<PartitionId> led =
        all().stream().filter(it -> routeOf(it).getLeader() == away.id()).toList();
    List<PartitionId> busy =
        IntStream.range(0, 10).mapToObj(i -> led.get(i * led.size() / 10)).toList();
    busy.forEach(it -> scenario.write(it, 1));
    scenario.runFor(1_000);
    var elected = new ArrayList<PartitionId>();
    whenLeading(elected::add);

    realm.machines().forEach(it -> it.limitCpu(new Cpu(50, 100)));
    away.kill();
    scenario.runFor(2_000);

    assertThat(elected).containsAll(led);
    // One that misses its heir's first window leads the second, and the other heir may be ahead.
    assertThat(busy.stream().map(elected::indexOf)).allMatch(place -> place < MOST_UNDER_WAY + 128);
  }

  @Test
  void onlyAFewElectionsAreUnderWayAtATime() {
    Set<Long> begun = new HashSet<>();
    realm.addWitness(
        new Witness() {
          @Override
          public void sent(Envelope envelope) {
            Wires.messagesIn(envelope).stream()
                .filter(PeerMessage::hasVoteRequest)
                .forEach(it -> begun.add(it.getPartition()));
          }
        });
    wires.stall(List.of(stays, follower(1)), List.of(stays, follower(1)), 300);

    away.kill();
    scenario.runFor(250);

    assertThat(begun.size()).isBetween(1, MOST_UNDER_WAY);
  }

  @Test
  void aRestartRenewsAFewLegsAtATimeAndSoonAllOfThem() {
    away.kill();
    scenario.runFor(1_000);
    long before = count(Event.RENEWED);
    var begun = new AtomicLong();
    var mostUnderWay = new AtomicLong();
    whenLeading(
        _ -> {
          long underWay = count(Event.RENEWED) - before - begun.getAndIncrement();
          mostUnderWay.accumulateAndGet(underWay, Math::max);
        });

    away.start();
    realm.allBut(List.of(away)).forEach(it -> it.limitCpu(new Cpu(100, 100)));
    scenario.runFor(6_000);

    assertThat(all())
        .allMatch(it -> routeOf(it).getLeg().getMembersList().contains(away.process().member()));
    assertThat(mostUnderWay).hasValueBetween(1, MOST_UNDER_WAY);
  }

  private void whenLeading(Consumer<PartitionId> action) {
    realm.addWitness(
        new Witness() {
          @Override
          public void leading(Member by, PartitionId id, long leg, long term) {
            action.accept(id);
          }
        });
  }

  private List<PartitionId> all() {
    return IntStream.range(0, PARTITIONS)
        .mapToObj(i -> new PartitionId(partition.topic(), i))
        .toList();
  }

  private Route routeOf(PartitionId id) {
    return stays.process().broker().route(id);
  }
}
