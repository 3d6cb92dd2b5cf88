package dev.baton.groups;

import static dev.baton.groups.Connection.joining;
import static dev.baton.groups.Connection.staying;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka dates each resolution of a regular expression by the wall clock. */
final class RegexClockTest extends RealmFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExpressionFollowsNewTopicsAfterAClockWasAhead(boolean coordinatorChanges) {
    long aheadMs = Duration.ofDays(1).toMillis();
    realm.clock.wallClockStartMs += aheadMs;
    var response =
        client.beat(joining("a").setSubscribedTopicNames(List.of()).setSubscribedTopicRegex("o.*"));
    realm.clock.advance(3_000);
    response = client.beat(staying(response));
    assertThat(response.assignment().topicPartitions()).hasSize(1);

    realm.clock.wallClockStartMs -= aheadMs;
    realm.topic("other", 1);
    if (coordinatorChanges) {
      shard.handOff(realm.two);
      shard.handOff(realm.one);
    }
    realm.clock.advance(11_000);
    response = client.beat(staying(response));
    realm.clock.advance(3_000);

    var assignment = client.beat(staying(response)).assignment();
    assertThat(assignment).isNotNull();
    assertThat(assignment.topicPartitions()).hasSize(2);
  }
}
