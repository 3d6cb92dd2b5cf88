package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Inspection;
import dev.baton.core.api.Inspection.Depth;
import dev.baton.core.api.MoveCounts;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a wave takes, what going back returns, and whether the operator is told the truth. */
class WaveStoriesTest extends OperatorStories {
  @Test
  void goingBackUndoesOnlyTheLatestWave() {
    start(3, 3, 40);
    finish(start(share(10)));
    List<String> first = moved();
    finish(start(share(50)));
    int second = moved().size() - first.size();

    assertThat(planBack().partitions()).isEqualTo(second).isPositive();
    finish(back());
    assertThat(moved()).isEqualTo(first).isNotEmpty();
    finish(back());
    assertThat(moved()).isEqualTo(first);
  }

  @Test
  void undoingTheLastWaveReturnsTheTopicsBornInItAndLeavesTheClusterInUse() {
    start(3, 3, 20);
    finish(start(share(25)));
    List<String> first = moved();
    finish(start(share(0)));
    scenario.createTopic("late", 2);

    finish(back());

    assertThat(moved()).isEqualTo(first);
    assertThat(scenario.route(PartitionId.CATALOG).getLeg().getCluster()).isEqualTo(OLD);
    assertThat(retire(NEW).getReason()).contains("first move everything away");
    finish(start(new MoveRequest(NEW, OLD, List.of(), 0, 0)));
    assertThat(moved()).isEmpty();
  }

  @Test
  void undoingAReturnSendsOutOnlyWhatHadBeenOut() {
    start(3, 3, 20);
    finish(start(share(25)));
    List<String> out = moved();
    finish(start(new MoveRequest(NEW, OLD, List.of(), 0, 0)));

    finish(back());

    assertThat(moved()).isEqualTo(out);
  }

  @Test
  void theWayBackSaysWhatItWillCopyAndDoesNotOverfillTheSource() {
    start(3, 3);
    scenario.write(partition, 20);
    finish(start(share(0)));
    scenario.runFor(1_000);
    long bytes = bytesOfOurPartition();

    assertThat(planBack().replicaBytes()).isEqualTo(3 * bytes);
    assertThat(status().wayBack().bytesToCopy()).isEqualTo(3 * bytes);
    realm.machine(2).process().reportDiskSpace(1, 1_000_000);
    assertThat(back().getReason()).contains("node 2 needs", "--accept disk");
  }

  @Test
  void replicasAreGivenUpOnlyKnowinglyAndStatusAndRetireSaySo() {
    start(1, 3);
    partition = createTopicOfThreeReplicas();
    finish(start(share(0)));
    scenario.recover();
    assertThat(realm.machine(1).process().status().degraded()).isZero();

    assertThat(back().getReason()).contains("would lose replicas", "--accept replication");
    finish(back(Risk.REPLICATION));

    assertThat(realm.machine(1).process().status().problems())
        .map(it -> it.partition() + ": " + it.cause() + "; " + it.remedy())
        .containsExactly(
            "orders-0: it has 1 of the 3 replicas that new keeps; add nodes to old",
            "billing-0: it has 1 of the 3 replicas that its topic needs; add nodes to old");
    assertThat(retire(NEW).getReason()).contains("have lost replicas", "--accept replication");
    scenario.runUntil("it retires", () -> Replies.isOk(retire(NEW, Risk.REPLICATION)));
  }

  @Test
  void aNameThatMatchesNoTopicIsRefusedAmongOthersThatDo() {
    start(3, 3);
    List<String> names = List.of("orders", "biling");
    var typo = new MoveRequest(OLD, NEW, names, 0, 0);
    var verify = new Inspection.Request(1, 0, Depth.ALL, names, 0);

    assertThat(
            List.<Reply>of(
                start(typo),
                start(allBut("biling")),
                ask((operator, failed) -> operator.planMove(typo, _ -> {}, failed)),
                ask((operator, failed) -> operator.inspect(verify, _ -> {}, failed))))
        .map(Reply::getReason)
        .containsOnly("no topic matches [biling]");
  }

  @Test
  void aPlanListsItsWaveAndTheStatusCountsTheSame() {
    start(3, 3, 4);
    scenario.write(partition, 5);
    scenario.createTopic("billing", 3);

    MovePlan plan = plan(allBut("bill*"));
    assertThat(plan.topics())
        .containsExactly(
            new MovePlan.TopicShare("orders", List.of(0, 1, 2, 3), 4, bytesOfOurPartition()));
    finish(start(allBut("bill*")));
    assertThat(moved()).hasSize(4).allMatch(name -> name.startsWith("orders"));
    assertThat(status().counts()).isEqualTo(plan.counts()).isEqualTo(new MoveCounts(4, 0, 0));

    plan = plan(share(0));
    finish(start(share(0)));
    assertThat(status().counts()).isEqualTo(plan.counts()).isEqualTo(new MoveCounts(3, 33, 4));
  }

  @Test
  void aNodeWithNoLeaseIsNotCalledServing() {
    start(3, 0);
    Incarnation lapsed = leader().process();
    lapsed.run(() -> lapsed.broker().setLeaseLapsed(true));
    scenario.runFor(500);

    RealmStatus status = follower(0).process().status();
    assertThat(status.clusters().getFirst().nodes())
        .filteredOn(node -> !node.stage().equals("serving"))
        .map(node -> node.id() + " " + node.stage())
        .containsExactly(lapsed.id() + " lapsed");
    assertThat(status.unavailable()).isEqualTo(1);
  }

  @Test
  void aNodeThatIsLeftAloneIsNotCalledTheController() {
    start(3, 0);
    Machine controller = scenario.leader(PartitionId.control(OLD));
    realm.allBut(List.of(controller)).forEach(Machine::kill);
    scenario.runFor(2_000);

    assertThat(controller.process().status().clusters().getFirst().controller()).isZero();
  }

  private PartitionId createTopicOfThreeReplicas() {
    Incarnation server = realm.machine(1).process();
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>ask(server, (via, next) -> admin.create(via, "billing", 1, 3, next));
    return scenario.createTopic("billing", 1);
  }

  private MovePlan plan(MoveRequest request) {
    return ask((operator, done) -> operator.planMove(request, done, _ -> {}));
  }

  private static MoveRequest share(int percent) {
    return new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, percent, false, false, List.of());
  }

  private static MoveRequest allBut(String glob) {
    return new MoveRequest(OLD, NEW, List.of(), List.of(glob), 0, 0, 0, false, false, List.of());
  }
}
