package dev.baton.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Topic;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class BalancerTest {
  private static final long SETTLED_MS = 6_000;
  private static final long WARM_MS = 16_000;

  /** Nodes in three zones, and partitions that all start on the first three, led by node 1. */
  private static final class Bed {
    final TestRealm realm = new TestRealm();
    final List<TestNode> nodes = new ArrayList<>();
    final Map<PartitionId, Route> routes = new TreeMap<>();

    /** It is of another cluster, so that every plan crosses the network and can be seen there. */
    final TestNode controller = realm.start(Samples.node(99, "").setCluster("other"));

    Bed(int size, int partitions) {
      IntStream.rangeClosed(1, size).forEach(this::start);
      for (int index = 0; index < partitions; index++) {
        var id = new PartitionId(PartitionId.FIRST_USER_TOPIC, index);
        routes.put(id, Routes.first(id, Samples.leg(1, Samples.CLUSTER, List.of(1, 2, 3))));
      }
      realm.scheduler.runFor(WARM_MS);
    }

    void start(int node) {
      nodes.add(realm.start(Samples.node(node, "zone" + node % 3)));
    }

    Placer placer() {
      var placer = new Placer(Samples.CLUSTER, controller.host.directory());
      routes.values().forEach(placer::count);
      return placer;
    }

    /** Runs one round, carries out its plans at once, and returns how many there were. */
    int balance() {
      routes.values().forEach(controller.host.routes()::offer);
      List<Survey.Item> items =
          routes.values().stream()
              .map(
                  route ->
                      new Survey.Item(Routes.partition(route), Topic.getDefaultInstance(), route))
              .toList();
      var queue =
          new HandoffQueue(
              controller.host, new PlacementClient(controller.calls, _ -> {}), () -> {});
      var balancer = new Balancer(controller.host, queue);
      Placer placer = placer();
      balancer.begin(Balancer.Scope.EVERYTHING, 0, placer);
      do {
        items.forEach(item -> balancer.consider(item, placer));
      } while (balancer.beginNextPass(placer));
      realm.scheduler.runFor(10);
      // As the controller does, or this queue would send its old proposals in later rounds.
      queue.withdrawAll();
      List<PeerMessage> plans = nodes.stream().flatMap(node -> node.received.stream()).toList();
      nodes.forEach(node -> node.received.clear());
      for (PeerMessage plan : plans) {
        var id = PartitionId.unpack(plan.getPartition());
        Seats target = plan.getCall().getRequest().getWrite().getPlan().getTarget();
        routes.put(
            id, Routes.first(id, Samples.leg(1, target.getCluster(), target.getNodesList())));
      }
      return plans.size();
    }
  }

  @Property(tries = 30)
  void comesToAnEndWithZonesKeptAndLoadsEven(
      @ForAll @IntRange(min = 3, max = 9) int size,
      @ForAll @IntRange(min = 1, max = 90) int partitions) {
    var bed = new Bed(size, partitions);
    int handoffs = 0;
    for (int plans = bed.balance(); plans > 0; plans = bed.balance()) {
      handoffs += plans;
      assertThat(handoffs).isLessThanOrEqualTo(5 * partitions);
    }

    Placer placer = bed.placer();
    for (Route route : bed.routes.values()) {
      List<Integer> members = Routes.nodes(route.getLeg());
      assertThat(members).extracting(node -> node % 3).containsExactlyInAnyOrder(0, 1, 2);
      members.forEach(member -> assertClose(placer.leads(route.getLeader()), placer.leads(member)));
    }
    for (int node = 4; node <= size; node++) {
      assertClose(placer.seats(node), placer.seats(node - 3));
      assertClose(placer.seats(node - 3), placer.seats(node));
    }
  }

  @Test
  void aNodeThatHasJustComeUpIsGivenNothingYet() {
    var bed = new Bed(3, 6);
    bed.start(4);
    bed.realm.settle();
    bed.balance();
    assertThat(bed.placer().seats(4)).isZero();

    bed.realm.scheduler.runFor(SETTLED_MS);
    while (bed.balance() > 0) {
      assertThat(bed.placer().seats(4)).isLessThanOrEqualTo(3);
    }
    assertThat(bed.placer().seats(4)).isEqualTo(3);
  }

  @Test
  void aPartitionWithAMemberDownIsLeftToRepair() {
    var bed = new Bed(6, 12);
    bed.realm.stop(3);
    bed.realm.settle();

    assertThat(bed.balance()).isZero();
  }

  private static void assertClose(int heavy, int light) {
    assertThat(heavy - light).isLessThanOrEqualTo(1 + heavy / 10);
  }
}
