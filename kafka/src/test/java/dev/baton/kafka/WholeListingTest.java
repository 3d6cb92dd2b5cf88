package dev.baton.kafka;

import static dev.baton.kafka.Samples.metadata;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Status;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Clients put a listing together from the brokers that one node has named. */
class WholeListingTest extends OnFakeRealm {
  @Test
  void aDrainedNodeNamesItselfWhileItLeavesOutACoordinator() throws IOException {
    realm.moveGroups();
    realm.run(() -> realm.old.serving = false);
    assertThat(brokers()).containsExactly(2);

    realm.run(() -> realm.fresh.serving = false);

    assertThat(brokers()).containsExactly(1);
  }

  @Test
  void aNodeAnswersForACoordinatorThatIsBackButNotYetInItsMetadata() throws IOException {
    realm.moveGroups();
    realm.run(
        () -> {
          realm.fresh.serving = false;
          realm.fresh.hasJustReturned = true;
          realm.old.groupReply = Replies.of(Status.NO_LEADER);
        });
    assertThat(brokers()).containsExactly(1);

    var listing = client.call(new ListGroupsRequestData(), 4, ListGroupsResponseData.class);

    assertThat(listing.errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }

  private List<Integer> brokers() throws IOException {
    return client.call(metadata(), 13, MetadataResponseData.class).brokers().stream()
        .map(broker -> broker.nodeId())
        .toList();
  }
}
