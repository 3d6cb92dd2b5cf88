package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The topic is on the new cluster, and the catalog, which has its retention, on the old. */
class RetentionStoriesTest extends Stories {
  private static final long KEEP_MS = 20_000;

  @BeforeEach
  void moveOnlyTheTopic() {
    start(3, 3);
    limitRetention(TopicSetting.RETENTION_MS, KEEP_MS);
    var move = new MoveRequest(OLD, NEW, List.of("orders"), 0, 0);
    scenario.order("move", (operator, done) -> operator.startMove(move, done));
    awaitOpenOn(NEW);
    awaitRelease();
    assertThat(scenario.route(PartitionId.CATALOG).getLeg().getCluster()).isEqualTo(OLD);
    scenario.write(partition, 5);
  }

  @Test
  void aLeaderThatIsCutFromTheCatalogExpiresNothingByItsOldCopy() {
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    keepForEver();
    scenario.runFor(2 * KEEP_MS);
    realm.heal();
    scenario.runFor(5_000);

    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @Test
  void norDoNodesThatHaveStartedFromTheirOwnCopies() {
    realm.cluster(NEW).forEach(Machine::kill);
    keepForEver();
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    realm.cluster(NEW).forEach(Machine::start);
    scenario.runFor(2 * KEEP_MS);
    realm.heal();
    scenario.runFor(5_000);

    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @Test
  void statusSaysThatRecordsAreKeptUntilTheCatalogIsBack() {
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    scenario.runFor(2 * KEEP_MS);
    assertThat(problems()).anyMatch(it -> it.cause().contains("keeps expired records"));

    realm.heal();
    scenario.runFor(5_000);

    assertThat(scenario.readAll(partition)).isEmpty();
    assertThat(problems()).isEmpty();
  }

  private void keepForEver() {
    var through = realm.cluster(OLD).getFirst().process();
    Topic topic = through.broker().catalog().topic(partition.topic());
    var admin = new TopicAdmin(scenario.clients());
    assertThat(
            scenario.<Reply>ask(
                through,
                (via, next) ->
                    admin.limitRetention(via, topic, TopicSetting.RETENTION_MS, -1, next)))
        .hasValueSatisfying(reply -> assertThat(Replies.isOk(reply)).isTrue());
  }

  private List<RealmStatus.Problem> problems() {
    var answers = new ArrayList<RealmStatus>();
    var server = leader().process();
    server.run(() -> server.operator().status(answers::add));
    scenario.runUntil("the status", () -> !answers.isEmpty());
    return answers.getFirst().problems();
  }
}
