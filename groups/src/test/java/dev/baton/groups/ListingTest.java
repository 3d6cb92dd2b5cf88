package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.routing.CoordinatorLocator;
import java.util.Set;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

final class ListingTest extends RealmFixture {
  @Test
  void aListingThatStraddlesAHandoffMissesNoGroup() {
    client.commit(Member.NONE, 7);
    realm.one.routeListener.accept(PartitionId.shardOf(GROUP));
    assertThat(new Connection(realm.three).listGroups()).isEmpty();

    shard.handOff(realm.three);
    realm.one.routeListener.accept(PartitionId.shardOf(GROUP));

    assertThat(client.listGroups()).containsExactly(GROUP);
    realm.clock.advance(CoordinatorLocator.KEEP_LISTING_MS);
    assertThat(client.listGroups()).isEmpty();
  }

  @Test
  void norDoesASlowOneOfJava() {
    client.commit(Member.NONE, 7);
    realm.one.routeListener.accept(PartitionId.shardOf(GROUP));
    assertThat(Connection.ofJava(realm.three).listGroups()).isEmpty();

    shard.handOff(realm.three);
    realm.one.routeListener.accept(PartitionId.shardOf(GROUP));
    realm.clock.advance(50_000);

    assertThat(Connection.ofJava(realm.one).listGroups()).containsExactly(GROUP);
  }

  @Test
  void aNodeListsTheGroupsOfACoordinatorThatItLeftOutAMomentAgo() {
    client.commit(Member.NONE, 7);
    shard.handOff(realm.three);
    var admin = new Connection(realm.two);
    assertThat(admin.listGroups()).isEmpty();

    admin.newBrokers = Set.of(realm.three.self().getId());

    assertThat(admin.listGroups()).containsExactly(GROUP);
  }

  @Test
  void aNodeThatLeavesACoordinatorOutOfItsBrokersDoesNotLeaveItsGroupsOutSilently() {
    client.commit(Member.NONE, 7);
    shard.handOff(realm.three);
    realm.serving.remove(realm.three);
    realm.two.cutOff = true;

    var listing =
        new Connection(realm.two).ask(new ListGroupsRequestData(), ListGroupsResponseData.class);

    assertThat(listing.errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }
}
