package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.listOffsets;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A kafkajs consumer has waited at offset 1, with no commit, and a record has come since. */
class RejoinTest extends OnFakeRealm {
  private RawClient consumer;

  @BeforeEach
  void waitAtTheEnd() throws IOException {
    realm.leadGroupsAt(1);
    write(client, 0, batch(1));
    consumer = new RawClient(realm.old, "app");
    consumer.call(fetch(1).setMaxWaitMs(700), 11, FetchResponseData.class);
    write(client, 0, batch(1));
  }

  @AfterEach
  void hangUp() throws IOException {
    consumer.close();
  }

  @Test
  void itGoesOnFromItsPlaceWhenItsCoordinatorHasMoved() throws IOException {
    assertThat(end(realm.old, "app", IsolationLevel.READ_COMMITTED)).as("no move").isEqualTo(2);

    realm.moveGroups();

    assertThat(end(realm.old, "app", IsolationLevel.READ_COMMITTED)).isOne();
    assertThat(end(realm.old, "app", IsolationLevel.READ_UNCOMMITTED)).isEqualTo(2);
    assertThat(end(realm.old, "other", IsolationLevel.READ_COMMITTED)).isEqualTo(2);
  }

  @Test
  void aNamesakeThatHasReadOnDoesNotMakeItSkip() throws IOException {
    realm.moveGroups();
    try (var namesake = new RawClient(realm.old, "app")) {
      namesake.call(fetch(2).setMaxWaitMs(700), 11, FetchResponseData.class);

      assertThat(end(realm.old, "app", IsolationLevel.READ_COMMITTED)).isOne();
    }
  }

  @Test
  void itsPlaceFollowsItsFetches() throws IOException {
    realm.moveGroups();

    consumer.call(fetch(2).setMaxWaitMs(700), 11, FetchResponseData.class);

    assertThat(end(realm.old, "app", IsolationLevel.READ_COMMITTED)).isEqualTo(2);
  }

  @Test
  void itsPlaceEndsWithItsConnection() throws Exception {
    realm.moveGroups();

    consumer.close();
    realm.awaitConnections(realm.old, 1);

    assertThat(end(realm.old, "app", IsolationLevel.READ_COMMITTED)).isEqualTo(2);
  }

  @Test
  void aNewLeaderAsksTheOldOneForItsPlace() throws IOException {
    assertThat(end(realm.fresh, "app", IsolationLevel.READ_COMMITTED)).isEqualTo(2);
    realm.move(TOPIC, 0);

    assertThat(end(realm.fresh, "app", IsolationLevel.READ_COMMITTED)).isOne();
  }

  private static long end(FakeBroker node, String clientId, IsolationLevel level)
      throws IOException {
    try (var asker = new RawClient(node, clientId)) {
      var request =
          listOffsets(0, ListOffsetsRequest.LATEST_TIMESTAMP).setIsolationLevel(level.id());
      var response = asker.call(request, 3, ListOffsetsResponseData.class);
      return response.topics().getFirst().partitions().getFirst().offset();
    }
  }
}
