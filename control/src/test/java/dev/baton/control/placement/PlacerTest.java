package dev.baton.control.placement;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacerTest {
  private final TestRealm realm = new TestRealm();

  @Property(tries = 50)
  void spreadsEveryLegOverZonesAndEachZonesSeatsOverItsNodes(
      @ForAll @Size(min = 3, max = 9) List<@IntRange(max = 3) Integer> zones) {
    Placer placer = placer(new TestRealm(), zones);
    for (int partition = 0; partition < 40; partition++) {
      List<Integer> nodes = Routes.nodes(requireNonNull(placer.firstLeg(3, Samples::member)));
      assertThat(nodes).hasSize(3).doesNotHaveDuplicates();
      assertThat(nodes.stream().map(node -> zones.get(node - 1)).distinct())
          .hasSize(Math.min(3, Set.copyOf(zones).size()));
    }
    for (int zone : zones) {
      var seats =
          IntStream.rangeClosed(1, zones.size())
              .filter(node -> zones.get(node - 1) == zone)
              .map(placer::seats)
              .summaryStatistics();
      // Only among even zones does it give up some balance, for a choice of peers.
      assertThat(seats.getMax() - seats.getMin())
          .isLessThanOrEqualTo(placer.spread().areZonesEven() ? 3 : 1);
    }
  }

  @Test
  void sharesLeadersEvenly() {
    Placer placer = placer(realm, List.of(0, 1, 2));
    IntStream.range(0, 30).forEach(_ -> placer.firstLeg(3, Samples::member));

    assertThat(IntStream.of(1, 2, 3).map(placer::leads)).containsOnly(10);
  }

  @Test
  void creationsThatCannotSeeEachOtherDoNotAllFillTheSameNodes() {
    List<Integer> zones = List.of(0, 1, 2, 0, 1, 2);
    Placer placer = placer(realm, zones);
    IntStream.range(0, 100).forEach(_ -> placer.seat(List.of(1, 2, 3), 1));
    placer.dealEvenly();

    List<Leg> legs =
        IntStream.range(0, 60)
            .mapToObj(_ -> requireNonNull(placer.firstLeg(3, Samples::member)))
            .toList();

    assertThat(Routes.nodes(legs.getFirst())).containsExactlyInAnyOrder(4, 5, 6);
    assertThat(legs.stream().collect(groupingBy(leg -> leg.getMembers(0), counting())).values())
        .hasSize(zones.size())
        .allMatch(leads -> Math.abs(leads - 10) <= 1);
  }

  @Test
  void aNodeSharesItsPartitionsEvenlyWithAllNodesOfTheOtherZones() {
    Placer placer = placer(realm, List.of(0, 1, 2, 0, 1, 2));
    placer.dealEvenly();

    var shared =
        IntStream.range(0, 120)
            .mapToObj(_ -> Routes.nodes(requireNonNull(placer.firstLeg(3, Samples::member))))
            .filter(nodes -> nodes.contains(1))
            .flatMap(List::stream)
            .filter(node -> node != 1)
            .collect(groupingBy(node -> node, counting()));

    assertThat(shared).containsOnlyKeys(2, 3, 5, 6);
    assertThat(shared.values()).allMatch(count -> Math.abs(count - 30) <= 2);
  }

  /** Either follower is as likely to inherit a lead, so a peer gains half of what it follows. */
  @ParameterizedTest
  @CsvSource({"12, 3", "30, 3", "20, 1", "20, 4"})
  void inALargeClusterEachNodeHasEightPeersAndNoneWouldInheritMuchOverAnEighth(
      int size, int zones) {
    Placer placer = placer(realm, IntStream.range(0, size).mapToObj(it -> it % zones).toList());
    placer.dealEvenly();

    List<List<Integer>> legs =
        IntStream.range(0, 400 * size)
            .mapToObj(_ -> Routes.nodes(requireNonNull(placer.firstLeg(3, Samples::member))))
            .toList();

    for (int node : IntStream.rangeClosed(1, size).toArray()) {
      assertThat(legs.stream().filter(it -> it.contains(node)).flatMap(List::stream).distinct())
          .hasSize(1 + 8);
      var followed =
          legs.stream()
              .filter(nodes -> nodes.getFirst() == node)
              .flatMap(nodes -> nodes.stream().skip(1))
              .collect(groupingBy(peer -> peer, counting()));
      assertThat(followed.values()).allMatch(count -> count / 2.0 <= 0.15 * 400);
      assertThat(legs.stream().filter(it -> it.getFirst() == node)).hasSizeBetween(398, 402);
    }
  }

  @Test
  void doesNotDoubleUpInOneZoneWhileAnotherIsDown() {
    Placer placer = placer(realm, List.of(0, 1, 2, 0, 1));

    assertThat(placer.choose(3, List.of(1, 2), List.of(), node -> node != 3)).containsExactly(1, 2);
    assertThat(placer.spread().mayReplace(List.of(1, 2, 3), 3, 4)).isFalse();
    assertThat(placer.spread().mayReplace(List.of(1, 2, 3), 1, 4)).isTrue();
  }

  @Test
  void prefersAnotherHostAndThenANodeThatHoldsTheHistory() {
    TestNode first = realm.start(Samples.node(1, ""));
    realm.start(Samples.node(2, "").setHost("host1"));
    realm.start(Samples.node(3, ""));
    realm.start(Samples.node(4, ""));
    realm.settle();

    assertThat(
            new Placer(Samples.CLUSTER, first.host.directory())
                .choose(2, List.of(1), List.of(2, 4), _ -> true))
        .containsExactly(1, 4);
  }

  @Test
  void aFirstLegNeedsAMajorityUpAndNamesTheRestWithNoIdentity() {
    Placer placer = placer(realm, List.of(0, 1, 2));
    realm.stop(3);
    realm.settle();

    assertThat(placer.firstLeg(3, node -> node == 1 ? Samples.member(node) : null)).isNull();
    assertThat(
            requireNonNull(placer.firstLeg(3, node -> node == 3 ? null : Samples.member(node)))
                .getMembersList())
        .containsExactly(
            Samples.member(1), Samples.member(2), Member.newBuilder().setNode(3).build());
  }

  @Test
  void raisesTheReplicationFactorToThreeAndTheCatalogsToFive() {
    Placer placer = placer(realm, List.of(0, 1, 2, 0, 1, 2));

    assertThat(placer.replicas(Samples.PARTITION, 1)).isEqualTo(3);
    assertThat(placer.replicas(Samples.PARTITION, 4)).isEqualTo(4);
    assertThat(placer.replicas(PartitionId.CATALOG, 0)).isEqualTo(5);
  }

  /** Starts a node in each of the zones, with ids from 1. */
  private static Placer placer(TestRealm realm, List<Integer> zones) {
    List<TestNode> nodes =
        IntStream.range(0, zones.size())
            .mapToObj(i -> realm.start(Samples.node(i + 1, "zone" + zones.get(i))))
            .toList();
    realm.settle();
    return new Placer(Samples.CLUSTER, nodes.getFirst().host.directory());
  }
}
