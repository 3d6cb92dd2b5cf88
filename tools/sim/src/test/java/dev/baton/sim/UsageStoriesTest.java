package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Usage;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Batch;
import dev.baton.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What metrics say of a topic while its leader changes and its records expire. */
class UsageStoriesTest extends Stories {
  @ParameterizedTest
  @EnumSource
  void eachByteIsCountedByOneLeader(Change change) {
    start(3, 3);
    scenario.write(partition, 10);
    List<Usage.Topic> before = members().stream().flatMap(node -> topics(node).stream()).toList();
    assertThat(before).containsExactly(new Usage.Topic("orders", storedBytes(), storedBytes()));

    changeLeader(change);
    scenario.write(partition, 5);

    long added = storedBytes() - before.getFirst().bytes();
    assertThat(topics(leader())).containsExactly(new Usage.Topic("orders", storedBytes(), added));
  }

  @Test
  void whatExpiresLeavesTheSizeButStaysWritten() {
    start(3, 3);
    scenario.write(partition, 10);
    long written = storedBytes();
    limitRetention(TopicSetting.RETENTION_MS, 1_000);
    scenario.runFor(3_000);

    assertThat(topics(leader())).containsExactly(new Usage.Topic("orders", 0, written));
  }

  private long storedBytes() {
    return scenario.readAll(partition).stream()
        .map(Batch::getPayload)
        .mapToLong(payload -> payload.size())
        .sum();
  }

  private List<Usage.Topic> topics(Machine node) {
    Usage usage =
        scenario
            .<Usage>ask(
                node.process(),
                (via, next) ->
                    via.ask(
                        "usage",
                        (server, done) -> server.metricsSource().usage(done),
                        _ -> {},
                        next))
            .orElseThrow();
    return List.copyOf(usage.topics());
  }
}
