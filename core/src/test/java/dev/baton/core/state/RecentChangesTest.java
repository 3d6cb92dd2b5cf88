package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.MaintenanceChange;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Topic;
import org.junit.jupiter.api.Test;

/** Which changes void the check before a retirement or a decommission. */
class RecentChangesTest {
  private static final CatalogChange RETIRE =
      CatalogChange.newBuilder()
          .setRetire(CatalogChange.Retire.newBuilder().setCluster("old"))
          .build();

  @Test
  void aNewTopicVoidsOnlyTheChecksOfItsOwnNodesAndCluster() {
    assertThat(voids(create("old", 1, 3), assign(1, Duty.REMOVED))).isTrue();
    assertThat(voids(create("old", 1, 3), assign(2, Duty.REMOVED))).isFalse();
    assertThat(voids(create("old", 1, 3), RETIRE)).isTrue();
    assertThat(voids(create("new", 1, 3), RETIRE)).isFalse();
  }

  @Test
  void soDoesANewPartition() {
    var grow = CatalogChange.Grow.newBuilder().addFirstLegs(leg("old", 1));
    CatalogChange change = CatalogChange.newBuilder().setGrowTopic(grow).build();

    assertThat(voids(change, assign(1, Duty.REMOVED))).isTrue();
    assertThat(voids(change, RETIRE)).isTrue();
  }

  @Test
  void onlyAWideTopicVoidsTheCheckThatEnoughNodesStay() {
    assertThat(voids(create("old", 1, 4), assign(2, Duty.LEAVING))).isTrue();
    assertThat(voids(create("old", 1, 3), assign(2, Duty.LEAVING))).isFalse();
  }

  @Test
  void aChangeOfAMoveOrADutyVoidsEveryCheck() {
    var move = CatalogChange.newBuilder().setSetMove(CatalogChange.SetMove.getDefaultInstance());

    assertThat(voids(move.build(), RETIRE)).isTrue();
    assertThat(voids(move.build(), assign(1, Duty.LEAVING))).isTrue();
    assertThat(voids(assign(1, Duty.IN_SERVICE), assign(1, Duty.REMOVED))).isTrue();
  }

  private static boolean voids(CatalogChange change, CatalogChange checked) {
    CatalogContent catalog = CatalogContent.empty();
    catalog.apply(change);
    return catalog
        .recent()
        .mayHaveChanged(RecentChanges.checked(checked), RecentChanges.effectOf(checked), 0);
  }

  private static CatalogChange create(String cluster, int node, int replicas) {
    var topic = Topic.newBuilder().setName("orders").setReplicas(replicas);
    return CatalogChange.newBuilder()
        .setCreateTopic(topic.addFirstLegs(leg(cluster, node)))
        .build();
  }

  private static Leg.Builder leg(String cluster, int node) {
    return Leg.newBuilder().setCluster(cluster).addMembers(Member.newBuilder().setNode(node));
  }

  private static CatalogChange assign(int node, Duty duty) {
    var assign = MaintenanceChange.Assign.newBuilder().addNodes(node).setDuty(duty);
    return CatalogChange.newBuilder()
        .setMaintenance(MaintenanceChange.newBuilder().setAssign(assign).setCheckedVersion(0))
        .build();
  }
}
