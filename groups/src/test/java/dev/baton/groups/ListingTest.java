package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.routing.CoordinatorLocator;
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
}
