package dev.baton.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteTableTest {
  private static final int NODES = 10;
  private static final int PARTITIONS = 20_000;

  private final TestRealm realm = new TestRealm();
  private final List<TestNode> nodes =
      IntStream.rangeClosed(1, NODES).mapToObj(realm::start).toList();

  @Test
  void linksThatAreResetTogetherGetTheirRoutesInTurnAndOnce() {
    realm.settle();
    RouteTable routes = nodes.getFirst().host.routes();
    IntStream.range(0, PARTITIONS).forEach(index -> routes.offer(route(index)));
    List<TestNode> others = nodes.subList(1, NODES);

    others.forEach(node -> routes.onReset(node.host.node()));
    others.forEach(node -> routes.onReset(node.host.node()));

    realm.scheduler.runFor(100);
    assertThat(others).filteredOn(node -> routesTold(node) > 0).hasSizeBetween(1, NODES / 2);
    realm.settle();
    assertThat(others).allMatch(node -> routesTold(node) == PARTITIONS / NODES);
  }

  @Test
  void aMovesNewsGoesAtOnceToThoseThatTakePartAndToTheRestInABatch() {
    List<TestNode> crowd = IntStream.rangeClosed(NODES + 1, 60).mapToObj(realm::start).toList();
    realm.scheduler.runFor(5_000);
    Route sealed =
        route(0).toBuilder()
            .setOpen(false)
            .setLeg(Leg.newBuilder().setCluster("new").addMembers(Member.newBuilder().setNode(1)))
            .addFormer(Seats.newBuilder().setCluster("old").addNodes(2))
            .build();

    nodes.getFirst().host.routes().announce(sealed, sealed.toBuilder().setOpen(true).build());

    realm.scheduler.runFor(50);
    assertThat(routesTold(nodes.get(1))).isOne();
    assertThat(crowd).allMatch(node -> routesTold(node) == 0);
    realm.scheduler.runFor(100);
    assertThat(crowd).allMatch(node -> routesTold(node) == 1);
  }

  @Test
  void anEarlierRouteNeitherReplacesALaterOneNorReachesAListener() {
    RouteTable routes = nodes.getFirst().host.routes();
    var heard = new ArrayList<Route>();
    routes.onChange(heard::add);
    Route later = route(0).toBuilder().setVersion(2).build();

    routes.offer(later);
    routes.offer(later.toBuilder().setVersion(1).build());

    assertThat(routes.all()).containsExactly(later);
    assertThat(heard).containsExactly(later);
  }

  private static long routesTold(TestNode node) {
    return node.received.stream().filter(PeerMessage::hasRoute).count();
  }

  private static Route route(int index) {
    return Route.newBuilder()
        .setPartition(new PartitionId(PartitionId.FIRST_USER_TOPIC, index).packed())
        .setLeader(1 + index % NODES)
        .setOpen(true)
        .build();
  }
}
