package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.model.TopicSetting;
import dev.baton.sim.client.Workload;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.SharedWrites;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Seeds watch few forks for data races, as that is slow. Here many are. */
class ForkStoriesTest extends Stories {
  @Test
  void noTwoStripesWriteOneObjectWhileClientsWorkThroughRetentionAndAMove() {
    start(Layout.of(3, 3), 6, it -> it.setStripes(2));
    limitRetention(TopicSetting.RETENTION_BYTES, 1);
    var workload = new Workload(scenario.clients());
    workload.start();
    realm.watchForks(0.15);

    scenario.runFor(1_000);
    changeLeader(Change.HANDOFF);
    scenario.runFor(500);
    workload.stop();
    scenario.drain(workload.producers());

    assertThat(realm.trace().counts().get("loop: forks watched for shared writes"))
        .isGreaterThan(100);
  }

  @Test
  void theWatchNamesAnObjectThatTwoStripesWrite() {
    var shared = new PartitionMap<String>();
    var watch = new SharedWrites(() -> List.of(shared));
    watch.beforeFork();
    shared.put(new PartitionId(16, 0), "by the first");
    watch.afterStripe(0);
    watch.afterStripe(1);

    watch.beforeFork();
    shared.put(new PartitionId(16, 1), "by the second");

    assertThatThrownBy(() -> watch.afterStripe(1)).hasMessageContaining("PartitionMap.byPackedId");
  }
}
