package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One of three clusters is lost, which is more clusters than the simulator has. */
class AbandonIT {
  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void whatIsLostStartsAgainOnNoClusterThatAMoveHasEmptied() throws Exception {
    realm.up("old", 1, "--heap", "256m");
    realm.up("new", 1, "--heap", "256m", "--link", "old");
    realm.up("spare", 1, "--heap", "256m", "--link", "old");
    realm.baton("move", "start", "--from=old", "--to=new");
    realm.baton("move", "wait");
    Map<String, Object> config = Map.of("bootstrap.servers", realm.bootstrap("new"));
    try (Admin admin = Admin.create(config)) {
      admin.createTopics(List.of(new NewTopic("orders", 1, (short) 1))).all().get();
    }
    realm.baton("move", "start", "--from=new", "--to=spare", "--topics", "orders");
    realm.baton("move", "wait");
    realm.local("stop", 3001, "--kill");

    realm.baton("abandon", "spare", "--accept-loss");

    try (Admin admin = Admin.create(config)) {
      var orders = admin.describeTopics(List.of("orders")).allTopicNames().get().get("orders");
      assertThat(orders.partitions().getFirst().replicas()).map(Node::id).containsExactly(2001);
    }
  }
}
